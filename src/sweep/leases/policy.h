#pragma once

#include "base/clock.h"

namespace seamgrid {

/// The times and sizes by which work without a clock is dealt. journal/decisions/jobs.md has the reasons.
struct LeasePolicy {
  using Ms = std::chrono::milliseconds;

  /// A job's lead visits each generator this often, and deals at each visit.
  static constexpr Duration kVisitEvery = Ms(250);
  /// Work without a rate is charged this much, at most, of a time in which it couldn't go on.
  static constexpr Duration kLongestCharge = Ms(1000);

  static constexpr double kLeaseSeconds = 0.25;
  /// Defects and rounds that a core is taken to do in a second, until a point has been timed.
  static constexpr double kWorkPerSecond = 10e6;
  /// Its first leases are so many times shorter, in case that is wrong.
  static constexpr double kDistrustOfEstimate = 100;
  /// A generator then returns what it has.
  static constexpr double kLongestLeaseSeconds = 1;
  /// A thread's leases cover the way to the lead and back.
  static constexpr uint32_t kLeasesPerCore = 5;
  static constexpr uint32_t kLeasesPerCoreInProcess = 2;
  /// A lease is dealt again after this, though its first result still counts.
  static constexpr Duration kLeaseLifetime = Ms(5000);
  /// What a user or a point has had counts half after this.
  static constexpr Duration kShareHalfLife = Ms(2000);
};

/// When a lease that is dealt now is taken to be lost.
inline Time end_of_lease(Time now, bool in_process) {
  return in_process ? Time::max() : now + LeasePolicy::kLeaseLifetime;
}

static_assert(LeasePolicy::kLeasesPerCore * LeasePolicy::kLeaseSeconds * 1000 <
              LeasePolicy::kLeaseLifetime / LeasePolicy::Ms(1));

}  // namespace seamgrid
