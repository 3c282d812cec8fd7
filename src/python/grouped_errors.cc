#include <nanobind/stl/map.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <algorithm>
#include <bit>
#include <unordered_map>

#include "model/dem/unroll.h"
#include "python/bindings.h"
#include "python/gil.h"

namespace seamgrid {
namespace {

using Chances = std::vector<double>;
using ByFaults = std::vector<std::pair<uint32_t, Chances>>;

Chances& chances_of(uint32_t faults, ByFaults& errors) {
  const auto found = std::ranges::find(errors, faults, &ByFaults::value_type::first);
  return (found != errors.end() ? *found : errors.emplace_back(faults, Chances())).second;
}

std::vector<std::vector<uint32_t>> sets_of(const Dem& dem) {
  const std::vector<uint64_t> words = dem.observable_sets.as_words(dem.observable_count);
  std::vector<std::vector<uint32_t>> sets(dem.observable_sets.size());
  const size_t width = words.size() / sets.size();
  for (size_t i = 0; i < words.size(); ++i) {
    for (uint64_t bits = words[i]; bits != 0; bits &= bits - 1)
      sets[i / width].push_back(i % width * 64 + std::countr_zero(bits));
  }
  return sets;
}

/// As `_core.pyi` describes it.
auto group_errors(std::string_view text) {
  const Dem dem = parse_dem(text);
  const FlatDem flat = unroll(dem, UINT64_MAX, StillLoops::kUnrolled);
  std::vector<std::pair<std::pair<int64_t, int64_t>, ByFaults>> edges;
  std::unordered_map<uint64_t, uint32_t> edge_places;
  std::vector<std::pair<std::vector<uint32_t>, Chances>> joint;
  std::map<std::vector<uint32_t>, size_t> joint_places;
  for (const Mechanism& error : flat.mechanisms.all) {
    std::vector<uint32_t> on;
    for (const auto& [low, high, faults] : flat.mechanisms.pieces_of(error)) {
      const auto [place, is_new] = edge_places.try_emplace(uint64_t{low} << 32 | high, edges.size());
      if (is_new) edges.push_back({{low, high == kNoDetector ? -1 : int64_t{high}}, {}});
      chances_of(faults, edges[place->second].second).push_back(error.probability);
      on.push_back(place->second);
    }
    if (on.size() < 2) continue;
    const auto [place, is_new] = joint_places.try_emplace(on, joint.size());
    if (is_new) joint.emplace_back(on, Chances());
    joint[place->second].second.push_back(error.probability);
  }
  return std::tuple(sets_of(dem), std::move(edges), std::move(joint), flat.undetectable);
}

}  // namespace

void bind_grouped_errors(nb::module_& module) { module.def("group_errors", &group_errors, WithoutGil()); }

}  // namespace seamgrid
