#pragma once

#include <cstddef>
#include <cstdint>

namespace seamgrid::splitting {

/// None of these but `kLeftOut` and `kMostRounding` can bias a run's estimate. They set its cost, its spread,
/// and how well intervals cover. journal/decisions/splitting.md has what was tried.
struct Policy {
  // Faults of one size are common from the rate up to which they make this share of all, or this many a shot.
  static constexpr double kCommonShare = 0.01;
  static constexpr double kCommonFaults = 0.1;
  static constexpr double kCommonSpread = 5;  ///< So are those that are rarer by no more than this.
  static constexpr double kClassSpread = 30;  ///< Of the rates in a rare class.
  static constexpr uint32_t kMostPinned = 3;  ///< Of one rare class.
  /// Shots with so many rare faults that they are this share of the failing ones are taken not to fail.
  static constexpr double kLeftOut = 1e-4;
  static constexpr double kMostRounding = 1e-3;  ///< Of the rate, from `Mechanisms::rounding`.
  static constexpr size_t kMostStrata = 200;
  /// A stratum with less than this share of the scouts' failures gets smaller runs, down to the other share.
  static constexpr double kMinorShare = 0.01;
  static constexpr double kLeastEffort = 0.125;
  static constexpr double kCountedShare = 1e-20;  ///< One with less than this is only counted cold.

  /// In a shot. Its graph is unrolled, at about 1.5 KB for each.
  static constexpr uint64_t kMostDetectors = 1'000'000;

  // Finding a ladder.
  static constexpr uint64_t kScoutingTries = 1000;
  static constexpr size_t kScouts = 32;
  static constexpr double kLeastHotChance = 0.008;
  /// Heat raises no mechanism above this. It is then as good as random.
  static constexpr double kMostRate = 2;
  /// Heralds count as erasures if this share of them come with an error.
  static constexpr double kLeastErasedShare = 0.2;
  static constexpr double kFirstStep = 0.03;  ///< In the logarithm of the heat.
  static constexpr double kSurvivors = 0.5;   ///< Of each step.
  /// Each about halves the rate, so this keeps it within a double's range.
  static constexpr size_t kMostSteps = 800;

  // A run of size 1 has these shots, and a larger one in proportion.
  static constexpr double kLeastShots = 16;
  static constexpr double kShotsPerStep = 2;
  /// A step that takes fewer than this from the average shot only changes the shots' weights.
  static constexpr double kMostReweighedFaults = 1;
  static constexpr size_t kStirs = 2;
  static constexpr double kRedrawnPerStep = 2;
  /// In a population, which then takes about 200 MB. A run that would have more stirs more instead.
  static constexpr double kMostFaults = 4e6;

  // A way of failing with one fault fewer than the usual is scarcer when hot, by a factor of the heat. So a
  // run has enough shots that one of that way would at most double its estimate, or else enough tries to draw
  // every such set of faults. Both allow for three in four being lost. See journal/decisions/few-faults.md.
  static constexpr double kShotsPerHeat = 4;
  static constexpr double kDrawsOfEachSet = 1;
  /// Decoding every pair of faults is surer, if they are no more than those tries, or than this.
  static constexpr double kMostPairs = 5e7;
  /// Failures are sought out if their share of the hot ones would be this much of their true share, or less.
  static constexpr double kScarce = 0.1;

  // Runs that are too small mostly fall short, and make up for it by a rare one that is far too high. No
  // interval from their spread would cover the truth. So trial runs, which never count, choose the size.
  static constexpr size_t kTrials = 12;
  /// Of the logarithms of the runs' estimates.
  static constexpr double kWantedVariance = 0.3;
  /// Trials that call for more than this are done again, at a size that is larger by the other.
  static constexpr uint32_t kMostGrowth = 8;
  static constexpr uint32_t kRetrialGrowth = 3;
  static constexpr uint32_t kMostSize = 1 << 15;

  // An estimate is given only from so many runs, and with so small a standard error.
  static constexpr uint64_t kLeastRuns = 24;
  static constexpr double kMostRelativeError = 0.25;
  /// Runs that lack their rare high ones are both low and alike. So an interval's upper end allows for one
  /// more, which exceeds their mean by this multiple of it.
  static constexpr double kUnseenExcess = 6;
};

static_assert(Policy::kScoutingTries * Policy::kLeastHotChance >= 5, "luck would pick the heat");

}  // namespace seamgrid::splitting
