#pragma once

#include <bit>
#include <map>
#include <optional>

#include "device/result_edges.h"
#include "device/shot_steps.h"
#include "model/probability.h"

namespace seamgrid::device {

/// Copies chances that results were read wrongly. Throws `Error` unless each is from 0 to ½.
void copy_flip_chances(std::span<const float> given, float* out);
void copy_flip_chances(std::span<const double> given, float* out);

/// Turns one shot's chances of wrong readout into its rounds' shifts (docs/soft-input.md). Immutable.
class SoftReadout {
 public:
  // A chance's *level* is its exponent and the next three bits. So it is known to 6%, or a third of a usual
  // weight.
  static constexpr uint32_t kLevels = 256;
  static constexpr int kLevelShift = 20;
  static constexpr int32_t kLowestBits = (std::bit_cast<uint32_t>(0.5F) >> kLevelShift) + 1 - kLevels;
  static uint32_t level_of(float chance) {
    return std::max(std::bit_cast<int32_t>(chance) >> kLevelShift, kLowestBits) - kLowestBits;
  }

  /// What an item's shifts depend on.
  struct Source {
    int32_t measurement;  ///< The first that flips it, as a negative offset from the end of its round's step.
    uint32_t others;      ///< In `others_`, or 0 if none does.
    uint32_t table;       ///< In `tables_`.
    bool operator==(const Source&) const = default;
  };
  /// Gives the shifts, as an item has them. `end` is past the chances of the round's step.
  struct Reader {
    const uint32_t* others;
    const uint16_t* tables;
    uint32_t operator()(const Source& source, const float* end) const {
      const float* const first = end + source.measurement;
      float chance = *first;
      if (source.others != 0) [[unlikely]] {
        for (const uint32_t* other = others + source.others; *other != 0; other++)
          chance = static_cast<float>(either(chance, first[*other]));
      }
      return tables[source.table + level_of(chance)];
    }
  };
  /// Each of a round's edges and offers that depends on a measurement, with the item that its shifts add to.
  /// The items rise.
  using Plan = std::vector<std::pair<Source, uint32_t>>;

  /// `model` was compiled from `dem`. Throws `Error` if they don't fit, or have no shots of this length.
  SoftReadout(const circuit::Circuit& circuit, std::string_view dem, const Model& model, Round shot_length);

  /// Why some result's chance can't replace the circuit's noise, with the remedy. It then changes no edge, so
  /// whatever isn't a stored stream must be refused.
  const std::optional<std::string>& flaw() const { return flaw_; }
  /// Whether a wrong result backs edges as one of several pieces, or as a herald. That takes kRevisedVersion.
  bool shifts_offers() const { return shifts_offers_; }
  /// The same graph, for rounds that hold the plans' items. Throws `Error` if the rule can't decode that.
  Model steer(const Model& model, Rule rule, bool keeps_windows = false) const;
  /// Throws `Error` if a result that no edge stands for has a chance, which would be ignored. The `chances`
  /// start with this round's step, and may run on into later shots. It spares each round whose start fewer
  /// than `lookahead` of them follow.
  void check_heeded(std::span<const float> chances, Round round, Round shot_length, uint64_t lookahead) const;
  Round shot_length() const { return shot_length_; }
  const ShotSteps& steps() const { return steps_; }
  /// The most measurements of earlier steps that a round reads.
  uint32_t lookback() const { return lookback_; }
  const Plan& plan(Round round, Round shot_length) const {
    return plans_[folding_.slot(round, shot_length)].items;
  }
  std::span<const EdgeChoice> choices(Round round, Round shot_length) const {
    return plans_[folding_.slot(round, shot_length)].choices;
  }
  /// The observables that any of those may flip. It has no words if there are none.
  const Words& chosen_observables() const { return chosen_observables_; }
  bool has_choices() const { return !chosen_observables_.empty(); }
  Reader reader() const { return {others_.data(), tables_.data()}; }

 private:
  class Planner;
  struct RoundPlan {
    Plan items;
    std::vector<EdgeChoice> choices;
    std::vector<uint32_t> edgeless;  ///< The results of its step that flip detectors, but shift no edge.
    bool operator==(const RoundPlan&) const = default;
  };

  ShotSteps steps_;
  Round shot_length_;
  std::optional<std::string> flaw_;
  bool shifts_offers_ = false;
  bool has_edgeless_ = false;
  uint32_t lookback_ = 0;
  Folding folding_;
  Words chosen_observables_;
  std::vector<RoundPlan> plans_;     ///< By `Folding::slot`.
  std::vector<uint32_t> others_{0};  ///< Offsets from an edge's first measurement, and then 0.
  std::vector<uint16_t> tables_;     ///< Each has an item's shifts for each level of chance.
};

}  // namespace seamgrid::device
