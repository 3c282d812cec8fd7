#pragma once

#include "job/stripes/stripe_layout.h"
#include "job/stripes/stripe_mail.h"
#include "sweep/check/ledger.h"

namespace seamgrid {

/// One copy of a stripe in a substream's log. Positions there are *local*, and all others the whole stream's.
struct SentStripe {
  /// `plan` must outlive this.
  SentStripe(const StreamPlan& plan, Time run_start, uint64_t number, std::optional<NodeId> joiner,
             const Position& start)
      : striping(*plan.striping),
        number(number),
        joiner(joiner),
        start(start),
        ledger(plan, run_start, UINT64_MAX) {}

  /// The local form of what `Striping` gives for it, as if each substream had its stripes in turn.
  Extent moved(Extent extent) const {
    const Position from = striping.local(number, striping.shift(number));
    extent.first.round += start.round - from.round;
    extent.first.shot += start.shot - from.shot;
    return extent;
  }
  Round whole_round(Round local) const { return striping.shift(number) + local - start.round; }

  const Striping& striping;
  const uint64_t number;
  const std::optional<NodeId> joiner;  ///< That has ordered it. A rehearsal has none.
  const Position start;                ///< Local, like the next.
  Round end = UINT64_MAX;              ///< Known once its last batch has been claimed.
  Ledger ledger;
  Round examined = 0;  ///< How many of the rounds that it corrects.
};

}  // namespace seamgrid
