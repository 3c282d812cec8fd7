#pragma once

#include "job/policy.h"

namespace seamgrid {

/// The times and sizes of the lead, and of a generator's dealings with it. journal/decisions/job-links.md has
/// the reasons.
struct LeadPolicy {
  using Ms = std::chrono::milliseconds;

  /// How long a generator waits, for each node of a lower id, before it leads.
  static constexpr Duration kTurn = Ms(200);
  /// A lead gives up on etcd, on a generator or on an answer after this, and a generator on its lead.
  static constexpr Duration kTimeout = JobPolicy::kLeadTimeout;
  /// A longer time between two of its steps is a failure too. Its visits might just keep up its hold.
  static constexpr Duration kLongestStall = Ms(1000);
  /// One that has kept failing for this long lets another try.
  static constexpr Duration kGiveWayAfter = Ms(10'000);
  /// One that follows the catalog, but has had no majority for this long, makes do with most voters.
  /// See journal/decisions/jobs-without-a-majority.md.
  static constexpr Duration kAwaitMajority = Ms(15'000);
  /// One that has a majority, but not those voters, tells them so through the catalog this often.
  static constexpr Duration kSignEvery = Ms(3000);

  static constexpr Duration kVisitEvery = JobPolicy::kVisitEvery;
  /// While a run is opening, since its start waits for three visits.
  static constexpr Duration kVisitEveryWhileOpening = Ms(50);
  static constexpr Duration kCountEvery = JobPolicy::kCountEvery;
  /// About the most counts in one message, so that no other mail waits long. The next follows at once.
  static constexpr size_t kMostMailBytes = size_t{128} << 10;
  /// A point that has counted nothing new is told again once its time left has changed by this share.
  static constexpr double kChangeOfTimeLeft = 0.02;
  /// A stream is behind if the cursor that the lead has is older than this, beyond its window.
  static constexpr Duration kCursorsAge = Ms(2500);
  /// A run's cores are a mean over so many counts.
  static constexpr size_t kCountsForCores = 4;

  /// An active run's record says what it waits for once that has lasted so long, which no takeover does.
  static constexpr Duration kTellWaitAfter = Ms(10'000);

  /// Runs that it changes at once. Ending one takes a thread.
  static constexpr size_t kRunsAtOnce = 8;
  static constexpr uint32_t kStreamsPerChange = 1024;
  /// A node gives up on a change after 8 s.
  static constexpr Duration kChangeTimeout = Ms(10'000);
  static constexpr Duration kRestAfterFailure = Ms(500);
  /// Longer than a try at ending a run takes.
  static constexpr Duration kSeekAbsentFor = Ms(30'000);

  /// Once the streams are open, how long the start waits for the generators that would only take over. A
  /// stream that the lead hasn't seen open, as behind a cut link, is waited for as long.
  static constexpr Duration kWaitForStandbys = Ms(30'000);
  /// After a run's time, for leases that other results wait for. A point whose cores are taken gets no more.
  static constexpr Duration kWaitForLastLeases = 3 * JobPolicy::kLeaseLifetime;
};

static_assert(LeadPolicy::kVisitEveryWhileOpening <= LeadPolicy::kVisitEvery);
static_assert(LeadPolicy::kLongestStall + LeadPolicy::kVisitEvery < LeadPolicy::kTimeout);
static_assert(4 * LeadPolicy::kVisitEvery < LeadPolicy::kTimeout);
// An error waits for a cursor, a visit, a count and another visit.
static_assert(2 * (LeadPolicy::kCountEvery + LeadPolicy::kVisitEvery) < JobPolicy::kCountsAge);
static_assert(2 * (LeadPolicy::kTimeout + LeadPolicy::kSignEvery) < LeadPolicy::kAwaitMajority);
// Or `Setbacks` would see no row of failures.
static_assert(LeadPolicy::kRestAfterFailure < LeadPolicy::kTimeout);

}  // namespace seamgrid
