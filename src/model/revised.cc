#include "model/revised.h"

#include <algorithm>
#include <cstring>

#include "model/hubs.h"
#include "model/limits.h"
#include "model/stored_form.h"
#include "model/validate/checks.h"

namespace seamgrid {
namespace {

constexpr uint8_t kMatchedByCosts = 2;  ///< In `RevisedTraits::is_matched`.
constexpr uint64_t kScaleStep = 128;

ModelHeader header_of(const Model& model) {
  ModelHeader header;
  std::memcpy(&header, model.bytes().view().data(), sizeof header);
  return header;
}

Model successor_of(const Model& model, const ModelHeader& header) {
  Bytes bytes(model.bytes().view().begin(), model.bytes().view().end());
  std::memcpy(bytes.data(), &header, sizeof header);
  return Model::trusted(Blob(std::move(bytes))).with_former(model);
}

RevisedTraits traits_of(const Model& model) {
  return model.is_revised() ? header_of(model).revised : RevisedTraits{};
}

// The buffers then add half to the work of the usual cores, and a core that was chosen short stays so.
constexpr uint32_t kWantedCore = 4 * kLongestLeak;
constexpr uint32_t kMostCores = 16;

uint32_t undoubled_cores(uint32_t narrow_core) {
  return std::clamp(kWantedCore / narrow_core, 1U, kMostCores);
}

void widen(const Model& model, uint32_t doublings, ModelHeader& header) {
  const auto [core, buffer] = header.windowing;
  if (core == 0) return;
  uint32_t cores = undoubled_cores(core);
  if (kMostCores * core >= kWantedCore) {
    constexpr uint32_t kMostDetectors = 1 << 22;  // Their shifts take about 12 MiB.
    const uint32_t in_round = model.kind(model.source_length() / 2, model.source_length()).detectors;
    const Round room = kMaxWindowRounds - std::min<Round>(kMaxWindowRounds, 2 * Round{buffer + kLongestLeak});
    const Round most = std::min<Round>(room, kMostDetectors / std::max(in_round, 1U)) / core;
    cores = std::max<Round>(cores, std::min<Round>({cores << doublings, most, UINT8_MAX}));
  }
  const Windowing wide{cores * core, buffer + kLongestLeak};
  if (wide.core + 2 * wide.buffer > kMaxWindowRounds) return;
  header.windowing = wide;
  header.revised.narrow_cores = cores;
}

}  // namespace

Model revised(const Model& model, ShiftEffects effects) {
  ModelHeader header = header_of(model);
  header.version = kRevisedVersion;
  header.revised = {
      .is_matched = model.version() == kSteeredVersion ? needs_matching(model) : model.is_matched(),
      .shifts_offers = effects.on_offers};
  if (has_dead_check(model)) header.revised.is_matched = kMatchedByCosts;
  if (effects.on_windows) widen(model, effects.doublings, header);
  return successor_of(model, header);
}

Model under_erasure_version(const Model& model, uint64_t scale) {
  ModelHeader header = header_of(model);
  header.version = kErasureVersion;
  header.revised = {.is_matched = matches_by_costs(model) ? kMatchedByCosts : uint8_t{model.is_matched()}};
  if (scale != 0) {
    header.revised.is_matched = kMatchedByCosts;
    header.revised.shifts_offers = std::clamp<uint64_t>((scale + kScaleStep / 2) / kScaleStep, 1, UINT8_MAX);
  }
  return successor_of(model, header);
}

Model revised_if_needed(const Model& model) {
  if (model.steering() == Steering::kWeightsAndSlot) return has_dead_check(model) ? revised(model) : model;
  const bool needs_it = model.backer_reach() > kNearBackers || (model.is_matched() && has_dead_check(model));
  return needs_it ? revised(model) : model;
}

bool matches_by_costs(const Model& model) { return traits_of(model).is_matched == kMatchedByCosts; }

bool shifts_offers(const Model& model) {
  return model.version() == kRevisedVersion && traits_of(model).shifts_offers != 0;
}

uint64_t scale_of_bundles(const Model& model) {
  return model.version() == kErasureVersion ? kScaleStep * traits_of(model).shifts_offers : 0;
}

Windowing narrow_windowing(const Model& model) {
  const uint32_t cores = traits_of(model).narrow_cores;
  const Windowing& own = model.windowing();
  return cores == 0 ? own : Windowing{own.core / cores, own.buffer - kLongestLeak};
}

Windowing undoubled_windowing(const Model& model) {
  const Windowing& own = model.windowing();
  if (traits_of(model).narrow_cores == 0) return own;
  const uint32_t narrow = narrow_windowing(model).core;
  return {std::min(own.core, narrow * undoubled_cores(narrow)), own.buffer};
}

void check_revised(const Model& model) {
  const auto [is_matched, on_offers, cores] = traits_of(model);
  const auto [core, buffer] = model.windowing();
  if (model.version() == kErasureVersion) {
    validation::require(model.steering() == Steering::kNone && cores == 0, "its version has no steering");
    validation::require(!merges_dead_checks(model) || matches_by_costs(model),
                        "it has bundles, but doesn't match");
    return;
  }
  validation::require(model.steering() == Steering::kWeights ||
                          (model.steering() <= Steering::kWeightsAndSlot && on_offers == 0 && cores == 0),
                      "its rounds can't be steered so");
  validation::require(cores == 0 || (core % cores == 0 && core / cores >= 2 && buffer > kLongestLeak),
                      "its windows weren't widened");
}

}  // namespace seamgrid
