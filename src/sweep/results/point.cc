#include "sweep/results/point.h"

#include <regex>

#include "base/error.h"
#include "base/hash.h"
#include "base/pack.h"
#include "model/revised.h"

namespace seamgrid {
namespace {

constexpr size_t kNoiseDigits = 12;

nlohmann::json metadata_of(const StreamEntry& entry, const DeviceName& device, uint32_t observables) {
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
    if (circuit->link_every) metadata["link_every"] = *circuit->link_every;
    if (circuit->p_link_loss) metadata["p_link_loss"] = *circuit->p_link_loss;
  } else {
    for (const char* key : {"d", "modules", "rounds", "p_bulk", "p_seam", "basis"}) metadata[key] = nullptr;
    // The model's rounds are only layers of detectors, so nobody but the user knows the circuit's.
    if (entry.stated_rounds)
      metadata[entry.has_unchecked_rounds ? "unchecked_rounds" : "rounds"] = *entry.stated_rounds;
    metadata["file"] = nlohmann::json::parse(
        nlohmann::json(entry.file_label).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    // The hash is of the folded noise, which shots of any length share.
    metadata["noise_id"] = fmt::format("{:.{}}-{}", device.noise_id, kNoiseDigits, device.length);
  }
  if (entry.windows.core) metadata["core"] = *entry.windows.core;
  if (entry.windows.buffer) metadata["buffer"] = *entry.windows.buffer;
  if (observables > 1) metadata["observables"] = observables;
  const auto* const file = std::get_if<StimFile>(&entry.source);
  if (file != nullptr && !file->decoder_dem.empty()) metadata["decoder_dem"] = true;
  if (!entry.postselection.empty()) metadata["postselected"] = true;
  if (metadata.contains("decoder_dem") || metadata.contains("postselected"))
    metadata["decoding_id"] =
        content_id(pack(std::tie(device.model_id, entry.postselection))).substr(0, kNoiseDigits);
  if (entry.estimator == Estimator::kSplitting) metadata["estimator"] = "splitting";
  metadata.update(nlohmann::json::parse(entry.metadata));
  return metadata;
}

SweepPoint point_on(const StreamEntry& entry, const DeviceName& device, uint32_t observables) {
  SweepPoint point{.rule = std::string(rule_name(entry.rule)),
                   .metadata = metadata_of(entry, device, observables)};
  nlohmann::json experiment{
      {"noise", device.noise_id},     {"model", device.model_id},      {"rule", point.rule},
      {"rule_version", kRuleVersion}, {"core", device.windowing.core}, {"buffer", device.windowing.buffer}};
  if (point.is_estimated()) experiment["split_method"] = kSplitMethod;
  point.strong_id = strong_id_of(experiment.dump(), point.metadata);
  if (std::holds_alternative<StimFile>(entry.source)) point.experiment = experiment.dump();
  return point;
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

Tally SweepPoint::with_rivals_named(Tally counts) const {
  if (decoder != fmt::format("{}-{}", unversioned_decoder(), kMatchedVersion)) return counts;
  static const std::regex former(fmt::format("^(seamgrid-[a-z]{{1,16}})-{}(?=:|$)", kRuleVersion));
  const auto named = [](const std::string& key) {
    return std::regex_replace(key, former, fmt::format("$1-{}", kMatchedVersion));
  };
  for (const auto& [key, rivalry] : std::exchange(counts.versus, {})) counts.add_rivalry(named(key), rivalry);
  for (const auto& [key, count] : std::exchange(counts.versus_items, {}))
    counts.add_versus_item(named(key), count);
  return counts;
}

SweepPoint SweepPoint::without_length() const {
  SweepPoint point = *this;
  if (experiment.empty()) return point;
  point.metadata["noise_id"] = metadata.at("noise_id").get<std::string>().substr(0, kNoiseDigits);
  point.strong_id = strong_id_of(std::exchange(point.experiment, ""), point.metadata);
  return point;
}

uint32_t deciding_version(Rule rule, const Model& model) {
  if (model.version() != kRevisedVersion || rule == Rule::kEnsemble || matches_by_costs(model))
    return model.version();
  return model.is_matched() ? kMatchedVersion : kModelVersion;
}

std::string decoder_name(Rule rule, const Model& model) {
  return fmt::format("seamgrid-{}-{}", rule_name(rule), deciding_version(rule, model));
}

std::string strong_id_of(std::string_view experiment, const nlohmann::json& metadata) {
  nlohmann::json identity = nlohmann::json::parse(experiment);
  identity["metadata"] = metadata;
  return content_id(bytes_of(identity.dump()));
}

SweepPoint point_of(const StreamEntry& entry, const SimulatedDevice& device, const std::string& model_id) {
  const Model& model = device.model;
  SweepPoint point = point_on(entry, {device.noise_id, model_id, model.windowing(), model.source_length()},
                              model.observable_count());
  point.decoder = decoder_name(entry.rule, model);
  return point;
}

// Every model goes with every noise. A pair that no release had gives an id that no results have.
std::vector<DeviceName> all_names_of(const SimulatedDevice& device, const std::string& model_id) {
  std::vector<DeviceName> names;
  const auto add = [&](const Model& model, const std::string& id) {
    names.push_back({device.noise_id, id, model.windowing(), model.source_length()});
    for (const std::string& noise_id : device.facts.former_noise_ids)
      names.push_back({noise_id, id, model.windowing(), model.source_length()});
  };
  add(device.model, model_id);
  for (const Model* former = device.model.former(); former != nullptr; former = former->former())
    add(*former, former->id_without_rivals());
  return names;
}

std::vector<std::string> former_ids_of(const SweepPoint& point, const StreamEntry& entry,
                                       const std::vector<DeviceName>& names) {
  std::vector<std::string> ids;
  for (const DeviceName& name : names) {
    const SweepPoint former = point_on(entry, name, point.metadata.value("observables", 1U));
    if (former.experiment != point.experiment)
      ids.insert(ids.end(), {former.strong_id, former.without_length().strong_id});
  }
  return ids;
}

}  // namespace seamgrid
