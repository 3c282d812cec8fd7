#include <gtest/gtest.h>

#include "decode/interruption.h"
#include "decode/reference.h"
#include "decode/shot_decoder.h"
#include "model/fixtures.testing.h"
#include "rounds/sample.testing.h"

namespace seamgrid {
namespace {

TEST(Ensemble, GivesTheSameEdgesAfterAnInterruptionAnywhere) {
  struct Stop {};
  std::mt19937_64 random(1);
  const NoisyModel noisy = compile_noisy_model(surface_code_dem({.p_bulk = 0.01}), "test");
  const Round length = noisy.model.source_length();
  const RoundLists defects = sample_shot(noisy, length, random).defects;
  const auto expected = reference_shot(noisy.model, Rule::kEnsemble, length, defects);
  ASSERT_NE(expected, reference_shot(noisy.model, Rule::kAccurate, length, defects));
  int stops = 0;
  for (int pauses = 0, left = -1; left < 0; pauses += 1 + pauses / 32) {
    const KernelModel model(noisy.model);
    ShotDecoder decoder(model, Rule::kEnsemble);
    RoundLists edges;
    left = pauses;
    set_interrupter([&](Pause) {
      if (--left < 0) throw Stop();
    });
    try {
      decoder.decode(length, defects, edges);
    } catch (const Stop&) {
      stops++;
    }
    set_interrupter(nullptr);
    ASSERT_TRUE(decoder.decode(length, defects, edges));
    ASSERT_EQ(edges, expected) << "after " << pauses << " pauses";
  }
  EXPECT_GT(stops, 20);
}

}  // namespace
}  // namespace seamgrid
