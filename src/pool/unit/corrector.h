#pragma once

#include "decode/kernel.h"
#include "decode/syndrome_check.h"
#include "pool/job.h"

namespace seamgrid::pool {

/// Turns jobs into checked, encoded corrections. One for each thread. It stops the process rather than
/// return edges that don't cancel their defects.
class Corrector {
 public:
  Outcome run(const KernelModel& model, Rule rule, const Job& job);
  Outcome run(const KernelModel& model, const Junction& junction);

  /// For a box of a grid: corrects `defects.rounds()` rounds of a one-segment job, from round `first` of
  /// the shot. `window_edges` has those rounds' edges, and those of the round before. Nothing on a failure.
  std::optional<Outcome> finish(const KernelModel& model, const Job& job, Round first, RoundsView defects,
                                std::span<const SlabEdge> window_edges);

  Kernel& kernel() { return kernel_; }

 private:
  using Carried = std::optional<std::vector<EdgeIndex>>;

  /// Decodes the segment at `offset`, and calls `add_rounds` for all of it. Returns its count of defects, or
  /// nothing if it fails.
  std::optional<size_t> add_segment(const KernelModel& model, Rule rule, const Job& job, Round offset,
                                    Carried& carried);
  /// Adds to `corrections_` some rounds of a segment, as for `finish`, and replaces `carried` with what they
  /// carry out. If `carried` is unset, a junction goes to `open_` instead. False if the junction fails.
  bool add_rounds(const KernelModel& model, const Segment& segment, Round first, RoundsView defects,
                  std::span<const SlabEdge> window_edges, Carried& carried);
  bool decode_window(const KernelModel& model, Rule rule, const Slab& window, RoundsView defects);
  bool add_junction(const KernelModel& model, Junction junction);
  /// Encodes and clears `corrections_`.
  Blob take_code();

  Kernel kernel_;
  SyndromeCheck check_;
  RoundLists input_;
  /// False if some of the job's code is malformed. Each window is then read apart, so that only those that
  /// hold the damage fail.
  bool input_is_whole_ = false;
  RoundLists assumed_;
  std::vector<SlabEdge> window_edges_;
  RoundLists kept_;
  RoundLists corrections_;
  std::optional<Junction> open_;
};

}  // namespace seamgrid::pool
