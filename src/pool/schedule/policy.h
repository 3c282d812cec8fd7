#pragma once

// Every figure by which a pool schedules. journal/decisions/scheduler.md says what each gains.

#include "base/clock.h"

namespace seamgrid::pool::policy {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Sizes of work.

/// A parcel of several windows should take one unit about this long: less wastes messages, and more adds lag.
constexpr Duration kParcelTarget = milliseconds(1);
/// A stream may have this much undelivered work for each unit, so that one late window idles no unit.
constexpr Duration kReadAheadPerUnit = milliseconds(20);
/// Streams that resume from their cursors come together, each with a second of work. So for this long a new
/// one reads ahead only while less than this waits for each unit, or other streams have next to no load.
/// journal/decisions/returns.md has the gain.
constexpr Duration kNewStream = milliseconds(2000);
constexpr Duration kShortQueue = milliseconds(3);
constexpr double kNoLoad = 1e-4;
/// Until a stream's first result its costs are a guess, which may be twenty times too low. So it gets only
/// this much, or two parcels.
constexpr Duration kWorkOnTrust = milliseconds(3);

// Shares.

/// How much clocked work a user may put ahead of the others, and how far it may get ahead of a user who
/// waits.
constexpr Duration kAllowancePerUnit = milliseconds(15);
static_assert(kAllowancePerUnit < kReadAheadPerUnit,
              "one stream that floods the pool must pass the allowance");
/// Work beyond a share is handed out only this far ahead, so that a user who has had less can still pass it.
constexpr Duration kBulkAheadPerUnit = milliseconds(3);

// Grids.

/// The least box of a window on an idle pool, and on one that is just busy. It goes on growing with the load,
/// since a grid takes about 1.4 times the CPU of one unit, and a full machine has none to spare.
constexpr Duration kIdleBox = microseconds(100);
constexpr Duration kBusyBox = microseconds(1000);
/// The share of the units' time from which a pool is busy.
constexpr double kBusyLoad = 0.1;
/// A busy pool cuts a window for the units that it has to spare, or else into this many boxes at most, unless
/// they would be longer than `kLongBox`.
constexpr uint32_t kNarrowGrid = 2;
constexpr Duration kLongBox = milliseconds(8);
/// A window that all units together can't finish in this time would keep others past their lag. It is bulk.
constexpr Duration kLongestBox = milliseconds(25);
static_assert(kIdleBox < kBusyBox && kBusyBox < kLongBox && kLongBox < kLongestBox);
/// A box of more detectors outgrows a core's cache, and a defect then costs two or three times as much. This
/// also bounds a unit's scratch, whose first use takes milliseconds for each megabyte.
constexpr double kMostBoxDetectors = 2.2e6;
/// Under this load a pool has room.
constexpr double kFullLoad = 0.75;
/// A stream that has a pool to itself is cut as widely as there is room for, if each further box adds this
/// share of a window's work.
constexpr double kWorkPerBox = 0.2;
/// Free units don't prove that cores are free, and a grid stalls whenever any of its units lacks one. So
/// boxes lengthen as units spend more of their time starved, and from this share on only `kLongestBox` cuts a
/// window.
constexpr double kMostStarved = 0.4;
/// How long a grid that was asked for waits for enough units, before its windows go to one.
constexpr Duration kForcedGridWait = std::chrono::seconds(10);
/// For this long after a window with a clock, background windows past `kLongestBox` get no grid.
constexpr Duration kClockMemory = std::chrono::seconds(10);

// Legs. journal/decisions/legs.md.

/// A leg must save its window's end this much work, since it takes a tenth more CPU time, and its scout's.
constexpr Duration kLeastLeg = microseconds(2500);
/// A stream may stop at any round, so a leg is short. It fits one unit then, which is cheaper too.
constexpr Duration kShortLeg = milliseconds(4);
/// It is longer by its scout: so many times that, as far as a narrow grid of such boxes allows.
constexpr double kScoutsPerLeg = 4;
constexpr Duration kLegBox = milliseconds(6);
constexpr double kLeastScoutsPerLeg = 2;
static_assert(kLeastLeg < kShortLeg && kShortLeg < kLegBox && kLegBox < kLongBox);
/// Of one stream's complete windows, as after a takeover.
constexpr uint32_t kMostWindowsInLegs = 2;
/// The last but one starts its time and this long before the window's last round is expected.
constexpr Duration kLegMargin = milliseconds(15);
/// In rounds. Clusters last longer on larger and noisier devices, so the first guess goes by a round's
/// defects.
constexpr uint32_t kShortestScout = 24;
constexpr double kFirstScoutPerDefect = 0.25;
constexpr double kLongestScout = 1. / 3;  ///< Of a window.
/// When a transcript is refuted, and when it holds. So about one in twenty is refuted.
constexpr double kScoutGrows = 1.35;
constexpr double kScoutShrinks = 0.985;
/// Clusters span thinner slices too often.
constexpr uint32_t kLeastBoxRounds = 30;

// Waking.

/// Waiting this long for a unit that is awake is better than waking another, which costs both sides 27 µs.
constexpr Duration kShortWait = microseconds(300);
/// With this many streams, parcels come in bursts, and waking a unit for each takes a tenth of the units'
/// time. So they wait this long instead, unless a stream wants low latency. journal/decisions/wake-ups.md.
constexpr uint32_t kManyStreams = 32;
constexpr Duration kWaitAmongMany = milliseconds(2);

/// In a pool that polls, a chain's boxes are left to the lowest units for this long, so that the others fall
/// asleep and free their cores.
constexpr Duration kRightOfWay = microseconds(20);

/// How long a box polls for its neighbours before it sleeps. If that is less than a wake-up takes, the
/// neighbour falls asleep in its turn, and each of a window's hundred exchanges costs one. A busy host
/// takes a millisecond or two to wake a virtual core.
constexpr Duration kSpinForNeighbours = milliseconds(2);

// Late and dead units.

/// An attempt is late when twice its expected time and this much have passed since its last step: retrying
/// one that is only slow would waste its work. Both double with each attempt. A late grid is cancelled.
constexpr Duration kTimeout = milliseconds(10);
/// None of the kernel's steps takes half of an order's time. So after that half and this much without one, a
/// core has stalled, and a window's second attempt starts beside its first.
/// journal/decisions/grids-in-service.md.
constexpr Duration kStall = milliseconds(2);
/// A chain that is only there to save time gives up once a box has waited for longer than it has worked, by
/// this share of one unit's time or by a wake-up. It is tried once more at half its width.
constexpr double kPatience = 0.25;
constexpr Duration kLeastPatience = microseconds(300);
static_assert(kSpinForNeighbours <= kStall && kStall < kTimeout);
/// The same where the system may starve a worker, or a grid that was asked for would start from nothing.
constexpr Duration kLongTimeout = milliseconds(250);
/// A task that was late this often is probably a giant that didn't look like one. It is then bulk.
constexpr uint32_t kMostPromptAttempts = 3;
/// So is one whose clusters grow for long, once it has taken twice its expected CPU time and this much.
constexpr Duration kOverrun = milliseconds(2);
/// When the whole machine is short of cores every unit is late, and retrying makes it worse. So retries get
/// one part in this many of the units' time, and may run this far ahead of that.
constexpr uint32_t kWorkPerRetry = 20;
constexpr Duration kRetryCredit = milliseconds(500);
constexpr uint32_t kMostCrashes = 3;
/// Being killed isn't a task's fault, unless it exhausts memory. So it is only slowed down, from this count.
constexpr uint32_t kDeathsBeforeBackoff = 3;
/// From this count, the pool says so.
constexpr uint32_t kDeathsBeforeTrouble = 8;
/// A unit that is unresponsive for this long is replaced.
constexpr Duration kHungAfter = std::chrono::minutes(1);

// Other machines.

/// With this much waiting for each unit, a stream that takes this share of a pool spreads to other machines.
constexpr Duration kOutgrownPerUnit = milliseconds(2);
constexpr double kLeastLoadToBorrow = 0.25;
/// Another machine is given this much for each of its units, which covers a round trip, or a window for each.
constexpr Duration kBorrowedPerUnit = milliseconds(5);
/// A pool lends units to a grid only while its own streams take less than this share of its units' time.
constexpr double kMostLoadToLend = 0.5;
/// A model that a lender couldn't take is sent again after this long.
constexpr Duration kRestAfterRefusal = std::chrono::minutes(1);
/// A lender that declines is busy, and each order offered to it costs the network a window.
constexpr Duration kRestAfterDecline = milliseconds(100);
/// One that leaves a window with a clock unanswered for twice its time and `kLongestBox` is slow or stalls,
/// and gets no more of them for this long.
constexpr Duration kRestAfterSilence = std::chrono::seconds(3);
/// Boxes give their units back if their borrower is silent for twice their expected time and this much.
constexpr Duration kSilentBorrower = std::chrono::seconds(1);
/// Larger windows stay at home, which keeps the frames between machines small.
constexpr size_t kMostBorrowedBytes = size_t{512} << 10;

}  // namespace seamgrid::pool::policy
