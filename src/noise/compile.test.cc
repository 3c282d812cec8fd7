#include "noise/compile.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <random>
#include <set>

#include "base/error.h"
#include "noise/sampler.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint32_t kObservable = UINT32_MAX;

/// Random groups of cases in nested loops: as exact noise, as a model's text, and unrolled.
class RandomNoise {
 public:
  struct Case {
    double chance;
    std::set<uint32_t> flips;  ///< Detectors, and kObservable.
  };
  using Group = std::vector<Case>;

  explicit RandomNoise(uint64_t seed) : random_(seed) {
    uint32_t shift = 0;
    groups = block(0, shift);
    dem += "logical_observable L0\n";
  }

  /// The exact chance that an odd number of `set` are flipped.
  double odd_chance(const std::set<uint32_t>& set) const {
    double bias = 1;
    for (const Group& group : groups) {
      double chance = 0;
      for (const Case& each : group) {
        chance +=
            each.chance * (std::ranges::count_if(set, [&](auto x) { return each.flips.contains(x); }) % 2);
      }
      bias *= 1 - 2 * chance;
    }
    return (1 - bias) / 2;
  }

  std::string text;
  std::string dem;
  std::vector<Group> groups;

 private:
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }

  void write(const std::string& line) {
    text += line;
    dem += line;
  }

  static void append_shifted(const std::vector<Group>& from, uint32_t shift, std::vector<Group>& to) {
    for (Group group : from) {
      for (Case& each : group) {
        for (const uint32_t x : std::exchange(each.flips, {}))
          each.flips.insert(x == kObservable ? x : x + shift);
      }
      to.push_back(group);
    }
  }

  std::vector<Group> block(int depth, uint32_t& shift) {
    std::vector<Group> unrolled;
    for (uint64_t steps = 2 + random_() % 5; steps != 0; --steps) {
      if (const uint64_t kind = random_() % 5; kind == 0 && depth < 2) {
        const uint32_t passes = depth == 0 ? one_of({2, 9, 30}) : one_of({1, 2, 3});
        write(fmt::format("repeat {} {{\n", passes));
        uint32_t step = 0;
        const std::vector<Group> body = block(depth + 1, step);
        write("}\n");
        for (uint32_t pass = 0; pass < passes; ++pass, shift += step) append_shifted(body, shift, unrolled);
      } else if (kind <= 1) {
        const uint32_t step = 1 + random_() % 3;
        write(fmt::format("shift_detectors {}\n", step));
        shift += step;
      } else {
        append_shifted({group()}, shift, unrolled);
      }
    }
    return unrolled;
  }

  /// The model joins each detector to the next alone, so a case's detectors can be many rounds apart.
  Group group() {
    Group cases(one_of({1, 1, 2, 5}));
    const double total = one_of({0.002, 0.05, 0.05, 0.3, 0.999});
    for (Case& each : cases) {
      each.chance = total / static_cast<double>(cases.size()) / one_of({1, 1, 4});
      for (int count = one_of({0, 1, 2, 2, 3, 6}); count != 0; --count)
        each.flips.insert(random_() % one_of({3, 3, 25}));
      if (each.flips.empty() || random_() % 4 == 0) each.flips.insert(kObservable);
      text += fmt::format("error{}({})", &each == cases.data() ? "" : "[else]", each.chance);
      for (const uint32_t x : each.flips) {
        text += x == kObservable ? " L0" : fmt::format(" D{}", x);
        if (x != kObservable) dem += fmt::format("error(0.01) D{} D{}\n", x, x + 1);
      }
      text += "\n";
    }
    return cases;
  }

  std::mt19937_64 random_;
};

/// By detector, and for kObservable: whether each shot flips it. The batches have random sizes.
std::map<uint32_t, std::vector<bool>> draw_shots(const SimulatedDevice& device, uint32_t shots) {
  const Round length = device.model.source_length();
  EXPECT_NO_THROW(SimulatedDevice::checked(device.stored_form(), {length}));
  const Extent all{{}, static_cast<uint32_t>(shots * length), length};
  std::map<uint32_t, std::vector<bool>> flips;
  const auto flip = [&](uint32_t x, uint64_t shot) {
    flips.try_emplace(x, shots).first->second[shot].flip();
  };
  std::mt19937 random(1);
  NoiseSampler sampler;
  Sample sample;
  const NoiseKey key("key");
  for (uint32_t offset = 0; offset < all.rounds; offset += sample.defects.rounds()) {
    const uint32_t rounds = std::min<uint32_t>(1 + random() % 100, all.rounds - offset);
    sampler.generate(device, key, {all.at(offset), rounds, length}, sample);
    for (uint32_t round = 0; round < rounds; ++round) {
      const Position at = all.at(offset + round);
      for (const DetectorIndex defect : sample.defects[round])
        flip(device.model.first_detector(at.round_in_shot, length) + defect, at.shot);
      if (sample.observables[round] != 0) flip(kObservable, at.shot);
    }
  }
  return flips;
}

