#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "sweep/workload.h"

namespace seamgrid {

/// Turns a model's rounds, which streams and nodes count, into those that the user states for a file. Every
/// count of a stream's rounds goes through it before it is shown, or added to another stream's.
class UsersRounds {
 public:
  UsersRounds(const StreamEntry& entry, Round shot_length) {
    if (!entry.stated_rounds || shot_length == kEndless) return;
    stated_ = *entry.stated_rounds;
    own_ = shot_length;
  }

  /// Exact for whole shots. It rounds up, so that no refused or missing round is lost.
  Round operator()(Round rounds) const {
    return std::min<__uint128_t>((__uint128_t{rounds} * stated_ + own_ - 1) / own_, UINT64_MAX);
  }
  /// To 15 digits, which gives back the very number of the workload.
  double rate(double rounds_per_s) const {
    const double exact = rounds_per_s * static_cast<double>(stated_) / static_cast<double>(own_);
    return stated_ == own_ ? rounds_per_s : std::stod(fmt::format("{:.15g}", exact));
  }

 private:
  Round stated_ = 1;
  Round own_ = 1;
};

}  // namespace seamgrid
