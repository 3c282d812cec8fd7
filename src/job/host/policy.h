#pragma once

#include "base/backoff.h"

namespace seamgrid {

/// The times of a node's part in jobs. journal/decisions/job-links.md has the reasons.
struct HostPolicy {
  using Ms = std::chrono::milliseconds;

  /// How often it looks at the catalog while it has a generator, and while it has none.
  static constexpr Duration kStep = Ms(50);
  static constexpr Duration kIdleStep = Ms(100);
  /// Working out a generator's part of the catalog takes at most one part in so many of the time.
  static constexpr int kRestsPerEffort = 10;

  // The generator's process.

  static constexpr Duration kPulseEvery = Ms(250);
  static constexpr Duration kKeeperStep = Ms(250);
  /// One without a pulse for so many steps is killed. Unlike time, they don't pass in a pause.
  static constexpr uint32_t kHungAfterSteps = 120;
  static constexpr Duration kRestartEvery = Ms(1000);
  /// One that ends again so soon rests first. Otherwise it would win its streams back before the other
  /// machines' turn, and they may be what ends it.
  static constexpr Duration kEndsAgainWithin = Ms(600'000);
  static constexpr Backoff kRestAfterEnding{Ms(2000), Ms(8000)};
  static constexpr Duration kRunsWellAfter = Ms(10'000);
  static constexpr uint32_t kFailedStartsToTell = 3;
  /// A longer log replaces generator.log.old. One fault may add a line for each stream.
  static constexpr uint64_t kMostLogBytes = uint64_t{8} << 20;
  /// From a node's start, for a lead that there is to reach its generator.
  static constexpr Duration kNoLeadAfterStart = Ms(1500);
  /// From a generator's end, for another to take the lead.
  static constexpr Duration kNoLeadAfterEnd = Ms(6000);
};

static_assert(HostPolicy::kStep <= HostPolicy::kIdleStep);
static_assert(10 * HostPolicy::kPulseEvery < HostPolicy::kHungAfterSteps * HostPolicy::kKeeperStep);
static_assert(HostPolicy::kRestartEvery < HostPolicy::kNoLeadAfterEnd);

}  // namespace seamgrid
