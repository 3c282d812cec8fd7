#include "grid/cuts.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "grid/disjoint_sets.h"
#include "grid/tune.h"

namespace seamgrid {
namespace {

/// Bounds the search for cuts along one axis, for each component.
constexpr uint32_t kMaxPlaces = 256;
/// A connected component with this share of the work gets its own stretch of the x axis.
constexpr double kLargeShare = 0.1;
/// How many places away a cut still meets the clusters that start in a noisy place.
constexpr uint32_t kCutReach = 3;

/// By site: its expected defects in a shot, and a little more, so that quiet detectors count for something.
std::vector<double> expected_work(const Adjacency& adjacency) {
  const Model& model = adjacency.model();
  const Folding& folding = model.folding();
  constexpr Round kTurns = 32;
  const Round length = Round{folding.head} + folding.tail + kTurns * folding.period;
  std::vector<double> rounds(model.kinds().size());
  for (Round round = 0; round < length; round++) rounds[model.kind_index(round, length)]++;
  std::vector<double> work;
  for (size_t kind = 0; kind < rounds.size(); kind++) {
    for (const float chance : model.kinds()[kind].defect_chances) {
      work.push_back(rounds[kind] *
                     (1e-6 + (chance > 0 && chance <= 1 ? chance * (1 + tune("SEAM", 0) * chance) : 0)));
    }
  }
  return work;
}

/// By site: the number of its component among the large ones. The small ones join the first.
std::vector<uint32_t> large_components(const Adjacency& adjacency, const std::vector<double>& work) {
  DisjointSets sets(adjacency.sites());
  adjacency.for_each_joined_pair([&](Site a, Site b) { sets.join(a, b); });
  std::vector<double> totals(work.size());
  for (Site site = 0; site < work.size(); site++) totals[sets.root(site)] += work[site];
  const double large = kLargeShare * std::accumulate(work.begin(), work.end(), 0.0);
  std::vector<uint32_t> component(work.size());
  uint32_t count = 0;
  for (Site site = 0; site < work.size(); site++) {
    if (totals[site] >= large) component[site] = count++;
  }
  for (Site site = 0; site < work.size(); site++) component[site] = component[sets.root(site)];
  return component;
}

/// The sites, sorted into places along a line.
struct Axis {
  std::vector<uint32_t> place;  ///< By site.
  uint32_t places = 0;
};

Axis axis_along(const Model& model, float Point::*coordinate) {
  std::vector<float> values;
  for (const RoundKind& kind : model.kinds()) {
    for (const Point& point : kind.points)
      values.push_back(std::isnan(point.*coordinate) ? 0 : point.*coordinate);
  }
  std::vector<float> distinct = values;
  std::ranges::sort(distinct);
  distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());
  Axis axis{.places = uint32_t(std::clamp<size_t>(distinct.size(), 1, kMaxPlaces))};
  for (const float value : values) {
    const size_t rank = std::ranges::lower_bound(distinct, value) - distinct.begin();
    axis.place.push_back(rank * axis.places / distinct.size());
  }
  return axis;
}

void lay_side_by_side(Axis& axis, const std::vector<uint32_t>& component) {
  const uint32_t width = axis.places;
  for (Site site = 0; site < component.size(); site++) {
    axis.place[site] += component[site] * width;
    axis.places = std::max(axis.places, (component[site] + 1) * width);
  }
}

/// By place: the extra work, on each side, of a cut just before it. It is 0 where no edge crosses.
std::vector<double> cut_costs(const Adjacency& adjacency, const Axis& axis,
                              const std::vector<double>& work_at) {
  std::vector<int64_t> crossing(axis.places + 1);
  adjacency.for_each_joined_pair([&](Site a, Site b) {
    crossing[std::min(axis.place[a], axis.place[b]) + 1]++;
    crossing[std::max(axis.place[a], axis.place[b]) + 1]--;
  });
  std::partial_sum(crossing.begin(), crossing.end(), crossing.begin());
  std::vector<double> costs(axis.places + 1);
  for (uint32_t place = 1; place < axis.places; place++) {
    if (crossing[place] == 0) continue;
    const uint32_t reach = tune("REACH", kCutReach);
    const uint32_t end = std::min(axis.places, place + reach);
    for (uint32_t near = place - std::min(place, reach); near < end; near++) costs[place] += work_at[near];
  }
  return costs;
}

/// By place: its strip, of at most `strips`. They minimise the sum of the squares of their work.
std::vector<uint32_t> balanced_strips(const Adjacency& adjacency, const Axis& axis,
                                      const std::vector<double>& work, uint32_t strips) {
  std::vector<double> work_before(axis.places + 1);
  for (Site site = 0; site < work.size(); site++) work_before[axis.place[site]] += work[site];
  const std::vector<double> costs = cut_costs(adjacency, axis, work_before);
  std::exclusive_scan(work_before.begin(), work_before.end(), work_before.begin(), 0.0);

  // best[s][end] is for s strips that cover the places before `end`.
  struct Choice {
    double cost = std::numeric_limits<double>::infinity();
    uint32_t begin = 0;
  };
  strips = std::min(strips, axis.places);
  std::vector<std::vector<Choice>> best(strips + 1, std::vector<Choice>(axis.places + 1));
  best[0][0].cost = 0;
  for (uint32_t s = 1; s <= strips; s++) {
    for (uint32_t end = s; end <= axis.places; end++) {
      for (uint32_t begin = s - 1; begin < end; begin++) {
        const double load = work_before[end] - work_before[begin] + costs[begin] + costs[end];
        const double cost = best[s - 1][begin].cost + load * load;
        if (cost < best[s][end].cost) best[s][end] = {cost, begin};
      }
    }
  }
  std::vector<uint32_t> strip(axis.places);
  for (uint32_t s = strips, end = axis.places; s > 0; end = best[s--][end].begin) {
    std::fill(strip.begin() + best[s][end].begin, strip.begin() + end, s - 1);
  }
  return strip;
}

std::vector<uint32_t> even_strips(const Axis& axis, uint32_t strips) {
  std::vector<uint32_t> strip(axis.places);
  for (uint32_t place = 0; place < axis.places; place++) strip[place] = place * strips / axis.places;
  return strip;
}

}  // namespace

std::vector<ColumnIndex> cut_space(const Adjacency& adjacency, uint32_t x, uint32_t y, Cuts cuts) {
  std::vector<ColumnIndex> columns(adjacency.sites());
  const std::vector<double> work = expected_work(adjacency);
  const auto cut = [&](const Axis& axis, uint32_t strips, uint32_t stride) {
    const std::vector<uint32_t> strip =
        cuts == Cuts::kEven ? even_strips(axis, strips) : balanced_strips(adjacency, axis, work, strips);
    for (Site site = 0; site < columns.size(); site++) columns[site] += strip[axis.place[site]] * stride;
  };
  if (x > 1) {
    Axis axis = axis_along(adjacency.model(), &Point::x);
    if (cuts == Cuts::kBalanced) lay_side_by_side(axis, large_components(adjacency, work));
    cut(axis, x, 1);
  }
  if (y > 1) cut(axis_along(adjacency.model(), &Point::y), y, x);
  return columns;
}

}  // namespace seamgrid
