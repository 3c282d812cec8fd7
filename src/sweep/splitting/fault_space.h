#pragma once

#include "decode/rule.h"
#include "noise/simulated_device.h"
#include "sweep/splitting/mechanisms.h"

namespace seamgrid::splitting {

struct Fault {
  uint32_t round;
  uint32_t mechanism;
  uint32_t rank : 24;   ///< Random. The lowest of a group is its first.
  uint32_t source : 8;  ///< Which of a mixture's heated processes drew it.
  static constexpr size_t kSources = 256;
};
/// All that happened in one shot, in any order.
using Faults = std::vector<Fault>;

/// Throws `Error` if shots of this length are too large to split.
void check_shot_size(const Model& model, Round shot_length);

/// The faults that shots of one length can have.
struct FaultSpace {
  /// `device` must outlive it.
  FaultSpace(const SimulatedDevice& device, Round shot_length, Rule rule);

  uint32_t rounds() const { return table_of.size(); }
  const Mechanisms& of_round(uint32_t round) const { return tables[table_of[round]]; }
  /// Of one of the model's edges, as detectors of the shot. The boundary comes after the last.
  std::array<uint32_t, 2> ends_of(const Edge& edge, uint32_t round) const {
    const uint32_t from = first_detector[round] + edge.from;
    if (edge.far == Far::kBoundary) return {from, first_detector.back()};
    return {from, first_detector[round + (edge.far == Far::kNextRound)] + edge.to};
  }

  const SimulatedDevice& device;
  const bool is_guided;                  ///< Whether the rule uses heralds and correlations.
  std::vector<Mechanisms> tables;        ///< As in `SimulatedDevice::noise`.
  std::vector<uint32_t> table_of;        ///< By round.
  std::vector<uint32_t> first_detector;  ///< By round, and last the total.
  /// By table and mechanism: whether it fires a herald that the rule uses.
  std::vector<std::vector<bool>> heralded;
};

}  // namespace seamgrid::splitting
