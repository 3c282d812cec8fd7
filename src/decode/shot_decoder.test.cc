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

}  // namespace
}  // namespace seamgrid
