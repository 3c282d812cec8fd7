#include "noise/noise_table.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "model/probability.h"

namespace seamgrid {
namespace {

/// Towards 1/2 an error would need ever more events, and so would a group towards 1.
constexpr double kFrequentError = 0.25;
constexpr double kFrequentGroup = 0.5;
/// Probabilities that agree in this many bits differ only by rounding, and are of one class.
constexpr int kClassBits = 36;
/// Fewer sites than this don't pay for the classes that their shapes take.
constexpr size_t kLeastSites = 4;

/// Errors of one probability, or the same case of groups with the same probabilities.
struct Family {
  double mean_events = 0;  ///< Of each.
  std::vector<Flips> members;
  uint32_t first_group = 0;
};

uint32_t list_error(const RoundNoise& noise, uint32_t error, RoundNoise& list) {
  return add_error(list, noise.probabilities[error], noise.observables[error], targets_of(noise, error));
}

Flips flips_of(const RoundNoise& noise, uint32_t error, RoundNoise& listed) {
  constexpr std::array<uint32_t, 2> kNothing{0, 0};
  std::span<const uint32_t> targets = targets_of(noise, error);
  if (targets.empty()) targets = kNothing;
  const uint64_t set = noise.observables[error];
  if (set >= kListedTag || targets.size() + (set != 0) > kPlaces || std::ranges::max(targets) >= kPlaceTopBit)
    return listed_flips(list_error(noise, error, listed));
  Flips flips = set == 0 ? 0 : set << 3 * kPlaceBits | kPlaceTopBit;
  for (size_t i = 0; i < kPlaces; ++i)
    flips |= Flips{i < targets.size() ? targets[i] : kPlaceTopBit} << i * kPlaceBits;
  return flips;
}

void add_frequent(const RoundNoise& noise, uint32_t first, uint32_t end, NoiseTable& table) {
  double sum = 0;
  for (uint32_t error = first; error < end; ++error) {
    list_error(noise, error, table.listed);
    table.frequent_thresholds.push_back(chance_threshold(sum += noise.probabilities[error]));
  }
  table.frequent_ends.push_back(table.frequent_thresholds.size());
}

std::vector<double> chances_of_group(const RoundErrors& errors, size_t group) {
  const auto all = errors.cases.probabilities.begin();
  return {all + errors.first_case[group], all + errors.first_case[group + 1]};
}

double sum_of(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

/// Families are numbered as they are first met, which is the same at every noise level.
std::vector<Family> independent_families(const RoundNoise& noise, RoundNoise& listed) {
  std::vector<Family> families;
  std::map<double, size_t> by_chance;
  for (uint32_t error = 0; error < noise.probabilities.size(); ++error) {
    const double chance = noise.probabilities[error];
    if (chance == 0 || chance > kFrequentError) continue;
    const auto [entry, is_new] = by_chance.try_emplace(coarsen(chance, kClassBits), families.size());
    if (is_new) families.push_back({-std::log1p(-2 * chance) / 2});
    families[entry->second].members.push_back(flips_of(noise, error, listed));
  }
  return families;
}

/// Groups with the same probabilities give a family for each case, with their members in the same order.
void add_group_families(const RoundErrors& errors, NoiseTable& table, std::vector<Family>& families) {
  std::map<std::vector<double>, size_t> first_family;
  for (size_t group = 0; group + 1 < errors.first_case.size(); ++group) {
    const std::vector<double> chances = chances_of_group(errors, group);
    const double total = sum_of(chances);
    if (total == 0 || total > kFrequentGroup) continue;
    const auto [entry, is_new] = first_family.try_emplace(chances, families.size());
    for (uint32_t i = 0; i < chances.size(); ++i) {
      if (is_new) families.push_back({-std::log1p(-total) * (chances[i] / total)});
      families[entry->second + i].members.push_back(
          flips_of(errors.cases, errors.first_case[group] + i, table.listed));
    }
  }
  for (const auto& [chances, first] : first_family) {
    for (Family& family : std::span(families).subspan(first, chances.size()))
      family.first_group = table.groups + 1;
    table.groups += families[first].members.size();
  }
}

/// Sites that have the same errors around them: each a family and a shape.
struct SiteType {
  std::vector<std::pair<uint32_t, Flips>> errors;
  std::vector<uint32_t> sites;
};

/// A site plus an unused place of a shape must not carry into the next place.
Flips shape_of(Flips flips, uint32_t site) {
  const uint32_t unused = kPlaces - used_places(flips);
  return flips - (site * kEachPlace >> unused * kPlaceBits);
}

bool has_site(const Family& family, Flips flips) {
  return family.first_group == 0 && (flips & kPlaceTopBit) == 0;
}

uint32_t site_of(Flips flips) { return flips % kPlaceTopBit; }

/// The types with the most sites, as many as leave few enough classes for lanes.
std::vector<SiteType> repeated_site_types(const std::vector<Family>& families) {
  std::map<uint32_t, decltype(SiteType::errors)> by_site;
  std::vector<size_t> unshared(families.size());
  for (uint32_t family = 0; family < families.size(); ++family) {
    unshared[family] = families[family].members.size();
    for (const Flips flips : families[family].members) {
      if (has_site(families[family], flips))
        by_site[site_of(flips)].emplace_back(family, shape_of(flips, site_of(flips)));
    }
  }
  std::map<decltype(SiteType::errors), std::vector<uint32_t>> by_errors;
  for (auto& [site, errors] : by_site) {
    std::ranges::sort(errors);
    by_errors[errors].push_back(site);
  }
  std::vector<SiteType> types;
  for (auto& [errors, sites] : by_errors) {
    if (sites.size() >= kLeastSites) types.push_back({errors, std::move(sites)});
  }
  std::ranges::stable_sort(types, std::greater(), [](const SiteType& type) { return type.sites.size(); });

  size_t shared_classes = 0;
  size_t kept = 0;
  for (size_t tried = 1; tried <= types.size() && shared_classes <= NoiseTable::kLaneClasses; ++tried) {
    const SiteType& type = types[tried - 1];
    shared_classes += type.errors.size();
    for (const auto& [family, shape] : type.errors) unshared[family] -= type.sites.size();
    const size_t other_classes = std::ranges::count_if(unshared, [](size_t members) { return members != 0; });
    if (shared_classes + other_classes <= NoiseTable::kLaneClasses) kept = tried;
  }
  types.resize(kept);
  return types;
}

/// A table's classes and members, with the mean number of events of each class.
struct Layout {
  std::vector<NoiseTable::Class> classes;
  std::vector<Flips> members;
  std::vector<double> mean_events;
  std::vector<uint32_t> first_groups;

  explicit Layout(const std::vector<Family>& families) {
    std::set<uint32_t> shared_sites;
    for (const SiteType& type : repeated_site_types(families)) {
      const size_t first = members.size();
      for (const uint32_t site : type.sites) members.push_back(site * kEachPlace);
      for (const auto& [family, shape] : type.errors) add_class(families[family], shape, first);
      shared_sites.insert(type.sites.begin(), type.sites.end());
    }
    for (const Family& family : families) {
      const size_t first = members.size();
      std::ranges::copy_if(family.members, std::back_inserter(members), [&](Flips flips) {
        return !has_site(family, flips) || !shared_sites.contains(site_of(flips));
      });
      if (members.size() > first) add_class(family, 0, first);
    }
  }

  /// Of the members from `first` on.
  void add_class(const Family& family, Flips shape, size_t first) {
    const size_t count = members.size() - first;
    classes.push_back({shape, static_cast<uint32_t>(first), static_cast<uint32_t>(count)});
    mean_events.push_back(family.mean_events * static_cast<double>(count));
    first_groups.push_back(family.first_group);
  }
};

}  // namespace

NoiseTable::NoiseTable(const RoundErrors& errors, uint32_t detectors_) : detectors(detectors_) {
  for (const RoundNoise* list : {&errors.independent, &errors.cases}) {
    for (const uint32_t target : list->targets) target_span = std::max(target_span, target + 1);
  }
  for (uint32_t error = 0; error < errors.independent.probabilities.size(); ++error) {
    if (errors.independent.probabilities[error] > kFrequentError)
      add_frequent(errors.independent, error, error + 1, *this);
  }
  for (size_t group = 0; group + 1 < errors.first_case.size(); ++group) {
    if (sum_of(chances_of_group(errors, group)) > kFrequentGroup)
      add_frequent(errors.cases, errors.first_case[group], errors.first_case[group + 1], *this);
  }
  std::vector<Family> families = independent_families(errors.independent, listed);
  add_group_families(errors, *this, families);
  const Layout layout(families);
  classes = blob_of(layout.classes);
  members = blob_of(layout.members);
  if (groups != 0) first_groups = layout.first_groups;
  event_count = PoissonTable(sum_of(layout.mean_events));
  if (layout.classes.empty()) return;
  event_class = AliasTable(layout.mean_events, suits_lanes() ? kLaneClassBits : 1);
  if (suits_lanes()) std::tie(lane_classes, lane_aliases) = lane_tables();
}

std::pair<Blob, Blob> NoiseTable::lane_tables() const {
  LaneClasses lanes{};
  for (size_t i = 0; i < classes.size() / sizeof(Class); ++i) {
    const auto [shape, first, count] = array_in<Class>(classes)[i];
    lanes.first[i] = first;
    lanes.count[i] = count;
    for (uint32_t place = 1; place < kPlaces; ++place)
      lanes.shape[place - 1][i] = shape >> place * kPlaceBits;
  }
  LaneAliases aliases{};
  for (size_t i = 0; i < kLaneClasses; ++i) {
    const uint64_t column = event_class.view().columns[i];
    aliases.threshold[i] = column >> 48;
    aliases.alias[i] = column % kLaneClasses;
  }
  return {blob_of(std::vector{lanes}), blob_of(std::vector{aliases})};
}

}  // namespace seamgrid
