#include "decode/shot_decoder.h"

#include <gtest/gtest.h>

#include "decode/reference.h"
#include "decode/slabs.testing.h"
#include "decode/syndrome_check.h"
#include "model/fixtures.testing.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

/// Returns whether the shot has a correction.
bool expect_reference(const KernelModel& model, Rule rule, Round length, RoundsView defects) {
  const auto expected = reference_shot(model.model(), rule, length, defects);
  ShotDecoder decoder(model, rule);
  RoundLists corrections;
  EXPECT_EQ(decoder.decode(length, defects, corrections), expected.has_value());
  std::vector<uint64_t> predicted(model.model().observables(0).size(), 1);
  EXPECT_EQ(decoder.predict(length, defects, predicted), expected.has_value());
  if (!expected) return false;
  EXPECT_TRUE(corrections == *expected);
  std::vector<uint64_t> flipped(predicted.size());
  flip_observables(model.model(), length, 0, *expected, flipped);
  EXPECT_EQ(predicted, flipped);
  return true;
}

TEST(ShotDecoder, MatchesTheReferenceOnWholeSealedAndEndlessShots) {
  int failed = 0;
  int endless = 0;
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const NoisyModel noisy = compile_noisy_model(
        seed % 4 == 0 ? surface_code_dem({.distance = 4, .p_bulk = 0.01}) : random_graph_dem(seed), "test");
    const KernelModel model(noisy.model);
    const Round longer = noisy.model.source_length() + Round{noisy.model.folding().period} * (random() % 50);
    const Round length =
        seed % 3 != 0 && noisy.model.allows_length(longer) ? longer : noisy.model.source_length();
    const Rule rule = random() % 2 == 0 ? Rule::kPlain : Rule::kCorrelated;
    const RoundLists defects = sample_shot(noisy, length, random).defects;
    EXPECT_TRUE(expect_reference(model, rule, length, defects));
    expect_reference(model, rule, length, RoundsView(defects).slice(0, 1 + random() % length));
    if (!expect_reference(model, rule, length, random_defects(noisy.model, {length, 0, length}, 0.1, random)))
      failed++;
    if (!noisy.model.allows_length(kEndless)) continue;
    expect_reference(model, rule, kEndless, random_defects(noisy.model, {kEndless, 0, length}, 0.05, random));
    endless++;
  }
  EXPECT_GT(failed, 5);
  EXPECT_GT(endless, 50);
}

TEST(ShotDecoder, PredictsShotsTogetherAsItDoesEachAlone) {
  int explained = 0;
  int failed = 0;
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const NoisyModel noisy =
        compile_noisy_model(seed % 4 == 0 ? surface_code_dem({.distance = 5, .rounds = 9, .p_bulk = 0.01})
                                          : random_graph_dem(seed),
                            "test");
    const KernelModel model(noisy.model);
    const Round length = noisy.model.source_length();
    ShotDecoder decoder(model, seed % 3 == 0 ? Rule::kCorrelated : Rule::kPlain);
    if (decoder.shots_together(length) == 1) continue;

    const size_t words = noisy.model.observables(0).size();
    const size_t shots = 1 + random() % std::min<size_t>(decoder.shots_together(length), 200);
    RoundLists all;
    std::vector<uint64_t> expected(shots * words);
    bool is_explained = true;
    for (size_t shot = 0; shot < shots; shot++) {
      const RoundLists defects = random() % 50 == 0
                                     ? random_defects(noisy.model, {length, 0, length}, 0.1, random)
                                     : sample_shot(noisy, length, random).defects;
      is_explained &= decoder.predict(length, defects, std::span(expected).subspan(shot * words, words));
      all.add_rounds(defects);
    }
    std::vector<uint64_t> predicted(expected.size(), 1);
    ASSERT_EQ(decoder.predict_together(length, all, predicted), is_explained);
    EXPECT_TRUE(!is_explained || predicted == expected);
    (is_explained ? explained : failed)++;
  }
  EXPECT_GT(explained, 60);
  EXPECT_GT(failed, 0);
}

TEST(ShotDecoder, PredictsFlatShotsAndShotsOfSeveralWindowsTogetherAsTheReferenceDoes) {
  constexpr size_t kShots = 40;
  std::mt19937_64 random(1);
  const NoisyModel noisy =
      compile_noisy_model(surface_code_dem({.distance = 5, .rounds = 9, .p_bulk = 0.004}), "test");
  for (const Windowing windowing : {Windowing{}, Windowing{.core = 5, .buffer = 2}}) {
    const KernelModel model(noisy.model.with_windowing(windowing));
    for (const Rule rule : kRules) {
      ShotDecoder decoder(model, rule);
      for (const Round length : {noisy.model.source_length(), noisy.model.source_length() + 12}) {
        EXPECT_EQ(decoder.takes_flat(length), windowing.core == 0 && rule != Rule::kEnsemble);
        EXPECT_GE(decoder.shots_together(length), 2);
        RoundLists all;
        std::vector<uint64_t> expected(kShots);
        for (uint64_t& observables : expected) {
          const RoundLists defects = random() % 4 == 0
                                         ? random_defects(noisy.model, {length, 0, length}, 0.002, random)
                                         : sample_shot(noisy, length, random).defects;
          flip_observables(model.model(), length, 0,
                           reference_shot(model.model(), rule, length, defects).value(), {&observables, 1});
          all.add_rounds(defects);
        }
        std::vector<uint64_t> predicted(kShots, 2);
        ASSERT_TRUE(decoder.predict_together(length, all, predicted));
        EXPECT_EQ(predicted, expected);

        all.items.push_back(model.model().kind(length - 1, length).detectors);
        all.starts.back()++;
        EXPECT_FALSE(decoder.predict_together(length, all, predicted));
      }
    }
  }
}

}  // namespace
}  // namespace seamgrid
