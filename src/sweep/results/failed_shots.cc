#include "sweep/results/failed_shots.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "rounds/samples/writer.h"

namespace seamgrid {
namespace {

SampleShape shape_of(const StreamPlan& plan) {
  const Model& model = plan.device->model;
  return {model.first_detector(plan.shot_length, plan.shot_length), model.observable_count()};
}

Bytes packed_shot(const StreamPlan& plan, const Position& shot) {
  const Model& model = plan.device->model;
  const Round length = plan.shot_length;
  const SampleShape shape = shape_of(plan);
  const size_t words = observable_words(model);
  Bytes bits(shape.bytes());
  const auto toggle = [&](uint64_t bit) { bits[bit / 8] ^= 1U << (bit % 8); };
  Generator generator;
  Sample sample;
  for (Round first = 0; first < length; first += sample.defects.rounds()) {
    const auto rounds = static_cast<uint32_t>(std::min<Round>(length - first, kMaxBatchRounds));
    generator.generate(*plan.device, plan.key, {{shot.round + first, shot.shot, first}, rounds, length},
                       sample);
    for (size_t round = 0; round < rounds; ++round) {
      const uint64_t first_detector = model.first_detector(first + round, length);
      for (const DetectorIndex defect : sample.defects[round]) toggle(first_detector + defect);
      for (uint32_t i = 0; i < shape.observables; ++i) {
        if ((sample.observables[round * words + i / 64] >> (i % 64) & 1) != 0) toggle(shape.detectors + i);
      }
    }
  }
  return bits;
}

}  // namespace

SampleFormat FailureSaving::sample_format() const {
  const SampleFormat parsed = parse_sample_format(format);
  if (parsed == SampleFormat::kPtb64)
    throw Error("failed shots don't come in groups of 64; use b8, not ptb64");
  return parsed;
}

void save_failed_shots(const std::vector<NamedPlan>& plans, const RunOutcome& outcome,
                       const FailureSaving& saving, const Path& directory, uint32_t run) {
  std::map<std::string, std::vector<std::pair<const StreamPlan*, Position>>> by_point;
  for (size_t i = 0; i < plans.size(); ++i) {
    for (const Position& shot : outcome.streams[i].failed_shots) {
      auto& shots = by_point[plans[i].strong_id];
      if (shots.size() < saving.per_point) shots.emplace_back(&plans[i].plan, shot);
    }
  }
  for (const auto& [strong_id, shots] : by_point) {
    std::filesystem::create_directories(directory);
    SampleWriter writer(directory / fmt::format("{:.16}-run{}.{}", strong_id, run, saving.format),
                        saving.sample_format(), shape_of(*shots[0].first));
    for (const auto& [plan, shot] : shots) writer.write(packed_shot(*plan, shot));
    writer.finish();
  }
}

}  // namespace seamgrid
