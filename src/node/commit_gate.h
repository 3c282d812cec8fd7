#pragma once

#include <deque>

#include "rounds/batch.h"

namespace seamgrid {

/// Lets a node decode batches while they are still being saved: it holds each correction until all that it
/// depends on is committed. See journal/node-loop.md.
class CommitGate {
 public:
  /// In the stream's order.
  void on_fed(const Extent& uncommitted) { uncommitted_.push_back(uncommitted); }
  /// The log up to there must be the one that was fed.
  void on_committed(const Position& committed) {
    while (!uncommitted_.empty() && uncommitted_.front().end() <= committed) uncommitted_.pop_front();
  }
  bool has_uncommitted() const { return !uncommitted_.empty(); }

  /// In the stream's order.
  void push(CorrectionBatch batch) { held_.push_back(std::move(batch)); }
  /// The next correction, if it may be sent.
  std::optional<CorrectionBatch> pop() {
    if (held_.empty() || (has_uncommitted() && depends_on(held_.front(), uncommitted_.front())))
      return std::nullopt;
    std::optional batch = std::move(held_.front());
    held_.pop_front();
    return batch;
  }

 private:
  /// A seal without rounds shapes the window that ends where it stands.
  static bool depends_on(const CorrectionBatch& batch, const Extent& extent) {
    const Round until = std::max(batch.depends_until, batch.extent.end().round);
    return extent.first.round < until || (extent.first.round == until && extent.rounds == 0);
  }

  std::deque<Extent> uncommitted_;
  std::deque<CorrectionBatch> held_;
};

}  // namespace seamgrid
