#pragma once

#include <tuple>
#include <unordered_map>

#include "offline/detector_pairs.h"

namespace seamgrid {

/// Adds up what a user's graph says of a correction's edges, and a compiled model doesn't keep: their
/// weights, and any number of faults.
class EdgeSums {
 public:
  /// The two of a `DetectorPair`, the weight and the faults.
  using Row = std::tuple<int64_t, int64_t, double, std::vector<uint32_t>>;

  /// Throws `Error` unless all faults are below `fault_count`.
  EdgeSums(const std::vector<Row>& edges, uint32_t fault_count, const std::vector<uint32_t>& constant_faults);

  uint32_t fault_count() const { return fault_count_; }
  /// Returns the weight, and sets `faults` to packed bits. Throws `Error` if the graph lacks an edge.
  double sum(std::span<const DetectorPair> correction, Bytes& faults) const;

 private:
  struct Terms {
    double weight = 0;
    std::vector<uint32_t> faults;
  };

  const uint32_t fault_count_;
  Bytes constant_faults_;
  std::unordered_map<uint64_t, Terms> edges_;
};

}  // namespace seamgrid
