#pragma once

#include "base/backoff.h"
#include "sweep/leases/policy.h"

namespace seamgrid {

/// The times and sizes by which jobs run. journal/decisions/jobs.md has the reasons.
struct JobPolicy : LeasePolicy {
  /// How often a generator looks at its streams and clocks.
  static constexpr Duration kPoll = Ms(100);

  // Holding a stream. `TakeoverPolicy` says who does.

  /// The lag of a stream that moves is reported apart for this long, from its last generator's last word.
  static constexpr Duration kMoveExcuse = Ms(5000);

  /// A correction waits this long for its rounds to be acknowledged to the generator that reads it.
  static constexpr Duration kAwaitOwnRounds = Ms(5000);
  /// After trouble of its own with a stream, a generator leaves it to the others for this long.
  static constexpr Backoff kLeaveAfterTrouble{Ms(3000), Ms(30'000)};
  /// After so many such spells in a row that delivered nothing, it tells the lead.
  static constexpr uint32_t kMostTroubles = 3;
  /// If it hasn't had another try so long after its rest, another generator has been running the stream.
  static constexpr Duration kTroubleMemory = Ms(300'000);
  /// A stream whose shot has no room is tried again well within the first. If that goes on for the second,
  /// its run fails.
  static constexpr Duration kTellLackOfRoomFor = Ms(5000);
  static constexpr Duration kLongestLackOfRoom = Ms(30'000) + kTellLackOfRoomFor;

  // `max_errors`.

  /// For an error to reach the cursor, the lead, its sum and then the generators.
  static constexpr Duration kCountsAge = Ms(4000);
  /// Time for another generator to take the lead.
  static constexpr Duration kLongestWithoutCounts = Ms(15'000);
  /// How much of its clock a stream that is near the limit may send ahead of its corrections.
  static constexpr Duration kAheadOfCorrections = Ms(2000);

  // Striped streams. journal/decisions/striped-jobs.md.

  /// Its machines should have so many times the units that it needs, since each stripe comes in a burst.
  static constexpr double kRoomForAStripedStream = 2.3;
  /// It gets substreams on so many times those machines, if there are any, so that slow ones can be left out.
  static constexpr double kChoiceOfMachines = 2;
  /// Lead-ins are sent and decoded twice.
  static constexpr double kWorkOfStriping = 1.25;
  /// Just under the time between two looks at a stream, so that each has a word.
  static constexpr Duration kJoinerSpeaksEvery = Ms(40);
  /// A new joiner orders all again that is after the head's cursor. A substream's cursor is saved as often.
  static constexpr Duration kJoinerConfirmsEvery = Ms(1000);
  static constexpr uint64_t kJoinerConfirmsEveryDefects = 8 << 20;
  /// See `JoinersWords::is_stuck`. A joiner that has been replaced finds that out well within this.
  static constexpr Duration kLongestOutdatedJoiner = Ms(30'000);
  /// By each generator whose node has a head that is done, until the run ends.
  static constexpr Duration kTellJoinEndEvery = Ms(500);

  // Clocks.

  /// Times that are so near each other agree.
  static constexpr Duration kClockSlack = Ms(5000);
  /// After a power loss, the wall clocks get this long to be set right.
  static constexpr Duration kClocksSettleAfter = Ms(300'000);
  static constexpr size_t kMostClocksAsked = 9;

  // The lead, as others see it. `LeadPolicy` has the rest.

  /// A lead that hasn't been heard for this long is taken to have gone.
  static constexpr Duration kLeadTimeout = Ms(3000);
  /// It sums the counts this often.
  static constexpr Duration kCountEvery = Ms(1000);
  /// Time for every generator to hear when the clocks start.
  static constexpr Duration kHeadStart = Ms(1000);

  // Users' cores.

  /// Of their user's limit on cores, drawing and checking get what decoding leaves, and gaps the rest, but
  /// each no less than this.
  static constexpr double kLeastShareOfCores = 0.1;

  // The queue.

  /// Lag's tail breaks before the cores run out.
  static constexpr double kUsableShare = 0.8;
};

}  // namespace seamgrid
