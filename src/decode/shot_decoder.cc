#include "decode/shot_decoder.h"

#include <algorithm>

#include "base/error.h"
#include "decode/flat_shots.h"
#include "decode/segment_steps.h"
#include "decode/syndrome_check.h"
#include "model/revised.h"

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

  SegmentSteps steps;
  Round flat_length = kEndless;  ///< The last for which `flat` was made, or found unsuited.
  std::optional<FlatShots> flat;
  std::vector<SegmentInput> segments;
  std::vector<uint32_t> shot_of_segment;
  Corrections corrections;
  std::vector<const uint8_t*> flags_by_round;
  std::vector<uint32_t> rounds_ended;  ///< By edge: those before it, if one ends just there.
  std::vector<SlabEdge> observed;

  /// Replaces `segments` with the shot's.
  void cut_into_segments(Round shot_length, RoundsView shot) {
    segments.clear();
    add_segments(shot_length, shot);
    shot_of_segment.assign(segments.size(), 0);
  }

  /// It leaves out those that can have no edges, since their window and the one before are empty.
  void add_segments(Round shot_length, RoundsView shot) {
    bool follows_empty = false;
    for (Segment segment; segment.end < shot.rounds();) {
      segment = segment_at(model.windowing(), shot_length, segment.end);
      if (segment.window.end > shot.rounds()) segment = cut_short(segment, shot.rounds());
      const RoundsView defects = shot.slice(segment.window.begin, segment.window.rounds());
      const bool is_empty = defects.all_items().empty() && !assumes_edges;
      if (!is_empty || !follows_empty) segments.push_back({segment, defects});
      follows_empty = is_empty;
    }
  }

  /// Calls `take(segment, corrections)` for each of `segments`, unless one fails.
  template <class Take>
  bool decode_segments(Take take) {
    bool is_explained = true;
    corrections.carried.emplace();
    corrections.rounds.clear();
    steps.decode(kernel_model, rule, segments, corrections, [&](size_t segment, bool is_corrected) {
      is_explained = is_explained && is_corrected;
      if (is_explained) take(segment, RoundsView(corrections.rounds));
      corrections.rounds.clear();
    });
    return is_explained;
  }

  /// `flip_observables`, for rounds that may go on into further shots. Few edges flip any, so it first sifts
  /// them, in one loop over all rounds.
  void flip(Round shot_length, Round first, RoundsView rounds, std::span<uint64_t> observables) {
    const std::span<const EdgeIndex> edges = rounds.all_items();
    const size_t in_shot =
        shot_length == kEndless ? rounds.rounds() : std::min<size_t>(rounds.rounds(), shot_length);
    flags_by_round.resize(rounds.rounds());
    rounds_ended.assign(edges.size() + 1, 0);
    for (size_t r = 0; r < rounds.rounds(); r++) {
      flags_by_round[r] = r < in_shot ? is_observed[model.kind_index(first + r, shot_length)].data()
                                      : flags_by_round[r - in_shot];
      rounds_ended[rounds.starts[r + 1] - rounds.starts[0]] = r + 1;
    }
    observed.resize(std::max(observed.size(), edges.size()));
    SlabEdge* end = observed.data();
    for (uint32_t i = 0, r = 0; i < edges.size(); i++) {
      r = std::max(r, rounds_ended[i]);
      *end = {r, edges[i]};
      end += flags_by_round[r][edges[i]];
    }

    const size_t words = model.observables(0).size();
    for (size_t shot = 0; first == 0 && shot * in_shot < rounds.rounds(); shot++)
      flip_observable_set(model, model.constant_observables(), observables.subspan(shot * words));
    for (const auto [r, edge] : std::span(observed.data(), end)) {
      const uint32_t set = model.kind(first + r % in_shot, shot_length).edges[edge].observables;
      flip_observable_set(model, set, observables.subspan(r / in_shot * words));
    }
  }

  bool predict(Round shot_length, std::span<uint64_t> observables) {
    std::ranges::fill(observables, 0);
    const size_t words = model.observables(0).size();
    return decode_segments([&](size_t segment, RoundsView rounds) {
      flip(shot_length, segments[segment].segment.begin, rounds,
           observables.subspan(shot_of_segment[segment] * words));
    });
  }

  bool is_one_segment(Round shot_length) const {
    return shot_length != kEndless && segment_at(narrow_windowing(model), shot_length, 0).end == shot_length;
  }
};

