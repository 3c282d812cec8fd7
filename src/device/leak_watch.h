#pragma once

#include <map>
#include <optional>

#include "base/fields.h"
#include "model/model.h"

namespace seamgrid::device {

/// Finds the leaks that a soft shot's windows can't outlast. A leaked check is a free path in time. If one
/// runs from a junction through a buffer, that window can't see the leak's end, and has to guess.
class LeakWatch {
 public:
  struct State {
    /// By detector of the next round: the rounds of the leak that reaches it, less what sound ones repaid.
    std::map<DetectorIndex, uint32_t> leaks;
    std::optional<Round> guess_at;  ///< The round that completes the first window beside such a junction.
    SG_FIELDS(leaks, guess_at)
  };

  /// Nothing if such shots are one window.
  static std::optional<LeakWatch> of(const Model& model, Round shot_length);

  /// Takes a shot's next round, with its shifts (rounds/steering.h).
  void follow(Round round, Round shot_length, std::span<const uint32_t> shifts, State& state) const;
  /// Throws `Error` if the round that was just followed may bring a correction that rests on a guess.
  void check(Round round, Round shot_length, const State& state) const;

 private:
  explicit LeakWatch(const Model& model);

  /// For an edge in time that isn't nearly free with this shift.
  uint32_t repaid_by(const Edge& edge, int shift) const;

  Model model_;
  uint32_t longest_;  ///< The longest leak that a buffer allows for.
  /// What a sound round repays. So a leak with short breaks counts as one, and the part of the buffer that
  /// is for sound rounds repays `longest_`.
  uint32_t repaid_;
};

}  // namespace seamgrid::device
