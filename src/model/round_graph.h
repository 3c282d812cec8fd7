#pragma once

#include <span>
#include <vector>

#include "model/graph/buckets.h"
#include "model/model.h"

namespace seamgrid {

/// The edges that stay within one round and can grow.
class RoundGraph {
 public:
  static constexpr uint32_t kUnreached = UINT32_MAX;

  RoundGraph(uint32_t detectors, std::span<const Edge> edges);

  /// Continues a breadth-first search from `sources`, whose `hops` are set, through detectors whose `hops`
  /// are kUnreached. Returns all that it visited, nearest first.
  std::vector<DetectorIndex> spread(std::vector<DetectorIndex> sources, std::span<uint32_t> hops) const;

 private:
  Buckets<DetectorIndex> neighbours_;
};

}  // namespace seamgrid
