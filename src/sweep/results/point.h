#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "sweep/check/tally.h"
#include "sweep/run/stream_plan.h"

namespace seamgrid {

/// One row of a sweep's results: all shots of one user with one model, shot length and rule.
struct SweepPoint {  // NOLINT(bugprone-exception-escape): the destructor of a JSON value allocates.
  /// Covers the model, the rule and its version, the window and the metadata, and never the seed.
  std::string strong_id;
  std::string rule;
  nlohmann::json metadata;
  Tally tally;

  /// The rounds of a shot, or kEndless.
  Round rounds() const { return metadata.at("rounds"); }
};

/// The point that an entry's shots belong to, with an empty tally. `model_id` is `Model::id`.
SweepPoint point_of(const StreamEntry& entry, const Model& model, const std::string& model_id,
                    Round shot_length);

/// A logical error rate with its 95% confidence interval.
struct ErrorRate {
  enum class Flag : uint8_t {
    kNone,
    kTooFewShots,
    kNoErrors,   ///< Only `high` means anything.
    kEndless,    ///< One long shot tells nothing of a rate.
    kSaturated,  ///< Shots may be failing half the time, which any rate per round above `low` would explain.
  };
  Flag flag = Flag::kNone;
  double per_shot = 0;
  double per_round = 0;
  double low = 0;  ///< Per round, like the next.
  double high = 0;
};

ErrorRate error_rate(const SweepPoint& point);
std::string_view flag_name(ErrorRate::Flag flag);

}  // namespace seamgrid
