#pragma once

#include "base/clock.h"
#include "log/types.h"

namespace seamgrid::roundlog {

/// Which replicas a writer sends its uncommitted entries to. The others get each as a thin entry, once it is
/// committed. No choice is unsafe, since only a majority with the bytes can commit anything.
///
/// If an entry is late, all replicas get it. The majority that answers first then holds the stream for a
/// while. See journal/decisions/thin-entries.md.
class Holders {
 public:
  explicit Holders(StreamId stream) : stream_(stream) {}

  bool has(NodeId node) const { return is_everyone() || contains(chosen_, node); }
  bool is_everyone() const { return chosen_.empty(); }
  /// How long an entry may stay uncommitted before `widen`.
  Duration patience() const;
  void note_commit_time(Duration taken);

  /// Makes every replica a holder, until so many entries are committed.
  void widen(Index until);
  bool is_choice_due(Index commit, Time now) const;
  /// Keeps a majority of so many `replicas`, with the `readers` first. False, and nothing changes, if the
  /// candidates are too few.
  bool choose(std::vector<NodeId> candidates, size_t replicas, const std::vector<NodeId>& readers, Time now);
  void choose_again_soon() { next_choice_ = {}; }

 private:
  const StreamId stream_;
  std::vector<NodeId> chosen_;
  Index widened_until_ = 0;
  Time next_choice_;
  Duration usual_commit_time_ = std::chrono::milliseconds(8);  ///< It follows the median.
};

}  // namespace seamgrid::roundlog
