#include "job/curves.h"

#include <set>

namespace seamgrid {

JobCurves curves_of(const JobPlan& plan) {
  std::vector<nlohmann::json> points;
  std::set<std::string> seen;
  std::map<std::string, std::set<nlohmann::json>> values;
  for (const JobPlan::Entry& entry : plan.entries) {
    if (!seen.insert(entry.strong_id).second) continue;
    nlohmann::json& labels = points.emplace_back(nlohmann::json::parse(entry.metadata));
    labels["rule"] = rule_name(entry.entry.rule);
    for (const auto& [key, value] : labels.items()) values[key].insert(value);
  }
  std::erase_if(values, [](const auto& key) { return key.second.size() < 2; });
  std::vector<std::string> choices{"p_seam", "p_bulk", "p", "d"};
  for (const auto& [key, distinct] : values) choices.push_back(key);
  const auto x = std::ranges::find_if(choices, [&](const std::string& key) {
    return values.contains(key) && std::ranges::all_of(points, [&](const auto& point) {
             return point.value(key, nlohmann::json()).is_number();
           });
  });
  JobCurves curves{x != choices.end() ? *x : ""};
  if (x != choices.end()) {
    // These follow from the others, and would give each point a curve of its own.
    for (const std::string key : {curves.x_name.c_str(), "noise_id", "file"}) values.erase(key);
    if (curves.x_name == "d" || values.contains("d")) {
      for (const char* key : {"rounds", "unchecked_rounds"}) values.erase(key);
    }
  }
  for (const nlohmann::json& point : points) {
    std::string name;
    for (const auto& [key, distinct] : values) {
      const nlohmann::json value = point.value(key, nlohmann::json());
      name += fmt::format("{}{}={}", name.empty() ? "" : ", ", key,
                          value.is_string() ? value.get<std::string>() : value.dump());
    }
    curves.points.push_back({name, curves.x_name.empty() ? 0 : point.at(curves.x_name).get<double>()});
  }
  return curves;
}

}  // namespace seamgrid
