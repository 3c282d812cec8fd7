#include "sweep/results/point.h"

#include "base/error.h"
#include "base/hash.h"

namespace seamgrid {
namespace {

constexpr size_t kNoiseDigits = 12;

nlohmann::json metadata_of(const StreamEntry& entry, const Device& device) {
  nlohmann::json metadata{{"user", entry.user}};
  if (const auto* circuit = std::get_if<ModularCircuit>(&entry.source)) {
    metadata.update({{"d", circuit->distance},
                     {"modules", std::to_string(circuit->columns) + "x" + std::to_string(circuit->rows)},
                     {"rounds", circuit->shot_length},
                     {"p_bulk", circuit->p_bulk},
                     {"p_seam", circuit->p_seam},
                     {"basis", std::string(1, circuit->basis)}});
    if (circuit->noise) metadata["noise"] = *circuit->noise;
    if (circuit->seam) metadata["seam"] = *circuit->seam;
    if (circuit->p_wait) metadata["p_wait"] = *circuit->p_wait;
  } else {
    for (const char* key : {"d", "modules", "rounds", "p_bulk", "p_seam", "basis"}) metadata[key] = nullptr;
    // The model's rounds are only layers of detectors, so nobody but the user knows the circuit's.
    if (entry.stated_rounds) metadata["rounds"] = *entry.stated_rounds;
    metadata["file"] = nlohmann::json::parse(
        nlohmann::json(entry.file_label).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    // The hash is of the folded noise, which shots of any length share.
    metadata["noise_id"] =
        fmt::format("{:.{}}-{}", device.noise_id, kNoiseDigits, device.model.source_length());
  }
  if (entry.windows.core) metadata["core"] = *entry.windows.core;
  if (entry.windows.buffer) metadata["buffer"] = *entry.windows.buffer;
  if (device.model.observable_count() > 1) metadata["observables"] = device.model.observable_count();
  metadata.update(nlohmann::json::parse(entry.metadata));
  return metadata;
}

SweepPoint identified(SweepPoint point, const Device& device, const std::string& model_id) {
  const nlohmann::json identity{{"noise", device.noise_id},
                                {"model", model_id},
                                {"rule", point.rule},
                                {"rule_version", kRuleVersion},
                                {"core", device.model.windowing().core},
                                {"buffer", device.model.windowing().buffer},
                                {"metadata", point.metadata}};
  point.strong_id = content_id(bytes_of(identity.dump()));
  return point;
}

}  // namespace

ErrorRate SweepPoint::rate() const {
  const nlohmann::json& rounds = metadata.at("rounds");
  const bool guessed = decoder == unversioned_decoder() && metadata.contains("file");
  return error_rate(tally, rounds.is_null() || guessed ? std::nullopt : std::optional(rounds.get<Round>()),
                    metadata.value("observables", 1U));
}

SweepPoint SweepPoint::without_length() const {
  SweepPoint point = *this;
  if (metadata.contains("noise_id"))
    point.metadata["noise_id"] = metadata.at("noise_id").get<std::string>().substr(0, kNoiseDigits);
  return point;
}

SweepPoint point_of(const StreamEntry& entry, const Device& device, const std::string& model_id) {
  SweepPoint point{.rule = std::string(rule_name(entry.rule)), .metadata = metadata_of(entry, device)};
  point.decoder = fmt::format("{}-{}", point.unversioned_decoder(), kRuleVersion);
  return identified(std::move(point), device, model_id);
}

SweepPoint point_without_length(const StreamEntry& entry, const Device& device, const std::string& model_id) {
  return identified(point_of(entry, device, model_id).without_length(), device, model_id);
}

}  // namespace seamgrid
