#include "model/compile.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "base/error.h"
#include "model/fixtures.testing.h"
#include "model/limits.h"
#include "model/windowing.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Model compile(std::string_view text) { return compile_model(text, "test.dem"); }

TEST(Compile, EdgesAmongErasuresGetTheWholeRangeButStoredStreamsKeepTheirs) {
  const auto weights = [](const Model& model) {
    std::multiset<int> found;
    for (const auto& edge : model.kind(0, 1).edges) found.insert(edge.weight);
    return found;
  };
  const Model among = compile("error(0.5) D0 L0\nerror(0.02) D0 D1\nerror(0.5) D1");
  EXPECT_THAT(weights(among), ElementsAre(2, 2, 100));
  ASSERT_NE(among.former(), nullptr);
  EXPECT_THAT(weights(*among.former()), ElementsAre(2, 2, 32));

  const Model beside = compile("error(0.5) D0 L0\nerror(0.02) D0 D1\nerror(0.02) D1");
  EXPECT_THAT(weights(beside), ElementsAre(2, 32, 32));
  EXPECT_EQ(beside.former(), nullptr);
}

TEST(Compile, HeraldsGetNoRoundsOfTheirOwnButStoredStreamsKeepTheirs) {
  const Model model = compile(
      "repeat 20 {\nerror(0.02) D0\nshift_detectors 1\n}\nerror(0.5) D0 L0\nerror(0.02) D0 D1\nerror(0.5) "
      "D1");
  EXPECT_EQ(model.source_length(), 1);
  ASSERT_NE(model.former(), nullptr);
  EXPECT_EQ(model.former()->id(),
            "85b9eaf7540ed0babebd94f7d18e6cbb70cfa22ff835bcb99e3ebb5ecf8985c9");  // As 843e18f compiles it.
  const Model chosen = with_chosen_windows(model, {.core = 0});
  for (const Model* each : {&model, &chosen}) {
    EXPECT_EQ(each->former()->id(), model.former()->id());
    ASSERT_NE(each->former()->former(), nullptr);  // Without regard to erasures.
    EXPECT_EQ(each->former()->former()->source_length(), 21);
  }
}

