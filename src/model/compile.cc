#include "model/compile.h"

#include <algorithm>

#include "base/error.h"
#include "model/erasures.h"
#include "model/graph/chances.h"
#include "model/graph/fold.h"
#include "model/graph/kinds.h"
#include "model/graph/round_noise.h"
#include "model/hubs.h"
#include "model/limits.h"
#include "model/revised.h"
#include "model/windowing.h"

namespace seamgrid {
namespace {

enum class Wanted { kGraph, kGraphAndAxes, kGraphAndNoise };

/// `Model::former` is compiled without rivals, with the largest loop as its period in any case, with loops
/// that stay in place merged, with no regard to erasures, and with windows for the first few observables.
constexpr uint32_t kFormerObservables = 16;
constexpr uint64_t kStimsPasses = 3;
/// Rounding puts the chance of many tosses of a coin on either side of a half.
constexpr double kClearlyLikely = 0.5 + 1e-9;

/// A model with its long loop cut to the few passes that show how its rounds repeat.
struct Sample {
  Edition edition;
  FlatDem dem;
  Graph graph;
  Layers layers;
  Kinds kinds;
  NoiseKinds noise_kinds;
  RoundContents rounds;
  Folding folding;
  Round shot_length = 0;
  bool differs_from_former = false;  ///< In its time, with these passes or with fewer.
};

RoundContents describe_rounds(Sample& sample, const ObservableSets& observables, Wanted wanted) {
  sample.kinds = find_kinds(sample.dem, observables, sample.graph, sample.layers, sample.edition);
  RoundContents rounds{{sample.kinds.of_round.begin(), sample.kinds.of_round.end()},
                       std::max(sample.kinds.traits.backer_reach, 1U)};
  if (wanted == Wanted::kGraphAndNoise) {
    sample.noise_kinds = find_noise_kinds(sample.dem, sample.layers);
    for (uint32_t round = 0; round < sample.layers.rounds(); round++)
      rounds.contents[round] |= uint64_t{sample.noise_kinds.of_round[round]} << 32;
  }
  return rounds;
}

/// Completes a sample that omits passes, and returns 0; or returns how many more it must keep.
uint64_t fold_loop(Sample& sample, const ObservableSets& observables, Wanted wanted, uint64_t kept_passes) {
  const uint64_t omitted = sample.dem.loop->omitted_passes;
  const std::optional<SteadyRounds> steady = find_steady_rounds(*sample.dem.loop, sample.layers);
  if (!steady) return kept_passes;
  if (omitted % steady->passes != 0) return omitted % steady->passes;
  sample.rounds = describe_rounds(sample, observables, wanted);
  const std::optional<Folding> folding = fold_around(sample.rounds, *steady);
  if (!folding) return kept_passes;
  sample.folding = *folding;
  sample.shot_length =
      saturating_sum(sample.layers.rounds(), saturating_product(omitted / steady->passes, steady->count));
  return omitted % (steady->passes * std::max(folding->period / steady->count, 1U));
}

Sample take_sample(const Dem& dem, Wanted wanted, Edition edition, StillLoops still_loops,
                   uint64_t kept_passes) {
  bool differs_from_former = false;
  // This ends at the latest when all passes are kept, or at the limit on unrolling.
  while (true) {
    Sample sample{.edition = edition, .dem = unroll(dem, kept_passes, still_loops)};
    sample.graph = merge_edges(sample.dem);
    if (edition == Edition::kFormer) sample.graph.rivals.clear();
    sample.layers = find_layers(sample.dem, sample.graph, edition);
    sample.differs_from_former = differs_from_former |= sample.layers.differs_from_former;
    if (!sample.dem.loop) {
      sample.folding = fold_anywhere(describe_rounds(sample, dem.observable_sets, wanted));
      sample.shot_length = sample.layers.rounds();
      return sample;
    }
    const uint64_t missing = fold_loop(sample, dem.observable_sets, wanted, kept_passes);
    if (missing == 0) return sample;
    kept_passes += missing;
  }
}

/// The observables that errors without detectors are likelier than not to flip.
uint32_t constant_observables(const FlatDem& flat, ObservableSets& sets, Edition edition) {
  uint32_t constant = 0;
  for (const auto& [observables, chance] : flat.undetectable) {
    if (chance > (edition != Edition::kFormer ? kClearlyLikely : 0.5))
      constant = sets.sum(constant, observables);
  }
  return constant;
}

/// A model of version 2, and the windows that it should get.
struct Draft : NoisyModel {
  Windowing windowing;
  ErasureFacts facts;
};

Draft model_of(Sample sample, Dem& dem, Wanted wanted, Edition edition) {
  if (sample.shot_length > kMaxShotLength)
    throw Error("the model has more than {} rounds, the limit", kMaxShotLength);

  const uint32_t rounds = sample.layers.rounds();
  const Folding& folding = sample.folding;
  Kinds& kinds = sample.kinds;
  const NoiseKinds& noise_kinds = sample.noise_kinds;
  ModelParts parts{
      .header = {.folding = folding,
                 .source_length = sample.shot_length,
                 .observable_count = dem.observable_count,
                 .constant_observables = constant_observables(sample.dem, dem.observable_sets, edition),
                 .has_one_length = sample.dem.undetectable_grows_with_length},
      .traits = kinds.traits,
      .kinds = std::move(kinds.distinct)};
  parts.header.observable_set_count = dem.observable_sets.size();
  parts.observable_sets = dem.observable_sets.as_words(dem.observable_count);
  Noise noise;
  for (uint32_t slot = 0; slot < folding.slots(); slot++) {
    const uint32_t round = slot < folding.head + folding.period ? slot : rounds - (folding.slots() - slot);
    parts.slot_kinds.push_back(kinds.of_round[round]);
    if (wanted == Wanted::kGraphAndNoise)
      noise.slots.push_back(noise_kinds.distinct[noise_kinds.of_round[round]]);
  }
  const uint32_t most_observables = edition != Edition::kFormer ? kMaxObservables : kFormerObservables;
  const Model whole_shots = Model::trusted(store_model(parts));
  const Model model = whole_shots.with_windowing(
      default_windowing(whole_shots, sample.dem.mechanisms, sample.layers, most_observables));
  return {NoisyModel{model, std::move(noise)},
          windowing_for_unknown_observables(model, sample.dem.mechanisms, sample.layers),
          {kinds.scale, std::move(kinds.random_edges)}};
}

/// Nothing past a limit.
std::optional<Sample> try_sample(const Dem& dem, Wanted wanted, Edition edition, uint64_t kept_passes) {
  try {
    return take_sample(dem, wanted, edition, StillLoops::kUnrolled, kept_passes);
  } catch (const Error&) {
    return std::nullopt;
  }
}

/// Whether the omitted passes could give another model.
bool may_mislead(const Sample& sample) {
  return sample.dem.loop && (folds_better_elsewhere(sample.rounds, sample.folding, sample.shot_length) ||
                             sample.kinds.may_change_later);
}

Sample first_sample(const Dem& dem, Wanted wanted, Edition edition) {
  // A text whose unrolled form is past the limits has nothing to agree with.
  std::optional<Sample> sample =
      dem.has_still_loop ? try_sample(dem, wanted, edition, kStimsPasses) : std::nullopt;
  return sample ? *std::move(sample) : take_sample(dem, wanted, edition, StillLoops::kMerged, kStimsPasses);
}

/// Nothing unless it should replace the first.
std::optional<Sample> unrolled_sample(const Dem& dem, Wanted wanted, const Sample& first) {
  return may_mislead(first) ? try_sample(dem, wanted, first.edition, UINT64_MAX) : std::nullopt;
}

bool has_toss_up(const FlatDem& flat) {
  return std::ranges::any_of(flat.undetectable, [](const auto& entry) {
    return entry.second > 0.5 && entry.second <= kClearlyLikely;
  });
}

Draft compile(std::string_view text, Wanted wanted, Edition edition = Edition::kCurrent) {
  Dem dem = parse_dem(text);
  std::optional<Sample> sample = first_sample(dem, wanted, edition);
  std::optional<Sample> unrolled = unrolled_sample(dem, wanted, *sample);
  const bool may_differ = unrolled || dem.has_still_loop || sample->differs_from_former ||
                          sample->kinds.differs_from_former || has_toss_up(sample->dem) ||
                          !sample->graph.rivals.empty() || dem.observable_count > kFormerObservables;
  if (unrolled) sample = std::move(unrolled);
  std::vector<Axis> axes = wanted == Wanted::kGraph ? std::vector<Axis>() : find_axes(sample->dem);
  const bool passes_over_heralds = sample->layers.passes_over_heralds;
  Draft compiled = model_of(*std::move(sample), dem, wanted, edition);
  compiled.axes = std::move(axes);
  if (!may_differ && !passes_over_heralds) return compiled;
  try {
    NoisyModel former =
        passes_over_heralds
            ? compile(text, wanted, Edition::kWithRoundsOfHeralds)
            : model_of(take_sample(dem, wanted, Edition::kFormer, StillLoops::kMerged, kStimsPasses), dem,
                       wanted, Edition::kFormer);
    compiled.model = compiled.model.with_former(former.model);
    compiled.earlier = std::exchange(former.earlier, {});
    compiled.earlier.insert(compiled.earlier.begin(), std::move(former));
  } catch (const Error&) {
    return compiled;  // No stream was stored with a model that was refused.
  }
  return compiled;
}

NoisyModel compile_named(std::string_view text, std::string_view source_name, Wanted wanted) {
  try {
    Draft draft = compile(text, wanted);
    const Windowing windowing = draft.windowing;
    const ErasureFacts facts = std::move(draft.facts);
    NoisyModel compiled = std::move(draft);
    const bool changes_windows = windowing != compiled.model.windowing();
    Model model = matched_if_needed(compiled.model);
    if (changes_windows) model = model.with_windowing(windowing).with_former(model);
    compiled.model = with_erasures_if_needed(revised_if_needed(model), facts);
    return compiled;
  } catch (const Error& error) {
    throw Error("{}: {}", source_name, error.what());
  }
}

}  // namespace

Model compile_model(std::string_view dem, std::string_view source_name) {
  return compile_named(dem, source_name, Wanted::kGraph).model;
}

NoisyModel compile_noisy_model(std::string_view dem, std::string_view source_name) {
  return compile_named(dem, source_name, Wanted::kGraphAndNoise);
}

NoisyModel compile_without_noise(std::string_view dem, std::string_view source_name) {
  return compile_named(dem, source_name, Wanted::kGraphAndAxes);
}

EdgeChances compile_chances(std::string_view text) {
  const Dem dem = parse_dem(text);
  Sample sample = first_sample(dem, Wanted::kGraphAndNoise, Edition::kCurrent);
  if (std::optional<Sample> unrolled = unrolled_sample(dem, Wanted::kGraphAndNoise, sample))
    sample = *std::move(unrolled);
  return find_chances(sample.dem, dem.observable_sets, sample.graph, sample.layers, sample.folding);
}

Blob read_dem_file(const Path& path) {
  // A mapping lets a file that is past the size limit be refused unread.
  const bool is_mappable = std::filesystem::is_regular_file(path) && !std::filesystem::is_empty(path);
  return is_mappable ? map_file(path) : Blob(read_file(path, kMaxDemBytes));
}

Model compile_model_file(const Path& path) {
  return compile_model(text_of(read_dem_file(path).view()), path.string());
}

}  // namespace seamgrid
