#pragma once

// A chain of links flips an observable and no detector.

#include "sweep/splitting/fault_process.h"

namespace seamgrid::splitting {

struct Link {
  std::array<uint32_t, 2> ends;  ///< Only the second may be the boundary.
  uint64_t observables;          ///< A hash that adds up as they do.
  double cost;
};

inline uint32_t other_end(std::array<uint32_t, 2> ends, uint32_t end) { return ends[0] ^ ends[1] ^ end; }

/// A chain fails when half of its links do, so its chance goes as the product of the square roots of their
/// rates. But it takes an erasure on every link. This is minus the logarithm of a link's factor.
double link_cost(double rate, double heralded_rate = 0);

uint64_t hash_of(std::span<const uint64_t> observables);

/// The cheapest way from a detector to its root: the boundary, or else the first detector that it can reach.
struct Way {
  double cost = INFINITY;
  uint64_t observables = 0;
  const Link* first = nullptr;
  uint32_t length = 0;
  uint32_t root = 0;
};

/// By detector.
std::vector<Way> cheapest_ways(const std::vector<Link>& links, uint32_t boundary);

/// By detector: the least cost of a chain through it, or infinity. Each link's `observables` must be 0 or 1.
/// Where no way leads to the boundary, all get that of the chains through their root.
std::vector<double> cheapest_chains_through(const std::vector<Link>& links, uint32_t boundary);

struct Chain {
  uint32_t length;
  double cost;
  const Link* closing;  ///< The chain is this, and the ways from its two ends.
  auto operator<=>(const Chain&) const = default;
};

/// Sorted.
std::vector<Chain> chains_of(const std::vector<Link>& links, const std::vector<Way>& ways);

FaultProcess faults_that_touch(const FaultSpace& space, const std::vector<bool>& detectors);

}  // namespace seamgrid::splitting
