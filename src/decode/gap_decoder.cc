#include "decode/gap_decoder.h"

#include <algorithm>

#include "base/error.h"
#include "decode/kernel/state.h"
#include "decode/syndrome_check.h"
#include "model/erasures.h"

namespace seamgrid {
namespace {

/// A herald's edge and a rival of it are a cycle. A herald that fired reaches as far as its edge weighs.
void count_herald_rivals(const GapGraph& graph, RoundsView result, std::span<Gap> gaps) {
  const Model& model = graph.kernel_model.model();
  for (const auto& [round, rival] : graph.herald_rivals) {
    const Edge& edge = model.kind(round, graph.shot_length).edges[rival.edge];
    const uint32_t slack = std::ranges::binary_search(result[round], rival.edge)
                               ? rival.weight - std::min<uint32_t>(rival.weight, edge.weight)
                               : rival.weight + edge.weight;
    const std::span<const uint64_t> own = model.observables(edge.observables);
    const std::span<const uint64_t> other = model.observables(rival.observables);
    for (size_t i = 0; i < gaps.size(); i++) {
      if (((own[i / 64] ^ other[i / 64]) >> i % 64 & 1) != 0) gaps[i] = std::min<uint32_t>(gaps[i], slack);
    }
  }
}

/// Gives the result's heralded edges their numbers of `GapGraph::Offers`.
RoundsView with_heralded_apart(const GapGraph& graph, RoundsView result, RoundLists& renumbered) {
  const auto kind = [&](Round round) -> const RoundKind& {
    return graph.kernel_model.model().kind(round, graph.shot_length);
  };
  const auto has_fired = [&](Round round, EdgeIndex edge) {
    return kind(round).edges[edge].part == Part::kHeralds && std::ranges::binary_search(result[round], edge);
  };
  renumbered.clear();
  for (Round round = 0; round < result.rounds(); round++, renumbered.end_round()) {
    const RoundKind& own = kind(round);
    for (const EdgeIndex e : result[round]) {
      const bool is_apart = e < own.first_absent() && is_heralded(own, round, e, has_fired);
      renumbered.items.push_back(is_apart ? e + own.edges.size() : e);
    }
  }
  return renumbered;
}

}  // namespace

GapDecoder::GapDecoder(std::shared_ptr<const GapGraph> graph)
    : shared_graph_(std::move(graph)),
      model_(graph_.kernel_model.model()),
      has_likely_edges_(has_likely_edges(model_)),
      whole_(model_.observables(0).size()),
      predicted_(whole_.size()),
      scratch_(graph_) {
  if (model_.has_ratios()) search_by_ratios_.emplace(model_);
  steps_.kernel().observe([this](const HalfPass& pass, const kernel::State& state) { observe(pass, state); });
}

void GapDecoder::observe(const HalfPass& pass, const kernel::State& state) {
  finished_passes_++;
  const size_t part = index_of(pass.part);
  cells_[part].clear();
  if (graph_.first_vertex[part] == 0 || state.parts[part].defects.size == 0) return;
  const size_t first = size_t{state.rounds[0].first_layer} * state.tables->layer_size();
  cells_[part].assign(state.cells + first, state.cells + state.positions() + kLanes);
}

bool GapDecoder::predict(RoundsView shots, std::span<uint64_t> observables, std::span<Gap> gaps) {
  const Round length = graph_.shot_length;
  return graph_.rule != Rule::kEnsemble && segment_at(model_.windowing(), length, 0).end == length &&
         decode_whole(shots, observables, gaps);
}

bool GapDecoder::correct(RoundsView shots) {
  const SegmentInput all{{0, shots.rounds(), {graph_.shot_length, 0, shots.rounds()}}, shots};
  corrections_.carried.emplace();
  corrections_.rounds.clear();
  finished_passes_ = 0;
  bool is_explained = false;
  // A gap is that of the half-passes' own result.
  const Rule rule = graph_.rule == Rule::kEnsemble ? Rule::kAccurate : graph_.rule;
  steps_.decode(graph_.kernel_model, rule, {&all, 1}, corrections_,
                [&](size_t /*segment*/, bool is_corrected) { is_explained = is_corrected; });
  return is_explained;
}

bool GapDecoder::decode_by_ratios(RoundsView shots, std::span<uint64_t> observables, std::span<Gap> gaps) {
  const size_t count = model_.observable_count();
  std::ranges::fill(observables, 0);
  for (size_t shot = 0; shot < shots.rounds(); shot++) {
    if (!correct(shots.slice(shot, 1))) return false;
    flip_observables(model_, 1, 0, corrections_.rounds,
                     observables.subspan(shot * whole_.size(), whole_.size()));
    search_by_ratios_->find(steps_.clusters(), gaps.subspan(shot * count, count));
  }
  return true;
}

bool GapDecoder::decode_whole(RoundsView shots, std::span<uint64_t> observables, std::span<Gap> gaps) {
  const Round length = graph_.shot_length;
  const size_t count = shots.rounds() / length;
  SG_CHECK(shots.rounds() % length == 0 && gaps.size() == count * model_.observable_count());
  if (count == 0) return true;
  if (search_by_ratios_) return decode_by_ratios(shots, observables, gaps);
  if (!correct(shots) || finished_passes_ != graph_.kernel_model.half_passes(graph_.rule).size())
    return false;

  std::ranges::fill(observables, 0);
  const auto find_gaps = SG_FOR_INSTRUCTION_SET(graph_.kernel_model.instructions(), find_gaps);
  for (size_t shot = 0; shot < count; shot++) {
    gap::Decoded decoded{.result = RoundsView(corrections_.rounds).slice(shot * length, length)};
    flip_observables(model_, length, 0, decoded.result,
                     observables.subspan(shot * whole_.size(), whole_.size()));
    if (has_likely_edges_) {
      result_.clear();
      for (Round r = 0; r < length; r++, result_.end_round()) {
        std::ranges::set_symmetric_difference(decoded.result[r], model_.kind(r, length).likely_edges,
                                              std::back_inserter(result_.items));
      }
      decoded.result = result_;
    }
    for (size_t part = 0; part < kPartCount; part++)
      decoded.cells[part] = cells_[part].empty() ? nullptr : &cells_[part][shot * graph_.positions];
    const std::span<Gap> its = gaps.subspan(shot * model_.observable_count(), model_.observable_count());
    const bool is_quiet = decoded.result.all_items().empty();
    if (is_quiet && !quiet_gaps_.empty()) {
      std::ranges::copy(quiet_gaps_, its.begin());
      continue;
    }
    const RoundsView result = decoded.result;
    if (has_erasures(model_)) decoded.result = with_heralded_apart(graph_, result, renumbered_);
    find_gaps(graph_, decoded, scratch_, its);
    count_herald_rivals(graph_, result, its);
    if (is_quiet) quiet_gaps_.assign(its.begin(), its.end());
  }
  return true;
}

void GapDecoder::find(RoundsView defects, std::span<const uint64_t> predicted, std::span<Gap> gaps) {
  const bool has_gaps = decode_whole(defects, whole_, gaps);
  for (size_t i = 0; i < gaps.size(); i++) {
    if (!has_gaps || ((whole_[i / 64] ^ predicted[i / 64]) >> i % 64 & 1) != 0) gaps[i] = 0;
  }
}

void GapDecoder::find_for_correction(RoundsView correction, std::span<Gap> gaps) {
  defects_.clear();
  for (Round r = 0; r < correction.rounds(); r++) {
    append_toggled(model_, graph_.shot_length, r, {},
                   r == 0 ? std::span<const EdgeIndex>() : correction[r - 1], correction[r], defects_);
  }
  std::ranges::fill(predicted_, 0);
  flip_observables(model_, graph_.shot_length, 0, correction, predicted_);
  find(defects_, predicted_, gaps);
}

}  // namespace seamgrid
