#pragma once

#include "base/clock.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// When etcd's members are looked at, given up and replaced. See journal/decisions/voters.md.
struct MembershipPolicy {
  using Ms = std::chrono::milliseconds;

  // Looking.

  /// So many nodes, spread over the racks, see to etcd's membership. The others stand by for `kStandByFor`,
  /// and a turn more for each node before them. Otherwise each election would make every node ask every
  /// other.
  static constexpr size_t kCandidates = 2 * kUsualVoters;
  static constexpr Duration kStandByFor = Ms(10'000);
  /// Between the looks of a voter or a candidate, and of any other node.
  static constexpr Duration kVoterRest = Ms(1500);
  static constexpr Duration kSpareRest = Ms(4000);
  /// A view older than this, as after a pause, says nothing about the quorum.
  static constexpr Duration kViewLifetime = Ms(8000);
  static_assert(kVoterRest < kSpareRest && 2 * kSpareRest <= kViewLifetime);
  /// Several elections' worth. A shorter gap isn't reported as a lost quorum.
  static constexpr Duration kQuorumLostAfter = Ms(3000);
  static constexpr Duration kTwinCheckPeriod = Ms(2000);
  static constexpr Duration kUpkeepPeriod = Ms(2500);
  static constexpr Duration kStoreCheckPeriod = Ms(60'000);

  // Starting.

  /// How long absent nodes get to arrive before a resumption, so that the freshest disks are among those
  /// used.
  static constexpr Duration kArrivalGrace = Ms(2000);
  /// After this, the freshest having failed to make a quorum, every node with usable data resumes.
  static constexpr Duration kResumeAllAfter = Ms(10'000);
  static_assert(kArrivalGrace < kResumeAllAfter);
  /// A node founds no cluster this soon after an unknown machine's heartbeat. With credentials, it also
  /// listens for so long at its start, since its machine's cluster file may be from before the others came.
  static constexpr Duration kQuietBeforeFounding = Ms(2000);
  /// So that an etcd that can't start, as on a full disk, doesn't flood the others with changes of
  /// membership.
  static constexpr Duration kStartSpacing = Ms(2000);
  static constexpr Duration kRetryDataAfter = Ms(15'000);
  /// Nodes take turns at a free place, since etcd leaves the second of two changes at once unanswered.
  static constexpr Duration kJoinStagger = Ms(300);

  // Giving a member up. Each counts only while there is a quorum.

  /// How long a learner may take to start before a voter that isn't serving is blamed.
  static constexpr Duration kBlockedAfter = Ms(4000);
  /// How long a voter's node may be silent before it makes way for a spare. Noticing a stall takes two
  /// requests' timeouts more, so one of 6 s changes nothing.
  static constexpr Duration kAbandonedAfter = Ms(5000);
  /// How long a voter may go without serving before its own node starts over, or a learner's node without
  /// answering.
  static constexpr Duration kStuckAfter = Ms(10'000);
  /// How long a voter whose node answers may go without serving before it makes way.
  static constexpr Duration kUselessAfter = Ms(20'000);
  /// How long any learner may hold the one place for learners.
  static constexpr Duration kLearnerLimit = Ms(60'000);
  static_assert(kQuorumLostAfter < kAbandonedAfter && 3 * kVoterRest <= kAbandonedAfter);
  static_assert(kBlockedAfter < kStuckAfter && 2 * kStuckAfter <= kUselessAfter &&
                kUselessAfter < kLearnerLimit);

  // Spreading the voters.

  /// How long a spare must have been in touch before it takes the place of a voter that shares a rack. It
  /// doubles each time, so a machine that flaps soon stays a spare.
  static constexpr Duration kSpreadAfter = Ms(10'000);
  static constexpr uint32_t kMostDoublings = 6;
  static_assert(kSpreadAfter > kViewLifetime);
};

}  // namespace seamgrid
