#include "sweep/devices/rising_axes.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "circuit/circuit.h"
#include "model/dem/dem.h"

namespace seamgrid {
namespace {

using Sort = circuit::Gate::Sort;

/// With two layers of detectors, time has 0.87 and space at most 0.5. More layers set them further apart.
constexpr double kLeastCorrelation = 0.8;

/// Follows a circuit through the first passes of its loops.
struct Walk {
  static constexpr uint64_t kPasses = 3;
  static constexpr uint64_t kMostRepeatedSteps = 1 << 22;

  void follow(const std::vector<circuit::Instruction>& instructions) {
    for (const circuit::Instruction& each : instructions) {
      const size_t axes = std::min(each.arguments.size(), kMaxAxes);
      ++steps;
      if (each.gate->sort == Sort::kRepeat) {
        for (uint64_t pass = 0; pass < std::min(each.passes, steps < kMostRepeatedSteps ? kPasses : 1);
             ++pass)
          follow(each.body);
      } else if (each.gate->sort == Sort::kShift) {
        for (size_t axis = 0; axis < axes; ++axis) shift[axis] += each.arguments[axis];
      } else if (each.gate->sort == Sort::kDetector && !each.targets.empty()) {
        const int64_t last = measurements - std::ranges::min(each.targets, {}, &circuit::Target::index).index;
        for (size_t axis = 0; axis < axes; ++axis)
          by_axis[axis].emplace_back(last, shift[axis] + each.arguments[axis]);
      } else {
        measurements += static_cast<int64_t>(each.counts.measurements);
      }
    }
  }

  uint64_t steps = 0;
  int64_t measurements = 0;
  Coordinates shift{};
  /// Each detector's last measurement, and its coordinate.
  std::array<std::vector<std::pair<int64_t, double>>, kMaxAxes> by_axis;
};

/// Pearson's, of the coordinates with their measurements' order. NaN if they don't vary.
double correlation(std::vector<std::pair<int64_t, double>> detectors) {
  std::ranges::stable_sort(detectors, {}, &std::pair<int64_t, double>::first);
  const auto count = static_cast<double>(detectors.size());
  double sum = 0;
  for (const auto& [last, value] : detectors) sum += value;
  double place = (1 - count) / 2;
  double together = 0;
  double of_places = 0;
  double of_values = 0;
  for (const auto& [last, value] : detectors) {
    const double off = value - sum / count;
    together += place * off;
    of_places += place * place;
    of_values += off * off;
    ++place;
  }
  return together / std::sqrt(of_places * of_values);
}

}  // namespace

std::optional<std::vector<uint32_t>> rising_axes(std::string_view circuit) try {
  Walk walk;
  walk.follow(circuit::parse_circuit(circuit, "the circuit").instructions);
  std::vector<uint32_t> axes;
  for (uint32_t axis = 0; axis < kMaxAxes; ++axis) {
    if (correlation(std::move(walk.by_axis[axis])) > kLeastCorrelation) axes.push_back(axis);
  }
  return axes;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace seamgrid
