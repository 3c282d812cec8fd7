#include "decode/shot_decoder.h"

#include <algorithm>

#include "decode/segment_steps.h"
#include "decode/syndrome_check.h"

namespace seamgrid {

struct ShotDecoder::State {
  const KernelModel& model;
  Rule rule;
  Kernel kernel;
  RoundLists assumed;
  std::vector<SlabEdge> window_edges;
  RoundLists kept;
  std::vector<EdgeIndex> junction;
  RoundLists corrections;
  std::vector<const Edge*> round_edges;

  bool decode_window(const Slab& window, RoundsView shot) {
    const RoundsView defects = shot.slice(window.begin, window.rounds());
    return kernel.decode(model, rule, window, assume_likely_edges(model.model(), window, defects, assumed),
                         window_edges);
  }

  /// For a shot that is one window, with no likely edges: its edges then need no sorting.
  bool predict_window(const Slab& window, RoundsView shot, std::span<uint64_t> observables) {
    if (!decode_window(window, shot)) return false;
    const Model& graph = model.model();
    round_edges.resize(window.rounds());
    for (Round round = 0; round < window.end; round++)
      round_edges[round] = graph.kind(round, window.shot_length).edges.data();
    flip_observable_set(graph, graph.constant_observables(), observables);
    for (const auto [round, edge] : window_edges) {
      const uint32_t set = round_edges[round][edge].observables;
      if (set != 0) flip_observable_set(graph, set, observables);
    }
    return true;
  }

  /// Appends the segment's rounds to `out`, which holds the shot's earlier ones.
  bool decode_segment(const Segment& segment, RoundsView shot, RoundLists& out) {
    if (!decode_window(segment.window, shot)) return false;
    keep_core(model.model(), segment, window_edges, kept);
    if (segment.has_junction()) {
      const Round before = segment.begin - 1;
      const auto carried = carried_edges(model.model().kind(before, segment.window.shot_length), out[before]);
      junction.assign(kept[0].begin(), kept[0].end());
      if (!close_junction(kernel, model, segment, shot[segment.begin], carried, junction)) return false;
      out.add_round(junction);
    }
    for (size_t round = segment.has_junction() ? 1 : 0; round < kept.rounds(); round++)
      out.add_round(kept[round]);
    return true;
  }
};

ShotDecoder::ShotDecoder(const KernelModel& model, Rule rule) : state_(new State{model, rule}) {}
ShotDecoder::~ShotDecoder() = default;

bool ShotDecoder::decode(Round shot_length, RoundsView defects, RoundLists& corrections) {
  corrections.clear();
  while (corrections.rounds() < defects.rounds()) {
    Segment segment = segment_at(state_->model.model().windowing(), shot_length, corrections.rounds());
    if (segment.window.end > defects.rounds()) segment = cut_short(segment, defects.rounds());
    if (!state_->decode_segment(segment, defects, corrections)) return false;
  }
  return true;
}

bool ShotDecoder::predict(Round shot_length, RoundsView defects, std::span<uint64_t> observables) {
  std::ranges::fill(observables, 0);
  const Model& model = state_->model.model();
  const Segment first = segment_at(model.windowing(), shot_length, 0);
  if (first.end == shot_length && defects.rounds() == shot_length && !has_likely_edges(model)) {
    return state_->predict_window(first.window, defects, observables);
  }
  if (!decode(shot_length, defects, state_->corrections)) return false;
  flip_observables(model, shot_length, 0, state_->corrections, observables);
  return true;
}

}  // namespace seamgrid
