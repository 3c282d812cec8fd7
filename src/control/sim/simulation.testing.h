#pragma once

#include "control/sim/world.testing.h"

namespace seamgrid::sim {

struct Outcome {
  std::string violation;  ///< Empty if every promise held.
  std::map<std::string, uint64_t> counters;
};

/// One story. Streams are opened and deleted throughout, while nodes crash, are cut off, return with old,
/// empty, foreign or damaged disks, and are added and replaced. Then a majority must serve by itself, and
/// then all. Some stories go on to lose a majority's disks, and recover.
Outcome simulate(uint64_t seed, Bug bug = Bug::kNone, uint32_t replicas = 0);
/// What keeps a disk that has gone back from voting, where no running peer can tell.
enum class Guard : uint8_t { kNone, kSuspicion, kResumingWithAll };
/// No peer remembers more than a snapshot from the last second holds, so it passes for current.
enum class SnapshotAge : uint8_t { kSeconds, kLastSecond };

/// Again and again, a minority's disks go back to when others were cut off, and those start beside them
/// first.
Outcome simulate_rollbacks(uint64_t seed, Guard guard, SnapshotAge age = SnapshotAge::kSeconds);
/// All nodes but one go on from a backup, and the two histories are then merged.
Outcome simulate_fork(uint64_t seed);

}  // namespace seamgrid::sim
