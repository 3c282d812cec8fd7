#pragma once

// What a striped stream's generators and its joiner say to each other. Any of it may be lost, or come from a
// generator that no longer has its stream. docs/internals/striped-jobs.md has the protocol.

#include <variant>

#include "base/clock.h"
#include "catalog/catalog.h"
#include "decode/schedule.h"

namespace seamgrid {

/// The `Findings` of one segment. But for their times, they are the same whoever decodes and examines it.
struct SegmentFindings {
  Extent extent;
  Segment segment;
  std::string fault;
  uint64_t carried_in = 0;
  uint64_t carried_out = 0;
  std::vector<uint64_t> mistakes;
  uint64_t defects = 0;
  uint64_t multi_unit_defects = 0;
  int64_t lag_ns = 0;  ///< When it was examined, by its generator's clock.
  SG_FIELDS(extent, segment, fault, carried_in, carried_out, mistakes, defects, multi_unit_defects, lag_ns)
  Time arrived;  ///< At the joiner.

  Round end() const { return extent.first.round + extent.rounds; }
};

/// From a substream's generator to the joiner, with each segment and in answer to each `JoinerWord`.
struct SubstreamNews {
  uint32_t substream = 0;
  uint64_t joiner = 0;  ///< As in the last word that the sender has heard, like the next.
  uint64_t ask = 0;
  Round from = 0;  ///< Where the first of `segments` starts, or the next will.
  std::vector<SegmentFindings> segments;
  Round first_unsaved = 0;  ///< Of the rounds that it owns.
  std::string failure;      ///< Why it can't go on, or "".
  SG_FIELDS(substream, joiner, ask, from, segments, first_unsaved, failure)
};

/// From the joiner to all generators, since any may be about to have a substream.
struct JoinerWord {
  struct Wanted {
    Round from = 0;    ///< The first of the substream's rounds whose findings it lacks.
    uint64_t ask = 0;  ///< It rises when the substream's news has started later than that.
    SG_FIELDS(from, ask)
  };

  uint64_t joiner = 0;  ///< It differs for each spell with the head, and is never 0.
  Round saved = 0;  ///< The head's cursor is there on a majority, so no joiner will want an earlier round.
  std::vector<Wanted> wanted;  ///< By substream.
  int64_t age_ns = 0;          ///< Of the stream's clock, as this was sent.
  SG_FIELDS(joiner, saved, wanted, age_ns)
};

/// The head is done. It comes from the generators of the head's replicas, since the joiner has then gone.
struct JoinEnd {
  bool is_done = true;
  SG_FIELDS(is_done)
};

struct StripeMail {
  using Message = std::variant<SubstreamNews, JoinerWord, JoinEnd>;

  RunTag run = 0;
  uint32_t head = 0;  ///< The index of the striped stream in the run.
  Message message;
  SG_FIELDS(run, head, message)
};

/// Sends to one generator, or else to all. For any threads.
using SendStripeMail = std::function<void(std::optional<NodeId> to, const StripeMail&)>;
/// The same, about one striped stream.
using SendStripeMessage = std::function<void(std::optional<NodeId> to, StripeMail::Message)>;

}  // namespace seamgrid
