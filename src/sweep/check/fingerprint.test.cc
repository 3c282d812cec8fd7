#include "sweep/check/fingerprint.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "model/dem/observable_sets.h"
#include "model/fixtures.testing.h"
#include "noise/sampler.h"

namespace seamgrid {
namespace {

TEST(Fingerprint, OfEdgesIsThatOfTheDefectsTheyCauseWhetherOrNotTheirEndsArePacked) {
  std::mt19937 random(1);
  for (const char* more : {"", "\nerror(0.01) D0 D1 L70"}) {
    const SimulatedDevice device(compile_noisy_model(surface_code_dem({.distance = 7}) + more, "test"));
    ASSERT_EQ(device.edge_ends.packed.empty(), *more != 0);
    const Model& model = device.model;
    const Round length = model.source_length();
    RoundLists edges;
    RoundLists defects;
    std::vector<uint64_t> observables(observable_words(model));
    std::vector<DetectorIndex> next;
    for (Round round = 0; round < length; ++round, edges.end_round()) {
      const RoundKind& kind = model.kind(round, length);
      std::vector<DetectorIndex> here = std::exchange(next, {});
      for (EdgeIndex index = random() % 2; index < kind.edges.size();
           index += 1 + random() % (1 + 10 * round)) {
        const Edge& edge = kind.edges[index];
        edges.items.push_back(index);
        here.push_back(edge.from);
        if (edge.far != Far::kBoundary) (edge.far == Far::kSameRound ? here : next).push_back(edge.to);
        for (size_t i = 0; i < observables.size(); ++i)
          observables[i] ^= model.observables(edge.observables)[i];
      }
      cancel_pairs(here);
      defects.add_round(here);
    }
    const Position first{(Round{1} << 33) - 3, 7, 0};
    const Fingerprint expected = fingerprint_defects(device, first.round, defects, InstructionSet::kPortable);
    for (const InstructionSet set : supported_instruction_sets()) {
      std::vector<uint64_t> flipped(observables.size());
      EXPECT_EQ(fingerprint_edges(device, first, length, edges, flipped, set), expected);
      EXPECT_EQ(flipped, observables);
      EXPECT_EQ(fingerprint_defects(device, first.round, defects, set), expected);
    }
    // From the middle of a shot, through so many more that they are hashed in several stretches.
    RoundLists many;
    std::vector<uint64_t> by_shot;
    Fingerprint sum = 0;
    for (Round skipped = 2; many.items.size() < 10'000; skipped = 0) {
      const RoundsView shot = RoundsView(edges).slice(skipped, length - skipped);
      by_shot.resize(by_shot.size() + observables.size());
      sum ^= fingerprint_edges(device, {2 + many.rounds(), 0, skipped}, length, shot,
                               std::span(by_shot).last(observables.size()), InstructionSet::kPortable);
      many.add_rounds(shot);
    }
    for (const InstructionSet set : supported_instruction_sets()) {
      std::vector<uint64_t> flipped(by_shot.size());
      EXPECT_EQ(fingerprint_edges(device, {2, 0, 2}, length, many, flipped, set), sum);
      EXPECT_EQ(flipped, by_shot);
    }
    const Fingerprint of_three =
        fingerprint_edges(device, first, length, RoundsView(edges).slice(0, 3), observables);
    EXPECT_EQ(of_three ^ fingerprint_carried(device, {first.round + 2, 7, 2}, length, edges[2]),
              fingerprint_defects(device, first.round, RoundsView(defects).slice(0, 3)));
  }
}

TEST(Fingerprint, NoFourOrFewerNearbyDetectorsCancel) {
  const SimulatedDevice device(compile_noisy_model(surface_code_dem({.distance = 7}), "test"));
  std::vector<Fingerprint> singles{0};
  for (Round round = 0; round < 8; ++round) {
    for (DetectorIndex detector = 0; detector < 90; ++detector)
      singles.push_back(fingerprint_defects(device, round, RoundLists{{detector}, {0, 1}}));
  }
  std::vector<Fingerprint> pairs{0};
  for (size_t a = 0; a < singles.size(); ++a) {
    for (size_t b = 0; b < a; ++b) pairs.push_back(singles[a] ^ singles[b]);
  }
  std::ranges::sort(pairs);
  EXPECT_EQ(std::ranges::adjacent_find(pairs), pairs.end());
}

}  // namespace
}  // namespace seamgrid
