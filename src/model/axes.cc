#include "model/axes.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/dem/unroll.h"

namespace seamgrid {
namespace {

/// A detector that has the coordinate.
struct Mark {
  Coordinates place;  ///< Its other coordinates.
  uint32_t rank;      ///< Among the coordinate's values.
  uint32_t detector;
};

std::vector<Mark> marks_of(const FlatDem& dem, size_t axis) {
  std::vector<double> values;
  for (const Coordinates& all : dem.coordinates) {
    if (!std::isnan(all[axis])) values.push_back(all[axis]);
  }
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
  std::vector<Mark> marks;
  for (uint32_t detector = 0; values.size() > 1 && detector < dem.coordinates.size(); detector++) {
    Coordinates place = dem.coordinates[detector];
    const double value = std::exchange(place[axis], 0);
    if (std::isnan(value)) continue;
    for (double& other : place) other = std::isnan(other) ? HUGE_VAL : other;
    marks.push_back(
        {place, static_cast<uint32_t>(std::ranges::lower_bound(values, value) - values.begin()), detector});
  }
  return marks;
}

uint32_t values_in_a_pass(const ShortenedLoop& loop, std::span<const Mark> marks) {
  const auto first = std::ranges::lower_bound(marks, loop.steady_begin, {}, &Mark::detector);
  const auto next = std::ranges::lower_bound(marks, loop.steady_begin + loop.shift, {}, &Mark::detector);
  return next == marks.end() ? 0 : std::max(first->rank, next->rank) - std::min(first->rank, next->rank);
}

std::optional<double> check_spacing(std::vector<Mark> marks, uint32_t detectors) {
  std::ranges::sort(marks, {}, [](const Mark& mark) { return std::tie(mark.place, mark.rank); });
  double spanned = 0;
  double gaps = 0;
  for (auto first = marks.begin(), end = first; first != marks.end(); first = end) {
    end = std::find_if(first, marks.end(), [&](const Mark& mark) { return mark.place != first->place; });
    if (std::ranges::adjacent_find(first, end, {}, &Mark::rank) != end) continue;  // Several checks share it.
    spanned += end[-1].rank - first->rank;
    gaps += static_cast<double>(end - first - 1);
  }
  // A few detectors don't speak for the circuit.
  constexpr double kLeastShare = 0.1;
  return gaps > kLeastShare * detectors ? std::optional(spanned / gaps) : std::nullopt;
}

}  // namespace

std::vector<Axis> find_axes(const FlatDem& dem) {
  std::vector<Axis> axes;
  for (uint32_t index = 0; index < kMaxAxes; index++) {
    std::vector<Mark> marks = marks_of(dem, index);
    if (marks.empty()) continue;
    size_t rises = 0;
    for (size_t i = 1; i < marks.size(); i++)
      rises += marks[i].place == marks[i - 1].place && marks[i].rank > marks[i - 1].rank;
    Axis axis{.index = index,
              .values = std::ranges::max(marks, {}, &Mark::rank).rank + 1,
              .never_falls = std::ranges::is_sorted(marks, {}, &Mark::rank),
              .rises_alone = 2 * rises >= marks.size(),
              .moves_in_loop = dem.loop && dem.loop->step[index] != 0};
    if (axis.moves_in_loop) {
      axis.values = saturating_sum(
          axis.values, saturating_product(values_in_a_pass(*dem.loop, marks), dem.loop->omitted_passes));
    }
    axis.check_spacing = check_spacing(std::move(marks), dem.detectors);
    axes.push_back(axis);
  }
  return axes;
}

}  // namespace seamgrid
