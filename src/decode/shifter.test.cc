#include <gtest/gtest.h>

#include "decode/reference.h"
#include "decode/shot_decoder.h"
#include "model/fixtures.testing.h"
#include "model/revised.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"
#include "rounds/steering.h"

namespace seamgrid {
namespace {

using Random = std::mt19937_64;

/// Shifts a third of all edges, and of all offers if the model has that, by up to `most` each way.
RoundLists with_shifts(const Model& model, RoundsView defects, int most, Random& random) {
  const auto draw = [&] { return static_cast<int>(random() % (2 * most + 1)) - most; };
  RoundLists rounds;
  for (size_t r = 0; r < defects.rounds(); r++, rounds.end_round()) {
    rounds.items.insert(rounds.items.end(), defects[r].begin(), defects[r].end());
    for (EdgeIndex e = 0; e < model.kind(r, defects.rounds()).edges.size(); e++) {
      if (random() % 3 == 0) rounds.items.push_back(shift_item(e, {draw(), draw()}));
    }
    const RoundKind& kind = model.kind(r, defects.rounds());
    for (size_t backer = 0; shifts_offers(model) && backer < kind.backers.size(); backer++) {
      if (random() % 3 == 0)
        rounds.items.push_back(offer_item(kind, backer, std::clamp(draw(), kLeastShift, kGreatestShift)));
    }
  }
  Bytes code;
  encode_rounds(rounds, code);
  RoundLists decoded;
  decode_rounds(code, 0, rounds.rounds(), decoded);
  EXPECT_EQ(decoded, rounds);
  return rounds;
}

/// Eighteen detectors that are all joined, so that the half-passes match.
std::string clique_dem() {
  std::string dem = "error(0.1) D0\n";
  for (int u = 0; u < 18; u++) {
    for (int v = 0; v < u; v++) dem += "error(0.05) D" + std::to_string(u) + " D" + std::to_string(v) + "\n";
  }
  return dem;
}

std::string dem_of(uint64_t seed) {
  return seed % 4 == 0
             ? surface_code_dem({.rounds = 20, .p_bulk = 0.01, .spelling = static_cast<Spelling>(seed % 3)})
         : seed % 8 == 1 ? toric_code_dem(5, 8, 0.02)
         : seed % 8 == 5 ? clique_dem()
                         : random_graph_dem(seed);
}

void expect_references_edges(std::optional<ShiftEffects> effects) {
  int changed = 0;
  for (uint64_t seed = 0; seed < 40; seed++) {
    Random random(seed);
    const NoisyModel noisy = compile_noisy_model(dem_of(seed), "test");
    // A steered model has the rules from before kErasureVersion.
    const Model hard =
        with_short_windows(noisy.model.version() == kErasureVersion ? *noisy.model.former() : noisy.model);
    const Model steered = hard.steered(Steering::kWeights);
    const Model model = effects ? revised(steered, *effects) : steered;
    const Round length = model.source_length();
    const RoundLists defects = sample_shot(noisy, length, random).defects;
    const RoundLists unmoved = with_shifts(model, defects, 0, random);
    const RoundLists moved = with_shifts(model, defects, seed % 3 == 0 ? 70 : 20, random);
    for (const Rule rule : {Rule::kPlain, Rule::kCorrelated, Rule::kAccurate}) {
      const std::array expected{reference_shot(hard, rule, length, defects),
                                reference_shot(model, rule, length, moved)};
      changed += expected[0] != expected[1] ? 1 : 0;
      for (const InstructionSet instructions : supported_instruction_sets()) {
        const KernelModel tables(model, instructions);
        ShotDecoder decoder(tables, rule);
        const auto decode = [&](const RoundLists& rounds) {
          RoundLists edges;
          return decoder.decode(length, rounds, edges) ? std::optional(edges) : std::nullopt;
        };
        ASSERT_TRUE(decode(unmoved) == expected[0]) << seed;
        ASSERT_TRUE(decode(moved) == expected[1]) << seed;
        ASSERT_TRUE(decode(defects) == expected[0]) << seed;
      }
    }
  }
  EXPECT_GT(changed, 60);
}

TEST(Shifts, GiveTheReferencesEdgesAndChangeNoneIfTheyAreZero) { expect_references_edges(std::nullopt); }

TEST(Shifts, OfOffersDoToo) { expect_references_edges(ShiftEffects{.on_offers = true}); }

TEST(Shifts, InWidenedWindowsDoToo) { expect_references_edges(ShiftEffects{true, true}); }

TEST(Shifts, WidenOnlyTheWindowsThatHaveSome) {
  constexpr Round kLength = 1000;
  Random random(1);
  const NoisyModel noisy = compile_noisy_model(repetition_code_dem(5, kLength, 0.1), "test");
  const Model hard = noisy.model.with_windowing({7, 1});
  const Model model(revised(hard.steered(Steering::kWeights), {.on_windows = true}).bytes());
  ASSERT_EQ(model.windowing(), (Windowing{112, 257}));
  const RoundLists defects = sample_shot(noisy, kLength, random).defects;
  RoundLists rounds;
  rounds.add_rounds(RoundsView(with_shifts(model, defects, 20, random)).slice(0, 50));
  rounds.add_rounds(RoundsView(defects).slice(50, kLength - 50));
  const KernelModel tables(model);
  for (const Round given : {kLength, Round{901}}) {
    RoundLists edges;
    ASSERT_TRUE(ShotDecoder(tables, kDefaultRule).decode(kLength, RoundsView(rounds).slice(0, given), edges));
    EXPECT_TRUE(edges == reference_shot(model, kDefaultRule, kLength, RoundsView(rounds).slice(0, given)));
    const RoundLists narrow =
        reference_shot(hard, kDefaultRule, kLength, RoundsView(defects).slice(0, given)).value();
    for (Round round = 337; round < given; round++)
      ASSERT_TRUE(std::ranges::equal(edges[round], narrow[round])) << round;
    for (const Round begin : {224, 336, 448}) {
      RoundLists own;
      own.add_rounds(RoundsView(edges).slice(begin, 112));
      EXPECT_TRUE(own == reference_segment(model, kDefaultRule, kLength, begin, 0, rounds)) << begin;
    }
  }
}

TEST(Shifts, MakeALongLeakAFreePathOnlyInARevisedModel) {
  constexpr Round kLength = 200;
  const Model stored = compile_model(repetition_code_dem(5, kLength, 0.01), "test")
                           .with_windowing({})
                           .steered(Steering::kWeights);
  RoundLists rounds;
  for (Round round = 0; round < kLength; round++, rounds.end_round()) {
    if (round == 10 || round == 190) rounds.items.push_back(1);
    for (EdgeIndex e = 0; const Edge& edge : stored.kind(round, kLength).edges) {
      if (edge.far == Far::kNextRound && edge.from == 1 && edge.to == 1)
        rounds.items.push_back(shift_item(e, {kLeastShift, kLeastShift}));
      e++;
    }
  }
  for (const auto& [model, size] : {std::pair{stored, 4U}, {revised(stored), 180U}}) {
    const KernelModel tables(model);
    RoundLists edges;
    ASSERT_TRUE(ShotDecoder(tables, kDefaultRule).decode(kLength, rounds, edges));
    EXPECT_EQ(edges.items.size(), size);
    EXPECT_TRUE(edges == reference_shot(model, kDefaultRule, kLength, rounds));
  }
}

TEST(Shifts, OfOffersNeedARevisedModelAndOneOfItsBackers) {
  const Model steered = compile_model("error(0.1) D0 D1 ^ D2 D3", "test").steered(Steering::kWeights);
  const auto takes = [](const Model& model, uint32_t backer) {
    RoundLists rounds;
    rounds.add_round(std::array{static_cast<uint32_t>(offer_item(model.kinds()[0], backer, 0))});
    SteeredRounds read;
    return SteeringCode(model).read(rounds, 0, model.source_length(), read);
  };
  EXPECT_FALSE(takes(steered, 0));
  EXPECT_TRUE(takes(revised(steered, {.on_offers = true}), 0));
  EXPECT_FALSE(takes(revised(steered, {.on_offers = true}), steered.kinds()[0].backers.size()));
}

TEST(Shifts, OfAnEdgeThatTheRoundLacksFailTheShot) {
  const KernelModel model(compile_model("error(0.1) D0 D1", "test").steered(Steering::kWeights));
  RoundLists rounds;
  RoundLists edges;
  for (const uint32_t item : {shift_item(0, {}), shift_item(1, {}), kFirstShiftItem - 1, UINT32_MAX}) {
    rounds.clear();
    rounds.add_round({&item, 1});
    EXPECT_EQ(ShotDecoder(model, kDefaultRule).decode(1, rounds, edges), item == shift_item(0, {}));
    EXPECT_EQ(reference_shot(model.model(), kDefaultRule, 1, rounds).has_value(), item == shift_item(0, {}));
  }
}

}  // namespace
}  // namespace seamgrid