TEST(CompileNoise, RandomLoopsOfGroupsAreDrawnWithTheirExactParities) {
  constexpr uint32_t kShots = 2000;
  int folded = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const RandomNoise noise(seed);
    const Model model = compile_model(noise.dem, "test");
    const SimulatedDevice device(model, compile_noise(noise.text, model));
    folded += device.folding.slots() < model.source_length();
    auto flips = draw_shots(device, kShots);
    std::mt19937 random(seed);
    for (int tried = 0; tried < 40 && !noise.groups.empty(); ++tried) {
      std::set<uint32_t> set;
      for (const auto& each : noise.groups[random() % noise.groups.size()])
        std::ranges::sample(each.flips, std::inserter(set, set.end()), random() % 3, random);
      std::vector<bool> is_odd(kShots);
      for (const uint32_t x : set) {
        for (size_t shot = 0; shot < flips[x].size(); ++shot) is_odd[shot] = is_odd[shot] != flips[x][shot];
      }
      const double chance = noise.odd_chance(set);
      const double deviation = std::sqrt(std::max(kShots * chance * (1 - chance), 0.0));
      ASSERT_NEAR(std::ranges::count(is_odd, true), kShots * chance, 5 * deviation + 2) << noise.text;
    }
  }
  EXPECT_GE(folded, 5);
}

TEST(CompileNoise, EveryInstructionSetDrawsTheSameCases) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const RandomNoise noise(seed);
    const Model model = compile_model(noise.dem, "test");
    std::string text;  // So that a round has many events, and groups often have several.
    for (int copy = 0; copy < 40; ++copy) text += "error(0.2) D0\nerror[else](0.25) D0 L0\n";
    const SimulatedDevice device(model, compile_noise(text + noise.text, model));
    const Extent extent{{}, 3000, model.source_length()};
    Sample expected;
    NoiseSampler(InstructionSet::kPortable).generate(device, NoiseKey("key"), extent, expected);
    for (const InstructionSet set : supported_instruction_sets()) {
      Sample sample;
      NoiseSampler(set).generate(device, NoiseKey("key"), extent, sample);
      ASSERT_TRUE(sample.defects == expected.defects && sample.observables == expected.observables) << seed;
    }
  }
}

const char* const kLongDem =
    "repeat 1000000000 {\nerror(0.1) D0 D2\nerror(0.1) D0 D1\nerror(0.1) D1 L0\nshift_detectors 2\n}";

TEST(CompileNoise, ALongLoopStaysFoldedEvenIfAGroupInItFlipsNoDetector) {
  const Model model = compile_model(std::string(kLongDem) + "\nlogical_observable L1", "test");
  const CircuitNoise noise = compile_noise(
      "repeat 500000000 {\nerror(0.1) D0 D2\nerror[else](0.2) D3\nerror(0.1) L0\nerror[else](0.1) L1\n"
      "shift_detectors 4\n}",
      model);
  EXPECT_EQ(noise.folding.period, 2);
  EXPECT_LT(noise.slots.size(), 12);
}

TEST(CompileNoise, RefusesQuicklyWhatItWouldHaveToUnroll) {
  const std::string group = "error(0.1) D0\nerror[else](0.2) D1\n";
  const Model model = compile_model(kLongDem, "test");
  const std::string half = "repeat 500000000 {\n" + group + "shift_detectors 2\n}\n";
  for (const std::string& text : {half + half, "repeat 1000000000000 {\n" + group + "}"}) {
    EXPECT_THAT([&] { compile_noise(text, model); },
                ThrowsMessage<Error>(HasSubstr("can't be drawn exactly")));
  }
}

TEST(NoiseId, CoversErrorsWithoutDetectorsAndWhichCasesAreExclusive) {
  const std::string dem = "error(0.1) D0 L0\nerror(0.1) D0 D1\n";
  const auto id_of_model = [](const std::string& text) {
    return SimulatedDevice(compile_noisy_model(text, "test")).noise_id;
  };
  EXPECT_EQ(id_of_model(dem), id_of_model("error(0.1) D1 D0\nerror(0.1) L0 D0"));
  EXPECT_NE(id_of_model(dem + "error(0.01) L0"), id_of_model(dem + "error(0.02) L0"));
  const Model model = compile_model(dem, "test");
  EXPECT_NE(noise_id(compile_noise(dem, model)),
            noise_id(compile_noise("error(0.1) D0 L0\nerror[else](0.1) D0 D1", model)));
}

}  // namespace
}  // namespace seamgrid
