#pragma once

#include <functional>

#include "catalog/changes.h"
#include "catalog/index.h"
#include "runtime/failure_detector.h"

namespace seamgrid {

/// Gives a dead node's place in its streams to other nodes, a few streams at a time. Of a stream's lively
/// replicas the one with the lowest id acts, and only if they are a majority. It is told the time.
class Replacer {
 public:
  /// Each move copies a stream's unread rounds, and perhaps its model, beside the running streams.
  static constexpr size_t kMostMoves = 4;

  /// Without `replicas` every node has every stream, and there is nothing to do.
  Replacer(NodeId self, const ClusterFile& cluster)
      : self_(self), replicas_(cluster.replicas), dead_after_(from_seconds(cluster.limits.replace_after_s)) {}

  /// The moves to ask for now. Asking twice does no harm. Call it a few times a second.
  std::vector<ReplaceReplica> review(const IndexedCatalog& catalog, const FailureDetector& detector,
                                     Time now);
  /// The nodes that the detector should watch meanwhile, since only a lively one is given a stream.
  const std::vector<NodeId>& candidates() const { return candidates_; }

 private:
  void find_candidates(const Catalog& catalog, NodeId dead, const FailureDetector& detector, Time now);

  const NodeId self_;
  const size_t replicas_;
  const Duration dead_after_;
  std::vector<NodeId> candidates_;
};

}  // namespace seamgrid
