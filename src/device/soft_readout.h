#pragma once

#include <bit>
#include <map>
#include <optional>

#include "decode/rule.h"
#include "device/readout_noise.h"
#include "device/shot_steps.h"
#include "model/edge_chances.h"
#include "model/probability.h"

namespace seamgrid::device {

/// The same graph, steered. Throws `Error` if the rule can't decode that.
Model model_for_soft_readout(const Model& model, Rule rule);

/// Copies chances that results were read wrongly. Throws `Error` unless each is from 0 to ½.
void copy_flip_chances(std::span<const float> given, float* out);
void copy_flip_chances(std::span<const double> given, float* out);

/// Turns one shot's chances of wrong readout into its rounds' shifts (docs/soft-input.md). Use it from one
/// thread at a time.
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

  /// What an edge's shifts depend on.
  struct Source {
    int32_t measurement;  ///< The first that flips it, as a negative offset from the end of its round's step.
    uint32_t others;      ///< In `others_`, or 0 if none does.
    uint32_t table;       ///< In `tables_`.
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
  /// In edge order: each of a round's edges that a measurement flips, with the item that its shifts add to.
  using Plan = std::vector<std::pair<Source, uint32_t>>;

  /// `model` was compiled from `dem`. Throws `Error` if it has no edges for a noisy measurement.
  SoftReadout(const circuit::Circuit& circuit, ShotSteps steps, std::string_view dem, Model model,
              Round shot_length);

  const ShotSteps& steps() const { return steps_; }
  /// The most measurements of earlier steps that a round reads.
  uint32_t lookback() const { return lookback_; }
  /// It lasts as long as this does.
  const Plan& plan(Round round, Round shot_length);
  /// Valid until the next new plan.
  Reader reader() const { return {others_.data(), tables_.data()}; }

 private:
  /// A round, and a detector or an edge in it.
  using Place = std::pair<Round, uint32_t>;

  /// The rounds that may share a measurement with this one.
  std::pair<Round, Round> rounds_around(Round round, Round length) const;
  /// By each measurement that the round reads: all its detectors, in order.
  std::map<uint64_t, std::vector<Place>> find_detectors(Round round, Round length) const;
  std::optional<Place> find_edge(Place from, const Place* to, Round length) const;
  /// Those that flip just these detectors, or none.
  std::vector<Place> find_edges(std::vector<Place> detectors, Round length) const;
  Plan make_plan(Round round, Round length);
  /// For an edge whose chances include `own` for wrong readout, which has this level.
  uint32_t table_for(const StartChances& chances, double own, uint32_t own_level);

  const ShotSteps steps_;
  const Model model_;
  const EdgeChances chances_;
  const ReadoutNoise noise_;
  uint32_t lookback_ = 0;
  std::map<std::vector<uint64_t>, Plan> plans_;  ///< By all that they depend on.
  std::vector<uint64_t> key_;
  std::map<std::pair<StartChances, double>, uint32_t> table_places_;
  std::vector<uint32_t> others_{0};  ///< Offsets from an edge's first measurement, and then 0.
  std::vector<uint16_t> tables_;     ///< Each has an item's shifts for each level of chance.
};

}  // namespace seamgrid::device
