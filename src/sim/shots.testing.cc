#include "sim/shots.testing.h"

#include "decode/reference.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"
#include "rounds/sample.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr size_t kMalformedShot = 7;
constexpr Round kMalformedRound = 3;
constexpr uint32_t kNoSuchDetector = 1000;

NoisyModel surface_code(double noise, const Windowing& windowing) {
  NoisyModel noisy = compile_noisy_model(surface_code_dem({.distance = 3, .p_bulk = noise}), "surface");
  noisy.model = noisy.model.with_windowing(windowing);
  return noisy;
}

}  // namespace

Shots& Shots::of_model(size_t number) {
  // Shots of several windows, of less than one, and of many.
  static std::array<Shots, kModels> all{Shots(surface_code(0.005, {.core = 12, .buffer = 2}), 40),
                                        Shots(surface_code(0.01, {.core = 24, .buffer = 3}), 13),
                                        Shots(surface_code(0.003, {.core = 10, .buffer = 3}), 157)};
  return all.at(number);
}

Shots::Shots(const NoisyModel& noisy, Round length)
    : device_(std::make_shared<SimulatedDevice>(noisy)),
      model_(noisy.model),
      length_(length),
      codes_(kCount) {
  std::mt19937_64 random(length);
  for (size_t shot = 0; shot < kCount; shot++) {
    defects_.push_back(sample_shot(noisy, length, random).defects);
    for (Round round = 0; round < length; round++)
      encode_rounds(defects(shot).slice(round, 1), codes_[shot].emplace_back());
  }
  if (!must_fail(kMalformedShot, segment_at(model_.windowing(), length, 0))) return;
  RoundLists malformed;
  malformed.add_round(std::array{kNoSuchDetector});
  encode_rounds(malformed, codes_[kMalformedShot][kMalformedRound] = {});
}

bool Shots::must_fail(size_t shot, const Segment& segment) const {
  return length_ < model_.windowing().core && shot == kMalformedShot && segment.window.end > kMalformedRound;
}

const RoundLists& Shots::reference(size_t shot, Rule rule, const Segment& segment) {
  const auto [found, is_new] = references_.try_emplace({shot, rule, segment.begin, segment.window.end});
  if (is_new) {
    found->second =
        reference_segment(model_, rule, length_, segment.begin, 0, defects(shot).slice(0, segment.window.end))
            .value();
  }
  return found->second;
}

}  // namespace seamgrid::simulator
