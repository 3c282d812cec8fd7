#include "grid/cuts.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "grid/settle_alone/halo.h"

namespace seamgrid {
namespace {

/// Bounds the search for cuts.
constexpr size_t kMaxPlaces = 256;
/// A cut through a seam has the seam's work done about this many more times.
constexpr double kSeamRegrowth = 10;

/// About e to the -x. Machines must agree on the cuts, and their `exp` may differ in its last bits.
double decay(double x) {
  constexpr int kSquarings = 6;
  double value = 1 / (1 + x / (1 << kSquarings));
  for (int i = 0; i < kSquarings; i++) value *= value;
  return value;
}

}  // namespace

Axis::Axis(const Adjacency& adjacency, const Terrain& terrain, Along along, Cuts cuts) : cuts_(cuts) {
  sort_sites(adjacency.model(), along);
  work_before_.resize(places_ + 1);
  for (Site site = 0; site < place_.size(); site++) work_before_[place_[site] + 1] += terrain.work[site];
  std::partial_sum(work_before_.begin(), work_before_.end(), work_before_.begin());
  find_cut_costs(adjacency, terrain);
}

void Axis::sort_sites(const Model& model, Along along) {
  std::vector<float> values;
  for (const RoundKind& kind : model.kinds()) {
    for (const Point& point : kind.points) {
      const float value = along == Along::kX ? point.x : point.y;
      values.push_back(std::isnan(value) ? 0 : value);
    }
  }
  std::vector<float> distinct = values;
  std::ranges::sort(distinct);
  distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());
  places_ = std::clamp<size_t>(distinct.size(), 1, kMaxPlaces);
  for (const float value : values) {
    const size_t rank = std::ranges::lower_bound(distinct, value) - distinct.begin();
    place_.push_back(rank * places_ / distinct.size());
  }
}

void Axis::find_cut_costs(const Adjacency& adjacency, const Terrain& terrain) {
  std::vector<int64_t> crossing(places_ + 1);
  adjacency.for_each_joined_pair([&](Site a, Site b) {
    crossing[std::min(place_[a], place_[b]) + 1]++;
    crossing[std::max(place_[a], place_[b]) + 1]--;
  });
  std::partial_sum(crossing.begin(), crossing.end(), crossing.begin());
  std::vector<double> seam_work(places_);
  for (Site site = 0; site < place_.size(); site++) {
    if (terrain.on_seam[site]) seam_work[place_[site]] += terrain.work[site];
  }
  // Takes a place to be about one edge wide.
  cut_cost_.resize(places_ + 1);
  for (uint32_t cut = 1; cut < places_; cut++) {
    if (crossing[cut] == 0) continue;
    cut_cost_[cut] =
        work_before_[std::min(places_, cut + kHaloEdges)] - work_before_[cut - std::min(cut, kHaloEdges)];
    for (uint32_t place = 0; place < places_; place++) {
      if (seam_work[place] == 0) continue;
      cut_cost_[cut] +=
          kSeamRegrowth * seam_work[place] * decay(std::abs(place + 0.5 - cut) / terrain.spread);
    }
  }
}

double Axis::work_between(uint32_t begin, uint32_t end) const {
  return work_before_[end] - work_before_[begin] + cut_cost_[begin] + cut_cost_[end];
}

std::vector<uint32_t> Axis::even_starts(uint32_t strips) const {
  std::vector<uint32_t> starts;
  for (uint32_t strip = 0; strip <= strips; strip++)
    starts.push_back((strip * places_ + strips - 1) / strips);
  return starts;
}

std::vector<uint32_t> Axis::balanced_starts(uint32_t strips) const {
  // Minimises the sum of the squares of the strips' work. best[s][end] is for s strips that stop at `end`.
  struct Choice {
    double cost = std::numeric_limits<double>::infinity();
    uint32_t begin = 0;
  };
  strips = std::min(strips, places_);
  std::vector<std::vector<Choice>> best(strips + 1, std::vector<Choice>(places_ + 1));
  best[0][0].cost = 0;
  for (uint32_t s = 1; s <= strips; s++) {
    for (uint32_t end = s; end <= places_; end++) {
      for (uint32_t begin = s - 1; begin < end; begin++) {
        const double work = work_between(begin, end);
        const double cost = best[s - 1][begin].cost + work * work;
        if (cost < best[s][end].cost) best[s][end] = {cost, begin};
      }
    }
  }
  std::vector<uint32_t> starts(strips + 1, places_);
  for (uint32_t s = strips; s > 0; s--) starts[s - 1] = best[s][starts[s]].begin;
  return starts;
}

std::vector<uint32_t> Axis::cut(uint32_t strips) const {
  const std::vector<uint32_t> starts = cuts_ == Cuts::kEven ? even_starts(strips) : balanced_starts(strips);
  std::vector<uint32_t> of_place;
  for (uint32_t strip = 0; strip + 1 < starts.size(); strip++) of_place.resize(starts[strip + 1], strip);
  std::vector<uint32_t> of_site;
  of_site.reserve(place_.size());
  for (const uint32_t place : place_) of_site.push_back(of_place[place]);
  return of_site;
}

}  // namespace seamgrid
