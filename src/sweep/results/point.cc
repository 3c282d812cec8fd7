#include "sweep/results/point.h"

#include <cmath>

#include "base/hash.h"

namespace seamgrid {
namespace {

nlohmann::json metadata_of(const StreamEntry& entry, Round shot_length) {
  nlohmann::json metadata{{"user", entry.user}, {"rounds", shot_length}};
  if (const auto* circuit = std::get_if<ModularCircuit>(&entry.source)) {
    metadata.update({{"d", circuit->distance},
                     {"modules", std::to_string(circuit->columns) + "x" + std::to_string(circuit->rows)},
                     {"p_bulk", circuit->p_bulk},
                     {"p_seam", circuit->p_seam},
                     {"basis", std::string(1, circuit->basis)}});
  } else {
    for (const char* key : {"d", "modules", "p_bulk", "p_seam", "basis"}) metadata[key] = nullptr;
    metadata["file"] = std::get<StimFile>(entry.source).path.filename().string();
  }
  return metadata;
}

/// The chance of a flip in each round that gives this chance of an odd number of flips in a shot.
double per_round(double per_shot, Round rounds) {
  if (per_shot >= 0.5) return 0.5;
  return -std::expm1(std::log1p(-2 * per_shot) / static_cast<double>(rounds)) / 2;
}

}  // namespace

SweepPoint point_of(const StreamEntry& entry, const Model& model, const std::string& model_id,
                    Round shot_length) {
  SweepPoint point{.rule = std::string(rule_name(entry.rule)), .metadata = metadata_of(entry, shot_length)};
  const nlohmann::json identity{{"model", model_id},
                                {"rule", point.rule},
                                {"rule_version", kRuleVersion},
                                {"core", model.windowing().core},
                                {"buffer", model.windowing().buffer},
                                {"metadata", point.metadata}};
  point.strong_id = content_id(bytes_of(identity.dump()));
  return point;
}

ErrorRate error_rate(const SweepPoint& point) {
  using Flag = ErrorRate::Flag;
  const auto shots = static_cast<double>(point.tally.shots - point.tally.discards);
  if (shots == 0) return {Flag::kTooFewShots};
  const double rate = static_cast<double>(point.tally.errors) / shots;
  const Round rounds = point.rounds();
  if (rounds == kEndless) return {Flag::kEndless, rate};

  // Wilson's score interval, which stays sound with few errors or none.
  constexpr double kZ = 1.959964;
  const double spread = kZ * kZ / shots;
  const double centre = (rate + spread / 2) / (1 + spread);
  const double radius = std::sqrt(spread * (rate * (1 - rate) + spread / 4)) / (1 + spread);
  const double low = rate == 0 ? 0 : centre - radius;
  Flag flag = rate == 0 ? Flag::kNoErrors : Flag::kNone;
  if (centre + radius >= 0.5) flag = low >= 0.25 ? Flag::kSaturated : Flag::kTooFewShots;
  return {flag, rate, per_round(rate, rounds), per_round(low, rounds), per_round(centre + radius, rounds)};
}

std::string_view flag_name(ErrorRate::Flag flag) {
  constexpr std::array kNames{"", "too few shots", "no errors", "endless", "saturated"};
  return kNames.at(static_cast<size_t>(flag));
}

}  // namespace seamgrid
