#pragma once

#include "stripes/striping.h"

namespace seamgrid {

/// Which stripe of a job's striped stream corrects which rounds. The job's plan fixes where the stream ends,
/// so no stripe's stub ever counts.
struct StripeLayout {
  Striping striping;
  Round end = 0;

  uint64_t stripes() const { return end == 0 ? 0 : striping.owner(end - 1) + 1; }
  /// The stripe that corrects a round before `end`. The last one also corrects those of its stub.
  uint64_t corrector(Round round) const { return std::min(round / striping.width, stripes() - 1); }
  Round corrects_until(uint64_t stripe) const {
    return stripe + 1 == stripes() ? end : striping.begin(stripe + 1);
  }
  Round sent_until(uint64_t stripe) const { return std::min(striping.end(stripe), end); }
};

}  // namespace seamgrid
