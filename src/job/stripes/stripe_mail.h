#pragma once

// What a striped stream's generators and its joiner say to each other. Any of it may be lost, or come from a
// generator that no longer has its stream. docs/internals/striped-jobs.md has the protocol.

#include <variant>

#include "base/clock.h"
#include "base/hash.h"
#include "catalog/catalog.h"
#include "decode/schedule.h"
#include "rounds/codec.h"

namespace seamgrid {

inline uint64_t checksum_of(const RoundLists& edges) {
  const auto bytes = [](const auto& list) {
    return ByteView(reinterpret_cast<const uint8_t*>(list.data()), list.size() * sizeof(list[0]));
  };
  return checksum(bytes(edges.items), checksum(bytes(edges.starts)));
}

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
  uint64_t edges = 0;  ///< Their `checksum_of`.
  SG_FIELDS(extent, segment, fault, carried_in, carried_out, mistakes, defects, multi_unit_defects, lag_ns,
            edges)
  Time arrived;  ///< At the joiner.

  Round end() const { return extent.first.round + extent.rounds; }
};

/// From a substream's generator to a joiner, with the findings that it has ordered, and in answer to each
/// word.
struct SubstreamNews {
  uint32_t substream = 0;
  bool takes_orders = true;
  std::vector<SegmentFindings> segments;
  std::vector<uint64_t> ended;  ///< The stripes of which it will say no more.
  std::string failure;          ///< Why it can't go on, or "".
  SG_FIELDS(substream, takes_orders, segments, ended, failure)
};

/// From the joiner to a substream's generator, which is to send that stripe and examine its corrections.
struct StripeOrder {
  uint32_t substream = 0;
  uint64_t stripe = 0;
  SG_FIELDS(substream, stripe)
};

/// From the joiner to all generators, since any may be about to have a substream.
struct JoinerWord {
  Round saved = 0;     ///< The head's cursor is there on a majority.
  int64_t age_ns = 0;  ///< Of the stream's clock, as this was sent.
  SG_FIELDS(saved, age_ns)
};

/// The head is done. It comes from the generators of the head's replicas, since the joiner has then gone.
struct JoinEnd {
  bool is_done = true;
  SG_FIELDS(is_done)
};

struct StripeMail {
  using Message = std::variant<SubstreamNews, JoinerWord, JoinEnd, StripeOrder>;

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
