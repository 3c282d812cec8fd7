#pragma once

#include "base/small_queue.h"
#include "log/types.h"

namespace seamgrid {

/// Lets a node decode batches while they are still being saved. It holds each correction until all that it
/// depends on is committed, or lets it go early to a client that will see the commit first. See
/// journal/decisions/node-loop.md and journal/decisions/early-corrections.md.
class CommitGate {
 public:
  struct Passed {
    CorrectionBatch batch;
    /// Set if it is early: the mark after the last entry on which it depends.
    std::optional<roundlog::Mark> awaits;
  };

  /// In the stream's order.
  void on_fed(const Extent& uncommitted, const roundlog::Mark& after) {
    uncommitted_.push_back({uncommitted, after});
  }
  /// The log up to there must be the one that was fed.
  void on_committed(const Position& committed) {
    while (!uncommitted_.empty() && uncommitted_.front().extent.end() <= committed) uncommitted_.pop_front();
  }
  bool has_uncommitted() const { return !uncommitted_.empty(); }
  /// Whether a correction that has passed depends on an entry that is still uncommitted.
  bool has_passed_uncommitted() const {
    return has_uncommitted() && uncommitted_.front().after.index <= awaited_;
  }

  /// In the stream's order.
  void push(CorrectionBatch batch) { held_.push_back(std::move(batch)); }
  /// The next correction, if it may be sent. It may be early if the log's first `early_until` entries cover
  /// it.
  std::optional<Passed> pop(roundlog::Index early_until) {
    if (held_.empty()) return std::nullopt;
    const auto unneeded = std::ranges::partition_point(
        uncommitted_, [&](const Fed& fed) { return depends_on(held_.front(), fed.extent); });
    std::optional<roundlog::Mark> awaits;
    if (unneeded != uncommitted_.begin()) {
      awaits = std::prev(unneeded)->after;
      // One that is too large ends the stream, as only committed rounds may.
      if (awaits->index > early_until || held_.front().is_too_large) return std::nullopt;
      awaited_ = std::max(awaited_, awaits->index);
    }
    std::optional passed = Passed{std::move(held_.front()), awaits};
    held_.pop_front();
    return passed;
  }

 private:
  struct Fed {
    Extent extent;
    roundlog::Mark after;
  };

  /// A seal without rounds shapes the window that ends where it stands.
  static bool depends_on(const CorrectionBatch& batch, const Extent& extent) {
    const Round until = std::max(batch.depends_until, batch.extent.end().round);
    return extent.first.round < until || (extent.first.round == until && extent.rounds == 0);
  }

  SmallQueue<Fed, 2> uncommitted_;
  SmallQueue<CorrectionBatch, 1> held_;
  roundlog::Index awaited_ = 0;  ///< The furthest of `Passed::awaits`.
};

}  // namespace seamgrid
