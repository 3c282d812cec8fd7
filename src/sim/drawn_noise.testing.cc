#include "sim/drawn_noise.testing.h"

#include "base/error.h"
#include "decode/reference.h"
#include "decode/syndrome_check.h"

namespace seamgrid::simulator {

Sample DrawnNoise::draw(Round first, Round rounds) const {
  thread_local NoiseSampler sampler;
  Sample sample;
  sampler.generate(*plan_.device, plan_.key, {plan_.position_of(first), uint32_t(rounds), shot_length()},
                   sample);
  return sample;
}

const DrawnNoise::Decoded& DrawnNoise::segment_at(Round round) {
  const auto [found, is_new] = decoded_.try_emplace(round);
  Decoded& decoded = found->second;
  if (!is_new) return decoded;
  const Model& model = plan_.device->model;
  const Position at = plan_.position_of(round);
  const Segment segment = cut_short(seamgrid::segment_at(model.windowing(), shot_length(), at.round_in_shot),
                                    rounds_ - round + at.round_in_shot);
  const Round before = round - first_needed_round(model.windowing(), at);
  const Sample sample = draw(round - before, before + segment.window.end - segment.begin);
  decoded.edges = reference_segment(model, plan_.entry.rule, shot_length(), segment.begin,
                                    segment.begin - before, sample.defects)
                      .value();
  SG_CHECK(observable_words(model) == 1);
  for (Round i = 0; i < decoded.edges.rounds(); i++) decoded.mistakes ^= sample.observables[before + i];
  flip_observables(model, shot_length(), segment.begin, decoded.edges, {&decoded.mistakes, 1});
  return decoded;
}

Tally DrawnNoise::tally_before(Round round) {
  const uint64_t shots = round / shot_length();
  while (errors_.size() <= shots) {
    uint64_t mistakes = 0;
    for (Round at = (errors_.size() - 1) * shot_length(); at < errors_.size() * shot_length();) {
      const Decoded& decoded = segment_at(at);
      mistakes ^= decoded.mistakes;
      at += decoded.edges.rounds();
    }
    errors_.push_back(errors_.back() + (mistakes != 0 ? 1 : 0));
  }
  return {shots, errors_[shots]};
}

}  // namespace seamgrid::simulator
