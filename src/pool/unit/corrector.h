#pragma once

#include "decode/segment_steps.h"
#include "pool/parcel.h"

namespace seamgrid::pool {

/// Turns parcels into checked, encoded corrections. One for each thread. It stops the process rather than
/// return edges that don't cancel their defects.
class Corrector {
 public:
  Outcome run(const KernelModel& model, Rule rule, const Parcel& parcel);
  Outcome run(const KernelModel& model, const Junction& junction);

  /// For a box of a grid: corrects `defects.rounds()` rounds of a one-segment parcel, from round `first` of
  /// the shot. `edges` has those rounds, and the round before. Nothing on a failure.
  std::optional<Outcome> finish(const KernelModel& model, const Parcel& parcel, Round first,
                                RoundsView defects, WindowEdges& edges);

  Kernel& kernel() { return steps_.kernel(); }

 private:
  /// Drops what an interrupted parcel left.
  void start(const Parcel& parcel);
  /// Decodes `segments_`, which start `offset` rounds into the parcel.
  void add_segments(const KernelModel& model, Rule rule, const Parcel& parcel, Round offset,
                    Outcome& outcome);
  /// Adds the segment to the outcome's last batch, or to a new one. It has no `defects` if it failed.
  void record(const Parcel& parcel, Round offset, const Segment& segment, std::optional<size_t> defects,
              Outcome& outcome);
  /// Encodes and clears the corrections' rounds.
  Blob take_code();

  SegmentSteps steps_;
  RoundLists input_;
  std::vector<SegmentInput> segments_;
  Corrections corrections_;
  std::vector<EdgeIndex> carried_in_;  ///< Into the next segment that `record` gets.
};

}  // namespace seamgrid::pool
