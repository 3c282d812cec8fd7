#include "sweep/splitting/split_prefix.h"

#include <algorithm>
#include <cmath>

#include "sweep/splitting/policy.h"

namespace seamgrid {

using splitting::Policy;

bool SplitPrefix::is_done() const {
  return tally_.gives_estimate() && tally_.relative_error() < max_relative_error_;
}

double SplitPrefix::runs_left() const {
  if (is_done()) return 0;
  if (!tally_.is_sized) return std::max(Policy::kTrials - static_cast<double>(tally_.trials.size()), 1.0);
  if (max_relative_error_ == 0) return INFINITY;
  const auto runs = static_cast<double>(tally_.runs);
  const double variance =
      runs < Policy::kTrials ? Policy::kWantedVariance : runs * std::pow(tally_.relative_error(), 2);
  return std::max(
      {std::ceil(variance / std::pow(max_relative_error_, 2)) - runs, Policy::kLeastRuns - runs, 1.0});
}

std::optional<SplitOrder> SplitPrefix::order(uint64_t number) const {
  // Or the last runs would be done one at a time.
  const double spare = tally_.is_sized && !is_done() ? static_cast<double>(tally_.runs) / 8 : 0;
  if (number < tally_.finished || static_cast<double>(number - tally_.finished) >= runs_left() + spare ||
      waiting_.contains(number))
    return std::nullopt;
  return SplitOrder{number, tally_.size};
}

void SplitPrefix::add(SplitOrder order, const SplitOutcome& outcome) {
  if (order.number < tally_.finished || order.size != tally_.size) return;
  if (!tally_.is_sized && !this->order(order.number)) return;
  waiting_.emplace(order.number, outcome);
  add_waiting();
}

void SplitPrefix::adopt(const SplitTally& other) {
  if (other.finished <= tally_.finished) return;
  tally_ = other;
  waiting_.erase(waiting_.begin(), waiting_.lower_bound(tally_.finished));
  add_waiting();
}

void SplitPrefix::add_waiting() {
  while (!is_done() && waiting_.contains(tally_.finished))
    tally_.add(waiting_.extract(tally_.finished).mapped());
}

}  // namespace seamgrid
