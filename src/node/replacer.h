#pragma once

#include <set>

#include "catalog/cells.h"
#include "catalog/changes.h"
#include "catalog/index.h"
#include "runtime/failure_detector.h"

namespace seamgrid {

/// Gives other nodes the place of a replica that is dead, or that shares a rack or a machine with another
/// needlessly. It moves a few streams at a time, by one replica each. The first of a stream's lively replicas
/// acts, and only if those that stay are a majority. It is told the time.
class Replacer {
 public:
  /// Without `replicas` every node has every stream, and there is nothing to do.
  Replacer(NodeId self, const ClusterFile& cluster)
      : self_(self), replicas_(cluster.replicas), dead_after_(from_seconds(cluster.limits.replace_after_s)) {}

  /// Call it at each change of the catalog, and at first with all its streams.
  void follow(const Catalog& catalog, const std::vector<StreamId>& changed);
  /// The moves to ask for now. Asking twice does no harm. Call it a few times a second.
  std::vector<ReplaceReplica> review(const IndexedCatalog& catalog, const FailureDetector& detector,
                                     Time now);
  /// The nodes that the detector should watch meanwhile, since only a lively one is given a stream.
  const std::vector<NodeId>& candidates() const { return candidates_; }

 private:
  struct Review;

  void classify(const Catalog& catalog, StreamId id);
  Crowding least_crowding(size_t copies);
  void find_candidates(size_t copies, const FailureDetector& detector, Time now);

  const NodeId self_;
  const size_t replicas_;
  const Duration dead_after_;
  // As of the last `follow`.
  std::map<NodeId, Member> members_;
  Cells cells_{members_, 0};
  std::map<size_t, Crowding> least_crowding_;  ///< Those worked out so far.
  std::set<StreamId> own_;                     ///< Invariant: exactly those whose `replicas` has this node.
  std::set<StreamId> crowded_;                 ///< Invariant: those of `own_` above their `least_crowding`.
  std::vector<NodeId> candidates_;
};

}  // namespace seamgrid
