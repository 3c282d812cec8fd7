#include "decode/shot_decoder.h"

#include <algorithm>

#include "decode/segment_steps.h"
#include "decode/syndrome_check.h"

namespace seamgrid {

namespace {

/// By kind and edge: 1 if it flips an observable. Few do, and this is far smaller than the edges.
std::vector<Bytes> observed_edges(const Model& model) {
  std::vector<Bytes> flags;
  for (const RoundKind& kind : model.kinds()) {
    std::ranges::transform(kind.edges, std::back_inserter(flags.emplace_back()),
                           [](const Edge& edge) { return edge.observables != 0; });
  }
  return flags;
}

}  // namespace

struct ShotDecoder::State {
  const KernelModel& kernel_model;
  Rule rule;
  const Model& model = kernel_model.model();
  bool assumes_edges = has_likely_edges(model);
  std::vector<Bytes> is_observed = observed_edges(model);

  Kernel kernel;
  RoundLists assumed;
  std::vector<SlabEdge> window_edges;
  RoundLists kept;
  RoundLists junction;
  std::vector<EdgeIndex> carried;
  std::vector<const uint8_t*> is_observed_by_round;

  bool decode_window(const Slab& window, RoundsView shot) {
    const RoundsView defects = shot.slice(window.begin, window.rounds());
    return kernel.decode(kernel_model, rule, window, assume_likely_edges(model, window, defects, assumed),
                         window_edges);
  }

  /// Calls `take(first_round, corrections)` for runs of rounds, in order and from round 0. The rounds that
  /// it skips have no edges.
  template <class Take>
  bool decode_segments(Round shot_length, RoundsView shot, Take take) {
    carried.clear();
    for (Segment segment; segment.end < shot.rounds();) {
      segment = segment_at(model.windowing(), shot_length, segment.end);
      if (segment.window.end > shot.rounds()) segment = cut_short(segment, shot.rounds());
      const bool is_quiet = shot.starts[segment.window.begin] == shot.starts[segment.window.end];
      if (is_quiet && segment.has_junction() && carried.empty() && !assumes_edges) continue;

      if (!decode_window(segment.window, shot)) return false;
      keep_core(model, segment, window_edges, kept);
      if (segment.has_junction()) {
        junction.items.assign(kept[0].begin(), kept[0].end());
        if (!close_junction(kernel, kernel_model, segment, shot[segment.begin], carried, junction.items))
          return false;
        junction.starts = {0, static_cast<uint32_t>(junction.items.size())};
        take(segment.begin, junction);
      }
      const Round core = segment.core_begin();
      take(core, RoundsView(kept).slice(core - segment.begin, segment.end - core));
      carried = carried_edges(model.kind(segment.end - 1, shot_length), kept[kept.rounds() - 1]);
    }
    return true;
  }

  /// For a shot that is one window, with no likely edges: its edges then need no sorting.
  bool predict_window(const Slab& window, RoundsView shot, std::span<uint64_t> observables) {
    flip_observable_set(model, model.constant_observables(), observables);
    if (shot.all_items().empty()) return true;
    if (!decode_window(window, shot)) return false;
    is_observed_by_round.resize(window.rounds());
    const uint8_t** const flags = is_observed_by_round.data();
    for (Round round = 0; round < window.end; round++)
      flags[round] = is_observed[model.kind_index(round, window.shot_length)].data();
    SlabEdge* end = window_edges.data();
    for (const SlabEdge edge : window_edges) {
      *end = edge;
      end += flags[edge.round][edge.edge];
    }
    for (const auto [round, edge] : std::span(window_edges.data(), end)) {
      flip_observable_set(model, model.kind(round, window.shot_length).edges[edge].observables, observables);
    }
    return true;
  }
};

ShotDecoder::ShotDecoder(const KernelModel& model, Rule rule) : state_(new State{model, rule}) {}
ShotDecoder::~ShotDecoder() = default;

bool ShotDecoder::decode(Round shot_length, RoundsView defects, RoundLists& corrections) {
  corrections.clear();
  const auto pad_to = [&](Round round) { corrections.starts.resize(round + 1, corrections.items.size()); };
  const bool is_explained =
      state_->decode_segments(shot_length, defects, [&](Round first, RoundsView rounds) {
        pad_to(first);
        for (size_t round = 0; round < rounds.rounds(); round++) corrections.add_round(rounds[round]);
      });
  pad_to(defects.rounds());
  return is_explained;
}

bool ShotDecoder::predict(Round shot_length, RoundsView defects, std::span<uint64_t> observables) {
  std::ranges::fill(observables, 0);
  const Model& model = state_->model;
  const Segment first = segment_at(model.windowing(), shot_length, 0);
  if (first.end == shot_length && defects.rounds() == shot_length && !state_->assumes_edges) {
    return state_->predict_window(first.window, defects, observables);
  }
  return state_->decode_segments(shot_length, defects, [&](Round round, RoundsView corrections) {
    flip_observables(model, shot_length, round, corrections, observables);
  });
}

}  // namespace seamgrid
