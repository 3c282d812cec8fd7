#include "sim/drawn_noise.testing.h"

#include "base/error.h"
#include "base/hash.h"
#include "decode/reference.h"
#include "decode/syndrome_check.h"

namespace seamgrid::simulator {
namespace {

// The reference itself decodes a stream's first rounds, and a share of its later segments.
constexpr Round kRoundsByReference = 8192;
constexpr uint64_t kByReferenceOneIn = 32;

}  // namespace

Sample DrawnNoise::draw(Round first, Round rounds) const {
  thread_local NoiseSampler sampler;
  Sample sample;
  sampler.generate(*plan_.device, plan_.key, {plan_.position_of(first), uint32_t(rounds), shot_length()},
                   sample);
  return sample;
}

Segment DrawnNoise::segment_from(Round round) const {
  const Round in_shot = plan_.position_of(round).round_in_shot;
  return cut_short(seamgrid::segment_at(plan_.device->model.windowing(), shot_length(), in_shot),
                   rounds_ - round + in_shot);
}

const DrawnNoise::Decoded& DrawnNoise::segment_at(Round round) {
  const auto [found, is_new] = decoded_.try_emplace(round);
  Decoded& decoded = found->second;
  if (!is_new) return decoded;
  const Model& model = plan_.device->model;
  const Position at = plan_.position_of(round);
  const Segment segment = segment_from(round);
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

const RoundLists& DrawnNoise::edges_at(Round round) {
  const Model& model = plan_.device->model;
  const Segment segment = segment_from(round);
  if (round < kRoundsByReference || checksum({}, round) % kByReferenceOneIn == 0 ||
      (segment.begin != 0 && !carried_into_.contains(round))) {
    latest_.rounds = segment_at(round).edges;
  } else {
    thread_local SegmentSteps steps;
    if (!kernel_model_) kernel_model_.emplace(model);
    const Sample sample =
        draw(round - (segment.begin - segment.window.begin), segment.window.end - segment.window.begin);
    const SegmentInput input{segment, sample.defects};
    latest_ = {.carried = segment.begin == 0 ? std::vector<EdgeIndex>() : carried_into_.at(round)};
    steps.decode(*kernel_model_, plan_.entry.rule, {&input, 1}, latest_,
                 [](size_t /*segment*/, bool is_corrected) { SG_CHECK(is_corrected); });
  }
  const RoundLists& edges = latest_.rounds;
  if (segment.end != shot_length()) {
    carried_into_[round + edges.rounds()] =
        carried_edges(model.kind(segment.end - 1, shot_length()), edges[edges.rounds() - 1]);
  }
  return edges;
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
