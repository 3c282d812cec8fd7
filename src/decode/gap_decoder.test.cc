// tests/decode/test_gaps.py checks the gaps themselves, against their definition.

#include "decode/gap_decoder.h"

#include <gtest/gtest.h>

#include "decode/shot_decoder.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

TEST(GapDecoder, GivesTheSameGapsAloneTogetherAndFromCorrections) {
  constexpr size_t kShots = 4;
  int together = 0;
  int finite = 0;
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const NoisyModel noisy = compile_noisy_model(seed % 6 == 0   ? surface_code_dem({.distance = 4})
                                                 : seed % 6 == 1 ? toric_code_dem(4, 3, 0.02)
                                                                 : random_graph_dem(seed),
                                                 "test");
    const Round length = noisy.model.source_length();
    const Rule rule = kRules[seed / 6 % kRules.size()];
    const size_t count = noisy.model.observable_count();
    const size_t words = noisy.model.observables(0).size();
    const KernelModel tables(noisy.model, InstructionSet::kPortable);
    GapDecoder alone(std::make_shared<GapGraph>(tables, rule, length));
    ShotDecoder decoder(tables, rule);

    RoundLists shots;
    std::vector<RoundLists> corrections(kShots);
    std::vector<uint64_t> predicted(kShots * words);
    std::vector<Gap> expected(kShots * count);
    for (size_t shot = 0; shot < kShots; shot++) {
      const RoundLists defects = sample_shot(noisy, length, random).defects;
      const std::span its = std::span(predicted).subspan(shot * words, words);
      ASSERT_TRUE(decoder.decode(length, defects, corrections[shot]) &&
                  decoder.predict(length, defects, its));
      alone.find(defects, its, std::span(expected).subspan(shot * count, count));
      shots.add_rounds(defects);
    }
    finite += std::ranges::any_of(expected, [](Gap gap) { return gap != 0 && gap != kInfiniteGap; }) ? 1 : 0;

    for (const InstructionSet set : supported_instruction_sets()) {
      GapDecoder other(std::make_shared<GapGraph>(KernelModel(noisy.model, set), rule, length));
      std::vector<Gap> gaps(expected.size());
      for (size_t shot = 0; shot < kShots; shot++)
        other.find_for_correction(corrections[shot], std::span(gaps).subspan(shot * count, count));
      EXPECT_EQ(gaps, expected);
      std::vector<uint64_t> observables(predicted.size());
      std::ranges::fill(gaps, 1);
      if (!other.predict(shots, observables, gaps)) continue;
      EXPECT_EQ(gaps, expected);
      EXPECT_EQ(observables, predicted);
      together++;
    }
  }
  EXPECT_GT(together, 20);
  EXPECT_GT(finite, 20);
}

}  // namespace
}  // namespace seamgrid
