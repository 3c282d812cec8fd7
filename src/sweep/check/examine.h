#pragma once

#include <string>

#include "decode/schedule.h"
#include "sweep/check/ledger.h"

namespace seamgrid {

/// What one batch of corrections shows by itself, before it is compared with the one before.
struct Findings {
  struct SegmentLag {
    Segment segment;  ///< Cut short if its shot was sealed.
    Round offset;     ///< Of its first round, in the batch.
    Duration lag;
  };

  Extent extent;
  Time arrived;
  std::string fault;  ///< What is wrong, if anything.
  /// Fingerprints of what is carried into the first round, and out of the last.
  Fingerprint carried_in = 0;
  Fingerprint carried_out = 0;
  /// For each shot that the batch touches: its true observables plus the predicted ones, over these rounds.
  std::vector<uint64_t> mistakes;
  std::vector<SegmentLag> segments;
  /// Each with the number of rounds that it stands for. Empty if these rounds weren't awaited.
  std::vector<std::pair<Duration, Round>> ages;
  uint64_t defects = 0;
  uint64_t multi_unit_defects = 0;
};

/// Checks that the batch answers rounds in the ledger, and cancels their syndromes. It may hold anything.
/// This shares no code with the check that nodes make. Leaves the corrections in `edges`.
Findings examine(const StreamPlan& plan, const Ledger& ledger, const CorrectionBatch& batch, Time arrived,
                 RoundLists& edges);

/// Gives the findings of one segment their ages and their lag, by when they `arrived` and the stream's clock.
void date_segment(const Segment& segment, const RoundClock& clock, Findings& findings);

}  // namespace seamgrid
