#include "sweep/failed_shot.h"

#include "base/error.h"
#include "noise/frequent_words.h"
#include "sweep/splitting/mechanisms.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

/// What a fault or an edge flips, by the shot's own numbers.
struct Effect {
  std::set<uint64_t> detectors;
  std::set<uint64_t> observables;

  static void toggle(std::set<uint64_t>& set, uint64_t number) {
    if (set.erase(number) == 0) set.insert(number);
  }
  Effect& operator^=(const Effect& other) {
    for (const uint64_t detector : other.detectors) toggle(detectors, detector);
    for (const uint64_t observable : other.observables) toggle(observables, observable);
    return *this;
  }
};

void to_json(Json& json, const Effect& effect) {
  json = {{"detectors", effect.detectors}, {"observables", effect.observables}};
}

Effect effect_of(uint64_t first, std::span<const uint32_t> targets, std::span<const uint64_t> observables) {
  Effect effect;
  for (const uint32_t target : targets) Effect::toggle(effect.detectors, first + target);
  for (uint64_t i = 0; i < 64 * observables.size(); ++i) {
    if ((observables[i / 64] >> i % 64 & 1) != 0) effect.observables.insert(i);
  }
  return effect;
}

/// `NoiseSampler` keeps only their sum, so this makes its choices again, one at a time.
std::vector<Effect> faults_of(const ShotSource& source, uint64_t shot) {
  const SimulatedDevice& device = *source.device;
  const std::vector<splitting::Mechanisms> by_table(device.noise.begin(), device.noise.end());
  std::vector<Effect> faults;
  for (Round round = 0; round < source.shot_length; ++round) {
    const NoiseTable& table = device.noise_of(round, source.shot_length);
    const splitting::Mechanisms& mechanisms = by_table[&table - device.noise.data()];
    const auto* const classes = array_in<NoiseTable::Class>(table.classes);
    const uint64_t first = device.model.first_detector(round, source.shot_length);
    const RoundRandom random(source.key, source.start_of(shot).round + round);
    std::set<uint32_t> groups;
    for (uint32_t event = 0; event < table.event_count.draw(random.word(0)); ++event) {
      const uint64_t word = random.word(1 + event);
      const uint32_t chosen = table.event_class.draw(word);
      uint32_t number = NoiseTable::member_of(word, classes[chosen].count);
      for (const NoiseTable::Class& earlier : std::span(classes, chosen)) number += earlier.count;
      const auto& fault = mechanisms.all[number];
      if (fault.group == 0 || groups.insert(fault.group).second)
        faults.push_back(
            effect_of(first, mechanisms.targets_of(fault), device.observables(fault.observable_sets[0])));
    }
    for (uint32_t group = 0, error = 0; group < table.frequent_ends.size();
         error = table.frequent_ends[group++]) {
      const uint32_t end = table.frequent_ends[group];
      while (error < end && table.frequent_thresholds[error] < random.word(kFirstFrequentWord + group))
        ++error;
      if (error < end)
        faults.push_back(effect_of(first, targets_of(table.listed, error),
                                   device.observables(table.listed.observables[error])));
    }
  }
  return faults;
}

std::vector<Effect> correction_of(const ShotSource& source, RoundsView defects) {
  const Model& model = source.device->model;
  const KernelModel tables(model);
  RoundLists edges;
  if (!ShotDecoder(tables, source.rule).decode(source.shot_length, defects, edges))
    throw Error("the shot has no correction");
  std::vector<Effect> correction;
  for (Round round = 0; round < source.shot_length; ++round) {
    const RoundKind& kind = model.kind(round, source.shot_length);
    for (const EdgeIndex index : edges[round]) {
      const Edge& edge = kind.edges[index];
      std::vector ends{edge.from};
      if (edge.far != Far::kBoundary)
        ends.push_back(edge.to + (edge.far == Far::kNextRound ? kind.detectors : 0));
      correction.push_back(effect_of(model.first_detector(round, source.shot_length), ends,
                                     model.observables(edge.observables)));
    }
  }
  return correction;
}

Json places_of(const std::set<uint64_t>& detectors, const Model& model, Round length) {
  Json places = Json::array();
  for (Round round = 0; const uint64_t detector : detectors) {
    while (model.first_detector(round + 1, length) <= detector) ++round;
    const auto [x, y] = model.kind(round, length).points[detector - model.first_detector(round, length)];
    places.push_back({{"detector", detector}, {"x", x}, {"y", y}, {"round", round}});
  }
  return places;
}

}  // namespace

Json describe_shot(const ShotSource& source, uint64_t shot) {
  const Model& model = source.device->model;
  const Round length = source.shot_length;
  Sample sample;
  NoiseSampler().generate(*source.device, source.key,
                          {source.start_of(shot), static_cast<uint32_t>(length), length}, sample);
  Effect defects;
  for (Round round = 0; round < length; ++round)
    defects ^= effect_of(model.first_detector(round, length), sample.defects[round], {});
  const std::vector<Effect> faults = faults_of(source, shot);
  const std::vector<Effect> correction = correction_of(source, sample.defects);
  Effect left = effect_of(0, {}, model.observables(model.constant_observables()));
  std::set<uint64_t> touched;
  for (const std::vector<Effect>* effects : {&faults, &correction}) {
    for (const Effect& effect : *effects) {
      left ^= effect;
      touched.insert(effect.detectors.begin(), effect.detectors.end());
    }
  }
  SG_CHECK(left.detectors.empty());
  return {{"shot", shot},
          {"wrong_observables", left.observables},
          {"defects", defects.detectors},
          {"faults", faults},
          {"correction", correction},
          {"places", places_of(touched, model, length)}};
}

}  // namespace seamgrid
