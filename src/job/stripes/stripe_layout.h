#pragma once

#include "stripes/striping.h"

namespace seamgrid {

/// Which substream of a job's striped stream corrects which rounds. The job's plan fixes where the stream
/// ends, so no stripe's stub ever counts.
struct StripeLayout {
  Striping striping;
  Round end = 0;

  /// The stripe that corrects a round before `end`. The last one also corrects those of its stub.
  uint64_t corrector(Round round) const { return std::min(round / striping.width, striping.owner(end - 1)); }
  uint32_t substream_of(Round round) const { return striping.substream_of(corrector(round)); }
  /// The first round from this one on that the substream corrects, or `end`.
  Round next_round_of(uint32_t substream, Round round) const {
    if (round >= end) return end;
    const uint64_t first = corrector(round);
    const uint64_t stripe =
        first + (substream + striping.substreams - substream_of(round)) % striping.substreams;
    return striping.own_begin(stripe) < end ? std::max(round, striping.begin(stripe)) : end;
  }
};

}  // namespace seamgrid
