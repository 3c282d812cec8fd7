#pragma once

#include <cmath>

#include "base/backoff.h"

namespace seamgrid {

/// The times and sizes by which streams move between generators. journal/decisions/hand-over.md has the
/// reasons.
struct TakeoverPolicy {
  using Ms = std::chrono::milliseconds;

  /// What a mean with that `memory` keeps of its past, over a `gap`.
  static double fading(Duration gap, Duration memory) {
    return std::exp(-to_seconds(gap) / to_seconds(memory));
  }

  /// A generator that wakes later than this has been stalled, and knows for how long.
  static constexpr Duration kTick = Ms(10);
  static constexpr Duration kBeat = Ms(50);
  /// A consumer speaks to every replica this often.
  static constexpr Duration kClientsSpeakEvery = Ms(100);

  // Progress.

  /// A stream that has shown no progress for this long may be taken, and a generator that has sent no beat
  /// for as long is away.
  static constexpr Duration kPatience = Ms(250);
  /// One that sends neither beats nor rounds is away sooner, unless its own beats have lately been delayed.
  /// journal/decisions/short-gaps.md.
  static constexpr Duration kSilence = Ms(120);
  /// On full links, beats wait behind rounds, and each takeover adds more. So both take this many times the
  /// worst recent delay of most peers' beats, if that is longer.
  /// journal/bugs/log/bug-a_power_loss_starts_no_storm_of_takeovers.md.
  static constexpr int kPatiencePerDelay = 4;
  static constexpr Duration kDelayMemory = Ms(8000);
  /// A stream that has been held up for this long is given up to those that keep up, however fit its own
  /// generator seems. A machine that loses only its large packets can't tell that it is to blame.
  static constexpr Duration kStuckAfter = Ms(5000);
  /// For each generator before it that could take a stream, a generator waits this long.
  static constexpr Duration kTurn = Ms(150);
  /// And this long for a stream's first replica that is starting, if nobody has had the stream yet.
  static constexpr Duration kTurnOfAStarter = Ms(1000);
  /// Before the clocks start there is no hurry, and machines stall as they load. So a first replica gets the
  /// time to load its devices, and this is both the patience and the turn.
  static constexpr Duration kTurnOfALoader = Ms(30'000);
  static constexpr Duration kWhileOpening = Ms(2000);
  static constexpr Duration kNameHeirsEvery = Ms(500);
  static constexpr Duration kRestPerHeir = Ms(1);
  /// A stream's heirs are sent a baton every 50 ms, since all that follows it would be decoded again. With
  /// many streams, they wait this long for each.
  static constexpr Duration kRestPerBaton = std::chrono::microseconds(200);
  static constexpr Duration kCursorAge = Ms(1000);
  /// A bid that hasn't won by then is dropped. The next gets twice as long, since after an outage every
  /// replica's promise carries a long tail of rounds.
  static constexpr Backoff kBidTimeout{Ms(4000), Ms(64'000)};

  // Fitness. See `Lateness`.

  static constexpr Duration kPrompt = Ms(10);
  /// A commit takes several trips. A correction comes in about 1.7 times this.
  static constexpr Duration kPromptCommit = Ms(20);
  static constexpr Duration kLongestDelay = Ms(2000);
  /// A longer wait makes no more rounds late. So one long stall doesn't pass for worse than a machine that
  /// always stutters.
  static constexpr Duration kLongestStall = Ms(40);
  static constexpr Duration kLatenessMemory = Ms(2000);
  /// A peer is a mate if it shares more than this part of as many streams as any does.
  static constexpr double kMatesShare = 1.0 / 3;
  /// A bound on a machine's lateness, given the median machine's.
  struct Bound {
    double times;
    double plus;
    constexpr double at(double median) const { return times * median + plus; }
  };
  /// One that stalls for 40 ms twice a second passes this, and one that does so once doesn't.
  static constexpr Bound kLate{2, 0.06};
  /// One that stalls for 40 ms once a second stays above this.
  static constexpr Bound kCalm{1.5, 0.025};
  /// A longer write counts no more. A fifth of the time in those passes the bound, as do steady ones of 16
  /// ms.
  static constexpr Duration kDiskStall = Ms(100);
  static constexpr Bound kSlowDisk{2, 0.6};
  /// Streams that are no later than this keep up.
  static constexpr double kKeepingUp = 0.25;
  /// For how long a machine must have had a majority to be fit.
  static constexpr Duration kProving = Ms(2000);
  /// And no more than this share of its replicas may be cold.
  static constexpr double kMostCold = 0.05;
  /// One that has given up work may only seem well, so it must be calm for this long. That doubles with each
  /// relapse, and holds for a generator that has ended too.
  static constexpr Backoff kProbation{Ms(8000), Ms(256'000)};
  static constexpr Duration kRelapseWithin = Ms(30'000);
  /// `sound_for` includes the `last` probation.
  static Duration next_probation(Duration last, Duration sound_for) {
    return kProbation.after(sound_for < last + kRelapseWithin ? last : Duration());
  }
  /// For the latter, while its help is wanted. A machine that has just started stalls for some ten seconds.
  static constexpr int kShortenedBy = 4;
  /// A node's speed is a mean over this time. It changes its share of the work once it is off by this factor.
  static constexpr Duration kSpeedMemory = Ms(8000);
  static constexpr double kSpeedStep = 1.3;
  static constexpr Duration kIdleSpeedMemory = Ms(30'000);

  // Load, as the share of its units' time that a machine uses. They take under half of its CPU time, and
  // lateness is steep in that.

  /// Below this, more work makes no stream late. So a `Relief`'s plea starts here,
  static constexpr double kBusy = 0.3;
  /// and is at once so much higher for each unit by which its lateness is over the usual.
  static constexpr double kPleaAtOnce = 0.1;
  /// It rises further by so much for each unit beyond the tolerated, and fades while the machine is calm,
  static constexpr double kPleaPerSecond = 0.2;
  static constexpr double kTolerated = 0.1;
  static constexpr Duration kPleaMemory = Ms(30'000);
  /// and ends here, where all streams would be late.
  static constexpr double kFull = 0.5;
  /// A machine that passes this would be late with any share, and pleads for that at once.
  static constexpr Bound kHopeless{2, 0.6};
  /// One whose own stalls pass this makes every stream miss, so it may fill a majority further still.
  /// A machine that is only full stays below it.
  static constexpr Bound kStalling{2, 0.3};
  static constexpr double kFullest = 0.7;
  /// The level falls by so much for each unit by which a mate that has taken work is later than the giver.
  static constexpr double kYieldPerSecond = 0.5;
  /// So many machines always keep their whole shares.
  static constexpr size_t kFewest = 2;
  /// A late machine's share changes by no less than this.
  static constexpr double kShareStep = 0.2;
  /// If the usual stream gets later than this beside a machine that has given up work, its mates are left
  /// that part of the work that they had then. That lasts long, since each new try may overload them all.
  static constexpr double kOverloaded = 2;
  static constexpr double kBelowOverload = 0.9;
  static constexpr Duration kOverloadMemory = Ms(600'000);
  /// Beyond this, a machine whose cell is short sheds streams to other cells.
  static constexpr double kStrained = 0.34;

  // Steadiness: the mean delay of a generator's wake-ups, in ms, beside the steadiest machine's.

  static constexpr Duration kJitterMemory = Ms(10'000);
  static constexpr Bound kSteady{1.5, 0.1};
  static constexpr Bound kUnsteady{2, 0.2};
  /// A host that is this busy would make streams late again. Without any, only the wake-ups show it.
  static constexpr Bound kCrowded{2, 0.4};
  /// A stream whose windows are this many times the mean is *fragile*. They take so long that a short stall
  /// makes them late, and are so few that three late ones are 1%. It is kept on steady machines.
  static constexpr uint64_t kFragileFrom = 2;
  /// A move may make one of its windows late too.
  static constexpr Duration kFragileRests = Ms(20'000);

  // Hand-overs.

  /// Work is evened out only between machines that differ by more than this part of the busier one's.
  static constexpr double kSlack = 0.15;
  /// Once it is busy, the fullest machine limits the load that all can hold.
  static constexpr double kSlackWhenBusy = 0.06;
  /// A stream with less than this part of its machine's work is small.
  static constexpr double kSmallShare = 0.01;
  /// To even out the work, a generator offers one stream this often, and takes one twice as often.
  static constexpr Duration kOfferEvery = Ms(200);
  /// It leaves a stream alone for this long after the clocks' start, or its last move.
  static constexpr Duration kSettle = Ms(5000);
  /// Of a machine that is shunned.
  static constexpr size_t kOffersAtOnce = 32;
  static constexpr Duration kOfferLifetime = Ms(2000);
  /// About what a hand-over takes. A stream stops just after a batch, unless the next is further off.
  static constexpr Duration kHandOver = Ms(30);
  /// One late window is 1% of a stream that has few. So if they last twice this, it doesn't stop this near to
  /// the end of one.
  static constexpr Duration kClearOfWindow = Ms(120);
  /// A generator that has stopped a stream waits this long for the last corrections.
  static constexpr Duration kLongestDrain = Ms(100);
  /// Its successor goes back to the saved cursor after this.
  static constexpr Duration kAwaitBaton = Ms(250);
  /// In cores. A stream without a clock takes what is left.
  static constexpr double kUnknownWork = 0.1;

  // Shedding to other cells.

  /// A generator asks one of its stand-ins this often.
  static constexpr Duration kAskEvery = Ms(200);
  /// For the catalog's change, the copy of the stream and its model, and the hand-over.
  static constexpr Duration kPromiseLifetime = Ms(20'000);
  /// A stream with less than this part of its machine's work isn't worth all that.
  static constexpr double kLeastShareToShed = 0.015;
  /// Cells are evened out no finer than this, since each stand-in adds links.
  static constexpr double kSlackOfCells = 0.06;
  /// Each stream that it names has at most this part of the last one's work.
  static constexpr double kChoiceStep = 0.75;

  static_assert(kSlackWhenBusy < kSlack && kBusy < kStrained && kStrained < kFull &&
                kLate.plus < kStalling.plus && kOfferLifetime < kPromiseLifetime);
  static_assert(2 * kClearOfWindow + kLongestDrain < kOfferLifetime);
  static_assert(kTick < kBeat && 2 * kClientsSpeakEvery < kPatience && 4 * kBeat < kPatience);
  static_assert(2 * kBeat < kSilence && kSilence < kPatience);
  static_assert(2 * kBeat < kTurn, "a bid is heard of before the next one's turn");
  static_assert(kPatience + kBeat + kTurn < Ms(500), "two machines may fall silent at once");
  static_assert(kProbation.first >= kShortenedBy * kProving);
  static_assert(kLatenessMemory < kProbation.first && kKeepingUp < kOverloaded);
  static_assert(kSteady.times < kUnsteady.times && kSteady.plus < kUnsteady.plus);
  static_assert(kCalm.times <= kLate.times && kCalm.plus < kLate.plus && kCalm.times >= 1);
  static_assert(kHandOver + kLongestDrain < kAwaitBaton && kAwaitBaton < kOfferLifetime);
};

}  // namespace seamgrid
