#include "offline/shot_tracker.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"

namespace seamgrid {
namespace {

/// A batch whose every round has just this edge. In a repetition code, edge 0 flips the observable.
CorrectionBatch batch_of(const Extent& extent, EdgeIndex edge = 0) {
  RoundLists edges;
  for (uint32_t round = 0; round < extent.rounds; round++) edges.add_round(std::array{edge});
  Bytes code;
  encode_rounds(edges, code);
  return {.extent = extent, .edges = Blob(code)};
}

TEST(ShotTracker, TotalsRunAcrossBatchesAndRestartWithEachShot) {
  ShotTracker tracker(compile_model(repetition_code_dem(3, 5, 0.1), "test.dem"), {.observables = {1}});
  std::vector<std::string> parts;
  const auto note = [&](const ShotPart& part) {
    parts.push_back(fmt::format("shot {}: {} rounds, flip {}{}{}", part.extent.first.shot, part.extent.rounds,
                                part.total.observables[0], part.total.failed ? ", failed" : "",
                                part.extent.sealed ? ", sealed" : ""));
  };
  tracker.add(batch_of({{3, 0, 3}, 9, 5}), note);
  tracker.add({.extent = {{12, 2, 2}, 1, 5}, .failed = true}, note);
  tracker.add(batch_of({{13, 2, 3}, 3, 5, true}), note);
  EXPECT_THAT(parts,
              testing::ElementsAre("shot 0: 2 rounds, flip 1", "shot 1: 5 rounds, flip 1",
                                   "shot 2: 2 rounds, flip 0", "shot 2: 1 rounds, flip 0, failed",
                                   "shot 2: 2 rounds, flip 0, failed", "shot 3: 1 rounds, flip 1, sealed"));
  EXPECT_THROW(tracker.add(batch_of({{16, 4, 0}, 1, 5}, 1000), note), Error);
}

}  // namespace
}  // namespace seamgrid
