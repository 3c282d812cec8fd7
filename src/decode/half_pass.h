#pragma once

#include <span>
#include <vector>

#include "decode/rule.h"

namespace seamgrid {

enum class Progress : uint8_t {
  kWorking,   ///< There is more to do at once.
  kWaiting,   ///< There is more to do after a message from another unit.
  kFinished,  ///< Every cluster has its edges.
  kStuck,     ///< A cluster can't finish, so the window needs the last resort.
};

/// Something that runs half-passes over the defects that it holds: the kernel, or one box of a grid. It keeps
/// each part's latest result, by which later half-passes are guided.
class HalfPassRunner {
 public:
  virtual ~HalfPassRunner() = default;
  /// The half-pass before, if any, has finished.
  virtual void start(const HalfPass& pass) = 0;
  virtual Progress advance() = 0;
};

/// Takes a runner through half-passes in order: a rule's `half_passes`, or those of one part under `plain`.
class RuleRun {
 public:
  /// `passes` must outlive the run.
  explicit RuleRun(std::span<const HalfPass> passes) : left_(passes) {}

  /// Does some work. kFinished and kStuck are final.
  Progress advance(HalfPassRunner& runner) {
    if (left_.empty()) return Progress::kFinished;
    if (!has_started_) runner.start(left_.front());
    const Progress progress = runner.advance();
    has_started_ = progress != Progress::kFinished;
    if (has_started_) return progress;
    left_ = left_.subspan(1);
    return left_.empty() ? Progress::kFinished : Progress::kWorking;
  }

 private:
  std::span<const HalfPass> left_;
  bool has_started_ = false;
};

}  // namespace seamgrid
