#pragma once

// A set of detectors is known by the XOR of a 64-bit hash of each one's *site*: its round in the stream,
// shifted left by `EdgeEnds::detector_bits`, plus its index, modulo 2^32. Flipping a detector twice cancels,
// as it does in a syndrome, and two different sets agree with a chance of about 2^-64.

#include "base/lanes/instruction_set.h"
#include "noise/simulated_device.h"
#include "rounds/batch.h"

namespace seamgrid {

using Fingerprint = uint64_t;

/// Of the defects of the rounds from `first` on, in any order.
Fingerprint fingerprint_defects(const SimulatedDevice& device, Round first, RoundsView defects,
                                InstructionSet set = default_instruction_set());

/// Of both ends of the edges of the rounds from `first` on. Also flips their observables in `observables`,
/// which has words for each shot that they touch. Throws `Error` if the model lacks a round's last edge.
Fingerprint fingerprint_edges(const SimulatedDevice& device, const Position& first, Round shot_length,
                              RoundsView edges, std::span<uint64_t> observables,
                              InstructionSet set = default_instruction_set());

/// Of the ends that some edges of the round `at` have in the next round. Throws `Error` if the model lacks
/// one.
Fingerprint fingerprint_carried(const SimulatedDevice& device, const Position& at, Round shot_length,
                                std::span<const EdgeIndex> edges);

}  // namespace seamgrid
