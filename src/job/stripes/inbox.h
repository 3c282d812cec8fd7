#pragma once

#include <deque>

#include "job/stripes/stripe_layout.h"
#include "job/stripes/stripe_mail.h"

namespace seamgrid {

/// Puts the findings of a striped stream's substreams in the order of its rounds, each once, and notes what
/// the joiner must ask for again. It has no clock or lock.
class Inbox {
 public:
  /// The stream is joined up to round `from`. `joiner` is as in `JoinerWord`.
  Inbox(const StripeLayout& layout, Round from, uint64_t joiner);

  /// Returns whether its sender should be told at once what is wanted.
  bool add(SubstreamNews news, Time now);
  /// Those of the next segment, if they have come.
  std::optional<SegmentFindings> take_next();

  JoinerWord word(Round saved, Duration age) const;
  /// The first round that isn't known to be saved in the substream that owns it.
  Round joint_end() const;
  /// Why some substream can't go on, or "".
  const std::string& failure() const { return failure_; }

 private:
  struct Source {
    /// Invariant: they are all the substream's segments from `next_` up to `wanted.from`.
    std::deque<SegmentFindings> segments;
    JoinerWord::Wanted wanted;
    Round first_unsaved = 0;
  };

  const StripeLayout layout_;
  const uint64_t joiner_;
  Round next_;
  std::vector<Source> sources_;  ///< By substream.
  std::string failure_;
};

}  // namespace seamgrid
