#pragma once

// A chain of links flips an observable and no detector.

#include "sweep/splitting/fault_process.h"

namespace seamgrid::splitting {

/// A mechanism with one or two detectors. A chain fails when half of its links do, so its chance goes as the
/// product of the square roots of their rates.
struct Link {
  std::array<uint32_t, 2> ends;
  uint64_t observables;  ///< A hash that adds up as they do.
  double rate;

  double cost(double heat) const { return -std::log(-std::expm1(-4 * heat * rate)) / 2; }
  uint32_t other_end(uint32_t end) const { return ends[0] ^ ends[1] ^ end; }
};

uint64_t hash_of(std::span<const uint64_t> observables);

/// The cheapest way from a detector to its root: the boundary, or else the first detector that it can reach.
struct Way {
  double cost = INFINITY;
  uint64_t observables = 0;
  const Link* first = nullptr;
  uint32_t length = 0;
};

/// By detector.
std::vector<Way> cheapest_ways(const std::vector<Link>& links, uint32_t boundary, double heat);

struct Chain {
  uint32_t length;
  double cost;
  const Link* closing;  ///< The chain is this, and the ways from its two ends.
  auto operator<=>(const Chain&) const = default;
};

/// Sorted.
std::vector<Chain> chains_of(const std::vector<Link>& links, const std::vector<Way>& ways, double heat);

FaultProcess faults_that_touch(const FaultSpace& space, const std::vector<bool>& detectors);

}  // namespace seamgrid::splitting
