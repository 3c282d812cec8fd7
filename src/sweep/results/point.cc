#include "sweep/results/point.h"

#include "base/error.h"
#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid {
namespace {

constexpr size_t kNoiseDigits = 12;

/// The hash is of the folded noise, which shots of any length share.
std::string label_of(const std::string& noise_id, const Model& model) {
  return fmt::format("{:.{}}-{}", noise_id, kNoiseDigits, model.source_length());
}

nlohmann::json metadata_of(const StreamEntry& entry, const Device& device, const std::string& model_id) {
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
    metadata["noise_id"] = label_of(device.noise_id, device.model);
  }
  if (entry.windows.core) metadata["core"] = *entry.windows.core;
  if (entry.windows.buffer) metadata["buffer"] = *entry.windows.buffer;
  if (device.model.observable_count() > 1) metadata["observables"] = device.model.observable_count();
  const auto* const file = std::get_if<StimFile>(&entry.source);
  if (file != nullptr && !file->decoder_dem.empty()) metadata["decoder_dem"] = true;
  if (!entry.postselection.empty()) metadata["postselected"] = true;
  if (metadata.contains("decoder_dem") || metadata.contains("postselected"))
    metadata["decoding_id"] =
        content_id(pack(std::tie(model_id, entry.postselection))).substr(0, kNoiseDigits);
  if (entry.estimator == Estimator::kSplitting) metadata["estimator"] = "splitting";
  metadata.update(nlohmann::json::parse(entry.metadata));
  return metadata;
}

std::string experiment_of(const SweepPoint& point, const std::string& noise_id, const Model& model,
                          const std::string& model_id) {
  nlohmann::json experiment{{"noise", noise_id},
                            {"model", model_id},
                            {"rule", point.rule},
                            {"rule_version", kRuleVersion},
                            {"core", model.windowing().core},
                            {"buffer", model.windowing().buffer}};
  if (point.is_estimated()) experiment["split_method"] = kSplitMethod;
  return experiment.dump();
}

std::string former_id_of(const SweepPoint& point, const Device& device) {
  const Model* const former = device.model.former();
  if (former == nullptr) return "";
  const std::string& noise = device.former_noise_id.empty() ? device.noise_id : device.former_noise_id;
  const std::string experiment = experiment_of(point, noise, *former, former->id());
  nlohmann::json metadata = point.metadata;
  metadata["noise_id"] = noise.substr(0, kNoiseDigits);
  return experiment == point.experiment ? "" : strong_id_of(experiment, metadata);
}

std::string misdrawn_id_of(const SweepPoint& point, const Device& device, const std::string& model_id) {
  const std::string& noise = device.facts.misdrawn_noise_id;
  nlohmann::json metadata = point.metadata;
  metadata["noise_id"] = label_of(noise, device.model);
  return strong_id_of(experiment_of(point, noise, device.model, model_id), metadata);
}

}  // namespace

bool SweepPoint::is_estimated() const {
  // Earlier releases let a user's metadata have that key.
  return tally.shots == 0 && metadata.contains("estimator") && metadata["estimator"] == "splitting";
}

ErrorRate SweepPoint::rate() const {
  const nlohmann::json& rounds = metadata.at("rounds");
  const bool guessed = decoder == unversioned_decoder() && metadata.contains("file");
  const auto length = rounds.is_null() || guessed ? std::nullopt : std::optional(rounds.get<Round>());
  const uint32_t observables = metadata.value("observables", 1U);
  return is_estimated() ? split_rate(split, length, observables) : error_rate(tally, length, observables);
}

SweepPoint SweepPoint::without_length() const {
  SweepPoint point = *this;
  if (experiment.empty()) return point;
  point.metadata["noise_id"] = metadata.at("noise_id").get<std::string>().substr(0, kNoiseDigits);
  point.strong_id = strong_id_of(std::exchange(point.experiment, ""), point.metadata);
  return point;
}

std::string decoder_name(Rule rule) { return fmt::format("seamgrid-{}-{}", rule_name(rule), kRuleVersion); }

std::string strong_id_of(std::string_view experiment, const nlohmann::json& metadata) {
  nlohmann::json identity = nlohmann::json::parse(experiment);
  identity["metadata"] = metadata;
  return content_id(bytes_of(identity.dump()));
}

SweepPoint point_of(const StreamEntry& entry, const Device& device, const std::string& model_id) {
  SweepPoint point{.rule = std::string(rule_name(entry.rule)),
                   .metadata = metadata_of(entry, device, model_id)};
  point.decoder = decoder_name(entry.rule);
  const std::string experiment = experiment_of(point, device.noise_id, device.model, model_id);
  point.strong_id = strong_id_of(experiment, point.metadata);
  if (std::holds_alternative<StimFile>(entry.source)) {
    point.experiment = experiment;
    point.replaces = device.facts.misdrawn_noise_id.empty() ? former_id_of(point, device)
                                                            : misdrawn_id_of(point, device, model_id);
  }
  return point;
}

}  // namespace seamgrid
