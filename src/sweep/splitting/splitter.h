#pragma once

#include <mutex>

#include "sweep/ranges/range_decoder.h"
#include "sweep/splitting/ladder.h"
#include "sweep/splitting/split_tally.h"

namespace seamgrid {

/// Makes independent, unbiased estimates of the chance that one of a point's shots fails. For any threads.
class Splitter {
 public:
  /// `tables` are those of the source's model, and must outlive this.
  Splitter(ShotSource source, const KernelModel& tables) : source_(std::move(source)), tables_(tables) {}

  /// The estimate depends on nothing but the source and the order. Nothing if `gives_up`, which is asked
  /// often. Throws `Error` if the noise can't be split.
  std::optional<SplitOutcome> run(SplitOrder order, const std::function<bool()>& gives_up) const;

 private:
  /// It doesn't depend on the source's key, so runs of any seeds are alike.
  struct Plan {
    Plan(const ShotSource& source, const KernelModel& tables, const std::function<bool()>& gives_up);

    splitting::FaultSpace space;
    splitting::FaultProcess all;
    /// Of the weak spots, and then of all faults. A failing shot is counted by the first whose own faults are
    /// enough to make it fail. One of a single heat that has all faults stands alone.
    std::vector<splitting::Ladder> ladders;
  };

  /// The first call makes it.
  const Plan& plan(const std::function<bool()>& gives_up) const;

  const ShotSource source_;
  const KernelModel& tables_;
  mutable std::mutex planning_;
  mutable std::optional<Plan> plan_;
};

}  // namespace seamgrid
