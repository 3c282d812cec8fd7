#pragma once

#include "decode/ensemble/graph.h"
#include "decode/ensemble/known_edges.h"
#include "decode/kernel.h"
#include "decode/kernel/steps.h"
#include "decode/named_offers.h"

namespace seamgrid {
namespace ensemble {

/// One layer of a batch, in one half-pass.
struct NudgedLayer {
  const RowKeys* keys;
  uint16_t factor;  ///< Its trial's `Nudge::factor`.
  uint16_t closed;  ///< kToEarlierRound and kToLaterRound, if those edges leave the trial's slab.
};

/// Rows that the kernel has just weighed.
struct NudgedRows {
  const uint32_t* positions;
  const uint32_t* stencils;
  const uint32_t* offsets;  ///< In `weights`.
  size_t size;
  const uint8_t* weights;
  const uint8_t* start_weights;  ///< Add a stencil.
  const NudgedLayer* layers;
  const kernel::Tables* tables;
  uint16_t most;  ///< `Nudge::most`.
};

/// Runs a region's trials on the kernel, with its step that weighs rows replaced. Two run in one batch, which
/// fills the vectors better.
class Trials : private kernel::Steps {
 public:
  /// `defects` has the rounds of `slab` from `first` on that the trials may use, and `known` the slab's
  /// result. `graph` must last.
  void start(const Graph& graph, const Slab& slab, size_t first, RoundsView defects, const KnownEdges& known);
  /// The next trial's edges, in those rounds.
  const RoundLists& next();

 private:
  static void weigh_nudged(kernel::State& state, kernel::RowList& rows, size_t begin,
                           const uint32_t* stencils);
  void start_half_pass(const kernel::State& state);
  /// From the result's edges in the slab's other rounds. The batch has one copy of the window so far.
  void find_outer_offers(const KnownEdges& known);
  /// Lowers the weighed rows from `begin` on by those.
  void take_outer_offers(kernel::State& state, kernel::RowList& rows, size_t begin);

  Kernel kernel_;
  decltype(weigh) weigh_plainly_ = nullptr;
  const Graph* graph_ = nullptr;
  size_t first_ = 0;
  Slab window_;
  int together_ = 1;  ///< Trials in a batch.
  int trial_ = 0;
  size_t half_pass_ = 0;
  std::vector<NudgedLayer> layers_;
  kernel::Buffer<kernel::Weights> nudged_;
  size_t nudged_count_ = 0;
  RoundLists edges_;
  bool has_outer_offers_ = false;
  NamedOffers outer_offers_;  ///< For the first copy.
  kernel::Buffer<kernel::Weights> offered_;
  /// The edges that heralds outside the window back, each with its round in the window.
  std::vector<std::pair<size_t, kernel::HeraldedEdge>> outer_heralded_;
};

}  // namespace ensemble

SG_DECLARE_FOR_EACH_INSTRUCTION_SET(void nudge_rows(const ensemble::NudgedRows& rows,
                                                    kernel::Weights* nudged))

}  // namespace seamgrid
