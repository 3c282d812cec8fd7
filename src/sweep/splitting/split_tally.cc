#include "sweep/splitting/split_tally.h"

#include <algorithm>
#include <cmath>

#include "sweep/splitting/policy.h"

namespace seamgrid {
namespace {

using splitting::Policy;

double variance_of_logarithms(const std::vector<double>& values) {
  if (std::ranges::min(values) == 0) return INFINITY;
  const auto count = static_cast<double>(values.size());
  double mean = 0;
  double variance = 0;
  for (const double value : values) mean += std::log(value) / count;
  for (const double value : values) variance += std::pow(std::log(value) - mean, 2) / (count - 1);
  return variance;
}

}  // namespace

void SplitTally::add(const SplitOutcome& outcome) {
  method = finished++ == 0 ? outcome.method : std::min(method, outcome.method);
  decoded += outcome.decoded;
  seconds += run_seconds = outcome.seconds;
  if (is_sized) {
    ++runs;
    sum += outcome.per_shot;
    norm = std::hypot(norm, outcome.per_shot);
    return;
  }
  trials.push_back(outcome.per_shot);
  if (trials.size() < Policy::kTrials) return;
  const double wanted = std::ceil(variance_of_logarithms(trials) / Policy::kWantedVariance);
  is_sized = wanted <= Policy::kMostGrowth || size >= Policy::kMostSize;
  const uint32_t growth = wanted <= Policy::kMostGrowth ? std::max(wanted, 1.0) : Policy::kRetrialGrowth;
  size = std::min(size * growth, Policy::kMostSize);
  run_seconds *= growth;
  trials.clear();
}

double SplitTally::relative_error() const {
  if (runs < 2 || !(sum > 0)) return INFINITY;
  const auto count = static_cast<double>(runs);
  const double spread = std::sqrt(std::max(count * std::pow(norm / sum, 2) - 1, 0.0) / (count - 1));
  return std::hypot(spread, 1 / count);
}

bool SplitTally::gives_estimate() const {
  return runs >= Policy::kLeastRuns && relative_error() <= Policy::kMostRelativeError;
}

}  // namespace seamgrid
