#include "decode/ensemble/trials.h"

#include "base/error.h"
#include "decode/ensemble/policy.h"
#include "decode/kernel/erasures.h"
#include "model/erasures.h"

namespace seamgrid::ensemble {

void Trials::start(const Graph& graph, const Slab& slab, size_t first, RoundsView defects,
                   const KnownEdges& known) {
  constexpr size_t kMostPositionsTogether = 1 << 17;
  graph_ = &graph;
  first_ = first;
  window_ = {slab.shot_length, slab.begin + first, slab.begin + first + defects.rounds()};
  trial_ = 0;
  kernel_.start_batch(graph.model.kernel_tables(), /*matches=*/false);
  SG_CHECK(kernel_.add_window(window_, defects));
  kernel::State& state = kernel_.state();
  find_outer_offers(known);
  together_ = state.positions() <= kMostPositionsTogether ? 2 : 1;
  if (together_ == 2) SG_CHECK(kernel_.add_window(window_, defects));
  static_cast<kernel::Steps&>(*this) = *state.steps;
  weigh_plainly_ = std::exchange(weigh, weigh_nudged);
  state.steps = this;
  kernel_.observe([this](const HalfPass&, const kernel::State&) { half_pass_++; });
  kernel_.before_each_run([this](kernel::State& batch) {
    if (batch.tables->has_erasures) find_heralded(batch);
    for (const auto& [round, edge] : outer_heralded_) {
      for (int copy = 0; copy < together_; copy++)
        add_heralded(batch, batch.rounds[copy * window_.rounds() + round], edge);
    }
  });
}

void Trials::find_outer_offers(const KnownEdges& known) {
  has_outer_offers_ = false;
  outer_heralded_.clear();
  const Model& model = graph_->model.model();
  if (!model.is_revised()) return;
  const kernel::State& state = kernel_.state();
  const SlabKinds& kinds = graph_->kinds;
  const size_t end = first_ + window_.rounds();
  const auto is_in_result = [&](int64_t round, EdgeIndex edge, PartSet parts) {
    return kinds.has(round) && edge < kinds[round].first_absent() &&
           known.is_in_result(kinds.first_edge(round) + edge) &&
           (parts & bit_of(kinds[round].edges[edge].part)) != 0;
  };
  const auto has_fired = [&](int64_t round, EdgeIndex edge) {
    return has_erasures(model) && is_in_result(round, edge, bit_of(Part::kHeralds));
  };
  for (size_t round = first_; round < end; round++) {
    // Only a round near the ends can have backers outside.
    if (round >= first_ + model.backer_reach() && round + model.backer_reach() < end) continue;
    const RoundKind& kind = kinds[round];
    const auto* const names =
        state.tables->at<std::array<uint32_t, 2>>(state.rounds[round - first_].tables->names);
    for (EdgeIndex e = 0; e < kind.first_absent(); e++) {
      const PartSet guides = graph_->guides[index_of(kind.edges[e].part)];
      Weight least = NamedOffers::kNone;
      for (const Backer& backer : kind.backers_of(e)) {
        const int64_t its = static_cast<int64_t>(round) + backer.round_offset;
        if (static_cast<size_t>(its) - first_ < window_.rounds() || !is_in_result(its, backer.edge, guides) ||
            is_heralded(kinds[its], its, backer.edge, has_fired))
          continue;
        least = std::min(least, offer_of(model, backer, kinds[its]));
        if (!has_fired(its, backer.edge)) continue;
        outer_heralded_.emplace_back(round - first_,
                                     kernel::HeraldedEdge{.name = kernel::name_in_own_part(names[e][0]),
                                                          .part = kind.edges[e].part,
                                                          .is_erased = backer.offer <= kErasedOffer});
      }
      if (least == NamedOffers::kNone) continue;
      if (!std::exchange(has_outer_offers_, true)) outer_offers_.clear(state);
      outer_offers_.set(*state.tables, state.rounds[round - first_], e, least);
    }
  }
}

void Trials::take_outer_offers(kernel::State& state, kernel::RowList& rows, size_t begin) {
  const uint32_t last_copy = state.round_start((together_ - 1) * window_.rounds());
  const uint32_t between_copies = last_copy - state.round_start(0);
  const kernel::RowColumns columns(rows, begin);
  kernel::Weights* const offered = offered_.room(rows.size - begin + 1);
  for (size_t i = 0; i < rows.size - begin; i++) {
    const uint32_t position = columns.position[i];
    const Weight* const offers =
        outer_offers_.row(state.which_part(), position < last_copy ? position : position - between_copies);
    for (size_t lane = 0; lane < offered[i].size(); lane++)
      offered[i][lane] = std::min(state.weights[columns.weights[i] + lane], offers[lane]);
    columns.weights[i] = sizeof(kernel::Weights) * i;
  }
  state.weights = offered->data();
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
  if (self.has_outer_offers_) self.take_outer_offers(state, rows, begin);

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
