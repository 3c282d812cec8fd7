#pragma once

#include <optional>
#include <string_view>

#include "model/model.h"
#include "sweep/check/tally.h"
#include "sweep/splitting/split_tally.h"

namespace seamgrid {

/// A chance, with its 95% confidence interval.
struct Estimate {
  double value = 0;
  double low = 0;
  double high = 0;
};

struct ErrorRate {
  enum class Flag : uint8_t {
    kNone,
    kTooFewShots,
    kNoErrors,    ///< Only the intervals' `high` means anything.
    kEndless,     ///< One long shot tells nothing of a rate.
    kSaturated,   ///< Some observable may be a coin's toss, which any rate per round above `low` would
                  ///< explain.
    kTooFewRuns,  ///< Of splitting.
  };
  Flag flag = Flag::kNone;
  Estimate per_shot;
  /// The chance that a round flips any observable. Nothing if a shot's rounds aren't known.
  std::optional<Estimate> per_round;
  /// Set if there may be several observables, and nothing counted which of them failed. `per_round` then
  /// covers every way for them to fail together, and has the value of this, for independent ones.
  std::optional<Estimate> per_round_if_independent;
  /// How they fail together matters more than chance does. So the value of `per_round` is only a guess, and
  /// must not be shown.
  bool has_only_a_range_per_round = false;
};

/// `rounds` are those of a shot, or kEndless. `observables` is 0 if their number isn't known.
/// journal/decisions/sweep-results.md derives the rate per round.
ErrorRate error_rate(const Tally& tally, std::optional<Round> rounds, uint32_t observables);
/// The same from runs of splitting. The interval is from their spread.
ErrorRate split_rate(const SplitTally& tally, std::optional<Round> rounds, uint32_t observables);
std::string_view flag_name(ErrorRate::Flag flag);

}  // namespace seamgrid
