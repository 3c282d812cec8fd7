#include "offline/engine.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "decode/reference.h"
#include "decode/syndrome_check.h"
#include "model/fixtures.testing.h"
#include "rounds/sample.testing.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

Bytes packed(const Model& model, const RoundLists& defects) {
  const Round length = model.source_length();
  Bytes bits((model.first_detector(length, length) + 7) / 8);
  for (Round round = 0; round < length; round++) {
    for (const DetectorIndex defect : defects[round])
      flip_bit(bits, model.first_detector(round, length) + defect);
  }
  return bits;
}

void expect_reference_edges(const std::string& dem, const EngineOptions& options) {
  const NoisyModel noisy = compile_noisy_model(dem, "test.dem");
  const Model& model = noisy.model;
  const Round length = model.source_length();
  const std::unique_ptr<Engine> engine = make_engine(model, options);
  std::mt19937_64 random(1);
  for (int batch = 0; batch < 2; batch++) {
    std::vector<Shot> shots(3, {.wants_edges = true});
    std::vector<RoundLists> defects(shots.size());
    std::vector<Bytes> bits(shots.size());
    for (size_t at = 0; at < shots.size(); at++) {
      defects[at] = sample_shot(noisy, length, random).defects;
      shots[at].detectors = bits[at] = packed(model, defects[at]);
    }
    engine->decode(shots);
    for (size_t at = 0; at < shots.size(); at++) {
      const RoundLists expected = reference_shot(model, options.rule, length, defects[at]).value();
      std::vector<uint64_t> observables(model.observables(0).size());
      flip_observables(model, length, 0, expected, observables);
      EXPECT_TRUE(shots[at].is_explained && shots[at].corrections == expected);
      EXPECT_EQ(shots[at].observables, observables);
    }
  }
}

TEST(Engine, EachGivesTheReferencesEdges) {
  const char* program = std::getenv("SEAMGRID_PROGRAM");
  ASSERT_NE(program, nullptr) << "set SEAMGRID_PROGRAM, or run this with ctest";
  for (const EngineOptions& options : std::vector<EngineOptions>{
           {}, {.rule = Rule::kCorrelated, .threads = 2}, {.grid = GridShape{2, 1, 1}, .program = program}}) {
    // The last is too long for one batch.
    for (const std::string& dem :
         {surface_code_dem({.rounds = 140}), random_graph_dem(7), repetition_code_dem(3, 5000, 0.02)}) {
      expect_reference_edges(dem, options);
    }
  }
}

TEST(Engine, OneUnexplainedShotLeavesThoseBesideItTheirPredictions) {
  const Model model = compile_model("error(0.1) D0 D1 L0\nerror(0.1) D1 D2\n", "test.dem");
  const std::vector<Bytes> bits{{0b011}, {0b000}, {0b001}, {0b110}, {0b101}};
  for (const uint32_t threads : {1, 2}) {
    std::vector<Shot> shots(bits.size());
    for (size_t at = 0; at < bits.size(); at++) shots[at].detectors = bits[at];
    const std::unique_ptr<Engine> engine = make_engine(model, {.threads = threads});
    EXPECT_GE(engine->batch_size(), shots.size());
    engine->decode(shots);
    std::vector<int> predictions;
    predictions.reserve(shots.size());
    for (const Shot& shot : shots) predictions.push_back(shot.is_explained ? int(shot.observables[0]) : -1);
    EXPECT_EQ(predictions, (std::vector{1, 0, -1, 0, 1}));
  }
}

}  // namespace
}  // namespace seamgrid