ShotDecoder::ShotDecoder(const KernelModel& model, Rule rule) : state_(new State{model, rule}) {
  if (model.model().has_ratios()) check_has_rule(model.model(), rule);
}
ShotDecoder::~ShotDecoder() = default;

Kernel& ShotDecoder::kernel() { return state_->steps.kernel(); }

bool ShotDecoder::decode(Round shot_length, RoundsView defects, RoundLists& corrections) {
  corrections.clear();
  const auto pad_to = [&](Round round) { corrections.starts.resize(round + 1, corrections.items.size()); };
  state_->cut_into_segments(shot_length, defects);
  const bool is_explained = state_->decode_segments([&](size_t segment, RoundsView rounds) {
    pad_to(state_->segments[segment].segment.begin);
    corrections.add_rounds(rounds);
  });
  pad_to(defects.rounds());
  return is_explained;
}

bool ShotDecoder::predict(Round shot_length, RoundsView defects, std::span<uint64_t> observables) {
  state_->cut_into_segments(shot_length, defects);
  return state_->predict(shot_length, observables);
}

size_t ShotDecoder::shots_together(Round shot_length) const {
  // Enough to fill the vectors of each tick, and few enough to stay in the cache.
  constexpr double kDefects = 6000;
  const double places = state_->model.is_matched() || state_->rule == Rule::kMatching ? 1 << 15 : 1 << 20;
  constexpr double kRounds = 1 << 14;
  if (state_->model.version() == 1 || shot_length == kEndless || shot_length > kRounds) return 1;
  const Model& model = state_->model;
  std::vector<double> defects_by_kind;
  size_t widest = 1;
  for (const RoundKind& kind : model.kinds()) {
    defects_by_kind.push_back(expected_defects(kind));
    widest = std::max(widest, kind.detectors + kind.edges.size() / 8);
  }
  double defects = 1;
  for (Round round = 0; round < shot_length; round++)
    defects += defects_by_kind[model.kind_index(round, shot_length)];
  return std::max(1.0, std::min({kDefects / defects, places / widest / shot_length, kRounds / shot_length}));
}

bool ShotDecoder::predict_together(Round shot_length, RoundsView shots, std::span<uint64_t> observables) {
  SG_CHECK(shot_length != kEndless && shots.rounds() % shot_length == 0);
  if (shots.rounds() == 0) return true;
  State& state = *state_;
  if (takes_flat(shot_length)) {
    const std::optional<RoundsView> flat = state.flat->flatten(shots);
    return flat && predict_flat(shot_length, *flat, observables);
  }
  if (state.is_one_segment(shot_length)) {
    state.segments.assign(1, {{0, shots.rounds(), {shot_length, 0, shots.rounds()}}, shots});
    state.shot_of_segment.assign(1, 0);
  } else {
    state.segments.clear();
    state.shot_of_segment.clear();
    for (uint32_t shot = 0; shot * shot_length < shots.rounds(); shot++) {
      state.add_segments(shot_length, shots.slice(shot * shot_length, shot_length));
      state.shot_of_segment.resize(state.segments.size(), shot);
    }
  }
  return state.predict(shot_length, observables);
}

bool ShotDecoder::takes_flat(Round shot_length) {
  State& state = *state_;
  if (std::exchange(state.flat_length, shot_length) != shot_length) {
    state.flat.reset();
    if (state.rule != Rule::kEnsemble && FlatShots::suit(state.kernel_model, shot_length))
      state.flat.emplace(state.kernel_model, shot_length);
  }
  return state.flat.has_value();
}

bool ShotDecoder::predict_flat(Round shot_length, RoundsView shots, std::span<uint64_t> observables) {
  SG_CHECK(takes_flat(shot_length));
  return shots.rounds() == 0 ||
         state_->flat->predict(state_->steps.kernel(), state_->rule, shots, observables);
}

}  // namespace seamgrid
