#include "sweep/splitting/fault_space.h"

#include "base/error.h"
#include "sweep/splitting/policy.h"

namespace seamgrid::splitting {
namespace {

std::vector<std::vector<bool>> heralded_in(const FaultSpace& space) {
  std::vector<bool> is_herald;
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    const RoundKind& kind = space.device.model.kind(round, space.rounds());
    for (uint32_t i = 0; i < kind.detectors; ++i) is_herald.push_back(kind.part_of(i) == Part::kHeralds);
  }
  std::vector<std::vector<bool>> heralded(space.tables.size());
  for (uint32_t round = 0; round < space.rounds(); ++round) {
    std::vector<bool>& own = heralded[space.table_of[round]];
    if (!own.empty()) continue;
    const Mechanisms& table = space.of_round(round);
    const auto fires = [&](uint32_t target) -> bool {
      return is_herald[space.first_detector[round] + target];
    };
    for (const Mechanisms::Mechanism& each : table.all)
      own.push_back(space.is_guided && std::ranges::any_of(table.targets_of(each), fires));
  }
  return heralded;
}

}  // namespace

void check_shot_size(const Model& model, Round shot_length) {
  if (const uint64_t detectors = model.first_detector(shot_length, shot_length);
      detectors > Policy::kMostDetectors) {
    throw Error("splitting takes shots of up to {} detectors, and not {}; give them fewer rounds",
                Policy::kMostDetectors, detectors);
  }
}

FaultSpace::FaultSpace(const SimulatedDevice& device_, Round shot_length, Rule rule)
    : device(device_), is_guided(rule != Rule::kPlain), tables(device.noise.begin(), device.noise.end()) {
  check_shot_size(device.model, shot_length);
  const uint64_t detectors = device.model.first_detector(shot_length, shot_length);
  for (Round round = 0; round < shot_length; ++round) {
    table_of.push_back(device.slot_tables[device.folding.slot(round, shot_length)]);
    first_detector.push_back(device.model.first_detector(round, shot_length));
    if (uint64_t{first_detector.back()} + device.noise_of(round, shot_length).target_span > detectors)
      throw Error("a device's noise doesn't fit its model");
  }
  first_detector.push_back(detectors);
  heralded = heralded_in(*this);
}

}  // namespace seamgrid::splitting
