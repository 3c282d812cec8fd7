#include "decode/ensemble/trials.h"

#include "base/error.h"
#include "decode/ensemble/policy.h"

namespace seamgrid::ensemble {

void Trials::start(const Graph& graph, const Slab& slab, size_t first, RoundsView defects) {
  constexpr size_t kMostPositionsTogether = 1 << 17;
  graph_ = &graph;
  first_ = first;
  window_ = {slab.shot_length, slab.begin + first, slab.begin + first + defects.rounds()};
  trial_ = 0;
  kernel_.start_batch(graph.model.kernel_tables(), /*matches=*/false);
  SG_CHECK(kernel_.add_window(window_, defects));
  kernel::State& state = kernel_.state();
  together_ = state.positions() <= kMostPositionsTogether ? 2 : 1;
  if (together_ == 2) SG_CHECK(kernel_.add_window(window_, defects));
  static_cast<kernel::Steps&>(*this) = *state.steps;
  weigh_plainly_ = std::exchange(weigh, weigh_nudged);
  state.steps = this;
  kernel_.observe([this](const HalfPass&, const kernel::State&) { half_pass_++; });
}

const RoundLists& Trials::next() {
  if (trial_ % together_ == 0) {
    for (const Part part : {Part::kFirst, Part::kSecond}) {
      kernel::PartState& its = kernel_.state().parts[index_of(part)];
      its.toggle_count = 0;
      its.plane = nullptr;
    }
    half_pass_ = 0;
    // The freed edges explain the defects, so no cluster is stuck.
    SG_CHECK(kernel_.run(graph_->trial_passes[trial_ / 2 % 2]));
  }
  edges_.clear();
  kernel_.append_edges(trial_++ % together_, window_.begin, window_.end, edges_);
  return edges_;
}

void Trials::start_half_pass(const kernel::State& state) {
  nudged_count_ = 1;  // The first pads lists.
  nudged_.room(1)->fill(kernel::kNoEdge);
  layers_.resize(state.layers);
  const size_t rounds = window_.rounds();
  for (int copy = 0; copy < together_; copy++) {
    const uint16_t factor = Nudge(trial_ + copy, half_pass_).factor;
    for (size_t r = 0; r < rounds; r++) {
      const kernel::BatchRound& round = state.rounds[copy * rounds + r];
      const RowKeys* const keys = graph_->facts[first_ + r]->keys[index_of(state.which_part())].data();
      const uint16_t closed = (r == 0 ? kToEarlierRound : 0) | (r + 1 == rounds ? kToLaterRound : 0);
      for (size_t layer = 0; layer < round.tables->layers; layer++)
        layers_[round.first_layer + layer] = {keys + layer * state.tables->layer_size(), factor, closed};
    }
  }
}

void Trials::weigh_nudged(kernel::State& state, kernel::RowList& rows, size_t begin,
                          const uint32_t* stencils) {
  auto& self = const_cast<Trials&>(static_cast<const Trials&>(*state.steps));
  if (&rows == &state.part->defects) self.start_half_pass(state);
  const auto* const start_weights = state.tables->at<uint8_t>(state.weighting->weights);
  state.weights = start_weights;
  self.weigh_plainly_(state, rows, begin, stencils);

  const size_t size = rows.size - begin;
  const size_t first = std::exchange(self.nudged_count_, self.nudged_count_ + size);
  if (self.nudged_count_ > state.most_lowered)
    throw Error("a window has too many defects to decode at once: use shorter shots or windows");
  kernel::Weights* const nudged = self.nudged_.room(self.nudged_count_);
  uint32_t* const offsets = &rows.weights[begin];
  SG_FOR_INSTRUCTION_SET(state.tables->instructions, nudge_rows)
  ({&rows.position[begin], stencils, offsets, size, state.weights, start_weights, self.layers_.data(),
    state.tables, Nudge(self.trial_, self.half_pass_).most},
   nudged + first);
  for (size_t i = 0; i < size; i++) offsets[i] = sizeof(kernel::Weights) * (first + i);
  state.weights = nudged->data();
}

}  // namespace seamgrid::ensemble