template <class T>
std::string_view raw(std::span<const T> items) {
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

/// Whether `a` describes a shot of `b`'s source length just as `b` does.
void expect_same_shot(const Model& a, const Model& b) {
  const Round length = b.source_length();
  ASSERT_TRUE(a.allows_length(length));
  EXPECT_EQ(a.windowing(), b.windowing());
  uint64_t detectors = 0;
  for (Round round = 0; round < length; round++) {
    const RoundKind& left = a.kind(round, length);
    const RoundKind& right = b.kind(round, length);
    ASSERT_EQ(a.first_detector(round, length), detectors);
    ASSERT_TRUE(raw(left.edges) == raw(right.edges) && raw(left.backers) == raw(right.backers) &&
                raw(left.guided_weights) == raw(right.guided_weights) &&
                raw(left.vertex_of) == raw(right.vertex_of) &&
                raw(left.likely_edges) == raw(right.likely_edges))
        << "round " << round;
    detectors += right.detectors;
  }
  EXPECT_EQ(a.first_detector(length, length), detectors);
}

std::vector<int> weights_of(const RoundKind& kind) {
  std::vector<int> weights;
  for (const Edge& edge : kind.edges) weights.push_back(edge.weight);
  return weights;
}

std::string repeated(std::string_view text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

TEST(Compile, ALongLoopIsNeverUnrolled) {
  const Model model = compile(surface_code_dem({.rounds = 1'000'000'000}));
  EXPECT_EQ(model.source_length(), 1'000'000'000);
  EXPECT_EQ(model.first_detector(1'000'000'000, 1'000'000'000), 40'000'000'000);
  EXPECT_EQ(model.folding().period, 1);
  EXPECT_TRUE(model.allows_length(kEndless));
  EXPECT_FALSE(model.allows_length(model.folding().slots() - 1));
}

TEST(Compile, AShortModelServesLongerShotsHoweverTheyAreSpelt) {
  const Model short_model = compile(surface_code_dem({.rounds = 9}));
  for (const Spelling spelling : {Spelling::kLooped, Spelling::kUnrolled}) {
    for (const uint32_t rounds : {9, 10, 31}) {
      expect_same_shot(short_model, compile(surface_code_dem({.rounds = rounds, .spelling = spelling})));
    }
  }
}

TEST(Compile, LoopsGiveWhatTheirUnrolledTextGives) {
  // Each pass has one and a half layers of two detectors, and the noise has a period of three layers.
  const std::string pass =
      "error(0.1) D0 D2\nerror(0.02) D1 D3 ^ D0 L0\nerror(0.05) D2 D4\nerror(0.01) D1\nshift_detectors 3\n";
  const std::string before = "error(0.3) D0 D1\nerror(0.2) D19 D20\n";
  const std::string after = "error(0.04) D0 D1 L1\n";
  for (int passes = 1; passes < 40; passes++) {
    SCOPED_TRACE(passes);
    const Model looped = compile(fmt::format("{}repeat {} {{\n{}}}\n{}", before, passes, pass, after));
    const Model unrolled = compile(fmt::format("{}{}{}", before, repeated(pass, passes), after));
    ASSERT_EQ(looped.source_length(), unrolled.source_length());
    expect_same_shot(looped, unrolled);
  }
}

TEST(Compile, NestedAndSeveralLoopsGiveWhatTheirUnrolledTextGives) {
  const std::string quiet = "error(0.01) D0 D1\nerror(0.01) D0 L0\nshift_detectors 1\n";
  const std::string loud = "error(0.2) D0 D1\nerror(0.1) D0\nshift_detectors 1\n";
  const Model looped =
      compile(fmt::format("repeat 5 {{\n{0}}}\nrepeat 30 {{\nrepeat 2 {{\n{0}}}\n{1}repeat 0 "
                          "{{\n{1}}}\n}}\nrepeat 3 {{\nrepeat 2 {{\n{1}}}\n}}",
                          quiet, loud));
  EXPECT_EQ(looped.folding().period, 3);
  expect_same_shot(looped,
                   compile(repeated(quiet, 5) + repeated(quiet + quiet + loud, 30) + repeated(loud, 6)));
}

TEST(Compile, ALoopThatStaysInPlaceMergesItsPasses) {
  const NoisyModel noisy =
      compile_noisy_model("repeat 1000000000 {\nrepeat 1000 {\nerror(1e-13) D0\n}\n}", "test.dem");
  EXPECT_NEAR(noisy.noise.slots[0].probabilities[0], (1 - std::exp(-0.2)) / 2, 1e-9);
}

TEST(Compile, RoundsComeFromWhicheverCoordinateRises) {
  std::string text;
  for (int time = 0; time <= 3; time++) {
    text += fmt::format("detector({0}, 1) D{1}\ndetector({0}, 0) D{2}\nerror(0.1) D{1}\n", time, 2 * time,
                        2 * time + 1);
  }
  const Model model = compile(text);
  EXPECT_EQ(model.source_length(), 3);
  EXPECT_EQ(model.kind(2, 3).detectors, 4);
  EXPECT_EQ(model.kind(0, 3).points[0].x, 1);
}

TEST(Compile, WithoutCoordinatesRoundsAndPlacesComeFromEdges) {
  const Model model = compile(surface_code_dem({.distance = 9, .rounds = 20, .spelling = Spelling::kBare}));
  EXPECT_EQ(model.source_length(), 20);
  // Its rounds are cut a few detectors off, so that some backers lie a round further away.
  const uint32_t buffer = compile(surface_code_dem({.distance = 9, .rounds = 20})).windowing().buffer;
  EXPECT_THAT(model.windowing().buffer, testing::AnyOf(buffer, buffer + model.backer_reach() - 1));
  std::array<int, 4> quarters{};
  for (const Point& point : model.kind(10, 20).points) quarters[(point.x < 0.5) * 2 + (point.y < 0.5)]++;
  EXPECT_THAT(quarters, testing::Each(testing::Gt(144 / 10)));
}

TEST(Compile, AnEdgeThroughAllOfTimeLeavesOneRound) {
  const Model model = compile("error(0.01) D0 D43\n" + repetition_code_dem(5, 10, 0.01));
  EXPECT_EQ(model.source_length(), 1);
  EXPECT_FALSE(model.allows_length(kEndless));
}

TEST(Compile, ACoordinateThatLabelsPhasesIsNotTime) {
  for (const char* time : {"0, ", ""}) {
    const auto layer = [&](int phase) {
      return fmt::format(
          "detector({0}{1}) D0\ndetector({0}{1}) D1\nerror(0.1) D0 L0\nerror(0.1) D0 D1\nerror(0.1) D1\n"
          "error(0.1) D0 D2\nerror(0.1) D1 D3\nshift_detectors({2}) 2\n",
          time, phase, *time == 0 ? 0 : 1);
    };
    const Model model = compile(fmt::format("{}repeat 1000000 {{\n{}}}\n{}detector({}2) D0\ndetector({}2) D1",
                                            layer(0), layer(1), layer(2), time, time));
    EXPECT_GE(model.source_length(), 1'000'000) << time;
    EXPECT_TRUE(model.allows_length(kEndless)) << time;
  }
}

TEST(Compile, WeightsAreScaledLogLikelihoodRatios) {
  const Model model = compile(
      "error(0.01) D0\nerror(0.1) D0 D1\nerror(0.5) D0 D2\nerror(0.9) D1\nerror(1) D1 D2\nerror(1e-15) D2");
  const RoundKind& kind = model.kinds()[0];
  EXPECT_THAT(weights_of(kind), ElementsAre(32, 16, 2, 16, 0, 0));
  EXPECT_THAT(std::vector(kind.likely_edges.begin(), kind.likely_edges.end()), ElementsAre(3, 4));
  EXPECT_THAT(std::vector(kind.absent_weights.begin(), kind.absent_weights.end()), ElementsAre(0, 228));
}

TEST(Compile, OneRareErrorDoesNotStretchTheScale) {
  const std::string text = surface_code_dem();
  const Model usual = compile(text);
  const Model with_outlier = compile("error(1e-8) D0 D7\n" + text);
  EXPECT_EQ(weights_of(usual.kind(6, 12)), weights_of(with_outlier.kind(6, 12)));
}

TEST(Compile, AHeraldBacksItsEdgeFromAnyDistance) {
  const Model model = compile("error(0.1) D0\nerror(0.1) D0 ^ D29 D30\n" +
                              fmt::format("shift_detectors 1\n{}", repetition_code_dem(5, 10, 0.01)));
  ASSERT_GT(model.backer_reach(), 3);
  const RoundKind& kind = model.kind(model.backer_reach(), model.source_length());
  EXPECT_EQ(model.kinds()[0].part_of(0), Part::kHeralds);
  ASSERT_EQ(kind.backers.size(), 1);
  EXPECT_EQ(kind.backers[0].edge, 0);
  EXPECT_EQ(-kind.backers[0].round_offset, model.backer_reach());
}

TEST(Compile, TheHeadKeepsRoundsForDistantBackers) {
  const std::string pass =
      "error(0.1) D0 D2\nerror(0.1) D1 D3\nerror(0.1) D0 L0\nerror(0.1) D1\nerror(0.05) D0 D2 ^ D11 D13\n"
      "shift_detectors 2\n";
  const Model looped = compile(fmt::format("repeat 1000000000 {{\n{}}}", pass));
  EXPECT_GE(looped.backer_reach(), 5);
  for (int passes = 30; passes < 33; passes++) expect_same_shot(looped, compile(repeated(pass, passes)));
}

TEST(Compile, PartsThatTradePlacesInEachPassDoubleThePeriod) {
  const std::string pass =
      "detector(0, 0) D0\ndetector(1, 0) D1\nerror(0.1) D0 D3\nerror(0.1) D1 D2\nerror(0.05) D0 ^ D1\n"
      "shift_detectors(0, 1) 2\n";
  const std::string last = "detector(0, 0) D0\ndetector(1, 0) D1\n";
  for (const int passes : {40, 41}) {
    const Model looped = compile(fmt::format("repeat {} {{\n{}}}\n{}", passes, pass, last));
    EXPECT_EQ(looped.folding().period, 2);
    expect_same_shot(looped, compile(repeated(pass, passes) + last));
  }
}

TEST(Compile, TheObservablesBasisGoesSecondAndANegligibleLinkJoinsNothing) {
  const std::string text = surface_code_dem();
  const PartTraits apart{.present = bit_of(Part::kFirst) | bit_of(Part::kSecond),
                         .observed = bit_of(Part::kSecond)};
  const Model model = compile(text);
  EXPECT_EQ(model.parts(), apart);
  const RoundKind& kind = model.kind(5, model.source_length());
  const auto middle_of = [&](size_t part) {
    return model.first_detector(5, model.source_length()) +
           kind.detector_of[(kind.part_starts[part] + kind.part_starts[part + 1]) / 2];
  };
  const std::string ends = fmt::format("D{} D{} L0\n", middle_of(1), middle_of(2));
  EXPECT_EQ(compile("error(1e-20) " + ends + text).parts(), apart);
  // A link that counts leaves one part, which then guides itself.
  EXPECT_EQ(compile("error(1e-7) " + ends + text).parts().tangled, bit_of(Part::kSecond));
}

TEST(Compile, NoiseKeepsPiecesTogether) {
  const NoisyModel noisy = compile_noisy_model("error(0.25) D0 D1 L0 ^ D1 D2 L1\nerror(0.75) L1", "test.dem");
  const RoundNoise& noise = noisy.noise.slots.at(0);
  EXPECT_THAT(noise.probabilities, ElementsAre(0.75, 0.25));
  EXPECT_THAT(noise.first_target, ElementsAre(0, 0, 2));
  EXPECT_THAT(noise.targets, ElementsAre(0, 2));
  EXPECT_EQ(noisy.model.observables(noise.observables[1])[0], 3);
  EXPECT_EQ(noisy.model.observables(noisy.model.constant_observables())[0], 2);
}

TEST(Compile, NoiseThatDriftsTooLittleToChangeAWeightIsNotFolded) {
  std::string text;
  for (int round = 0; round < 10; round++)
    text += fmt::format("error({}) D{} D{}\n", 0.1 + round * 1e-5, round, round + 1);
  EXPECT_EQ(compile(text).folding().period, 1);
  EXPECT_EQ(compile_noisy_model(text, "test.dem").model.folding().period, 0);
  EXPECT_EQ(compile_noisy_model(surface_code_dem(), "test.dem").model.id(), compile(surface_code_dem()).id());
}

TEST(Compile, UndetectableErrorsInALoopFixTheLength) {
  const auto with_passes = [](int passes) {
    return compile(fmt::format(
        "repeat {} {{\nerror(1) L0\nerror(0.1) D0 D1\nerror(0.1) D0\nshift_detectors 1\n}}", passes));
  };
  EXPECT_EQ(with_passes(100).constant_observables(), 0);
  EXPECT_NE(with_passes(101).constant_observables(), 0);
  EXPECT_FALSE(with_passes(100).allows_length(101));
}

TEST(Compile, SpellingDoesNotMatter) {
  EXPECT_EQ(
      compile("\xEF\xBB\xBF\tERROR[a # ^ b]( +1e-1 )\td0 l0 # D1\rRepeat 1{ Error(.25) D0 ^ d1\r\n}").id(),
      compile("error(0.1) D0 L0\nerror(0.25) D0 ^ D1\n").id());
}

TEST(Compile, NamedDetectorsExistEvenWithoutEdges) {
  for (const char* text :
       {"error(0) D4", "error(0.1) D4 D4", "error(0.1) D3 D4 ^ D4 D3", "shift_detectors 4\ndetector D0"}) {
    const Model model = compile(text);
    EXPECT_EQ(model.first_detector(model.source_length(), model.source_length()), 5) << text;
  }
}

TEST(Compile, BadTextIsRefusedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\r\nerror(nan) D0", "line 2: expected a finite number"},
      {"error(0,1) D0", "one probability"},
      {"error(-0.1) D0", "outside 0 to 1"},
      {"error(0.1) D0D1", "whole number"},
      {"error(0.1) D-1", "whole number"},
      {"error(0.1) D0 ^", "both sides"},
      {"error(0.1) X0", "'X0'"},
      {"error[tag(0.1) D0\n]", "line 1: a tag's [ is never closed"},
      {"}", "closes no repeat"},
      {"detector(1) L0", "expected a detector"},
      {"error(0.1) L4096", "limit of 4096 observables"},
      {"error(0.1) D99999999999", "limit"},
      {"error(0.1) D0" + repeated(" ^ D1", kMaxErrorPieces), "pieces, the limit"},
      {repeated("repeat 2 {\n", 100'000), "line 33: repeat blocks nest"},
      {repeated("repeat 1000000000 {\nerror(0.1) D0\nshift_detectors 1\n}\n", 2),
       "line 5: this loop can't be folded"},
      {"repeat 18446744073709551615 {\nerror(0.1) D0\nshift_detectors 1\n}", "rounds, the limit"},
      {"shift_detectors 18446744073709551615\nshift_detectors 2\ndetector D0", "the limit"},
  };
  for (const auto& [text, cause] : cases) {
    EXPECT_THAT([&text = text] { compile(text); },
                ThrowsMessage<Error>(AllOf(HasSubstr("test.dem: "), HasSubstr(cause))));
  }
}

}  // namespace
}  // namespace seamgrid
