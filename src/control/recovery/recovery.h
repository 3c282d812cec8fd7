#pragma once

#include "catalog/recovery.h"
#include "control/administration.h"

namespace seamgrid {

struct GivenUpStream {
  StreamRecord record;
  std::set<NodeId> nodes;
};

/// What a recovery would do, or has done.
struct RecoveryReport {
  std::vector<NodeId> present;
  std::vector<NodeId> absent;
  /// Those of them that began to answer during the recovery.
  std::vector<NodeId> appeared;
  /// The absent, and the nodes that don't follow the catalog. None of them can say what the catalog lacks.
  std::vector<NodeId> unsettled;
  /// The absent that the cluster file doesn't name. Nothing tells whether the file is old, or the disks are.
  std::vector<NodeId> unnamed;
  bool awaits_unnamed = false;  ///< See `awaits_unnamed_machine`.
  /// The machines that were added after every disk of some stream was copied. They are given the
  /// streams, unless some node is `absent`, and so may have later placements.
  std::vector<NodeId> added;
  /// Beside a sound catalog, the silent machines that would be among those.
  std::vector<NodeId> missing;
  /// Those of `gone` that are members, or whose certificates still work. Those are revoked in the end.
  std::vector<NodeId> left;
  /// The others of `gone` whose certificates work. Some file lists them, or the cluster is healthy and never
  /// knew them.
  std::vector<NodeId> spared;
  /// Nothing if the catalog is sound.
  std::optional<RebuiltCatalog> rebuilt;
  /// No quorum vouches for it, so it lacks any change that only the absent, or disks now lost, have had.
  bool may_lose_changes = false;
  /// The streams that may have lost rounds or cursors.
  std::map<StreamId, StreamRecord> in_doubt;
  /// Streams that a journal holds and the rebuilt catalog lacks, since the first release saved them unnamed.
  std::set<StreamId> nameless;
  /// By id and token, the streams whose rounds some node has set aside for another history's.
  std::map<std::pair<StreamId, uint64_t>, GivenUpStream> given_up;
  /// For each node, how many more it has set aside than it lists.
  std::map<NodeId, uint64_t> more_given_up;
  /// See `rival_runs`. No recovery can keep them.
  RunsByJob runs_left_out;

  bool takes_in_added() const { return !added.empty() && absent.empty(); }
  bool has_work() const {
    return rebuilt || takes_in_added() || !left.empty() || !in_doubt.empty() || !given_up.empty();
  }
};

/// `seamgrid recover`: brings a cluster back with what its disks hold, when a majority's data is old or gone.
/// It can be interrupted and run again.
class Recovery {
 public:
  /// `gone` has the members that the operator says have left for good.
  Recovery(Administration& cluster, std::set<NodeId> gone) : cluster_(cluster), gone_(std::move(gone)) {}

  /// Changes nothing. Throws `Error` if the nodes that answer are too few, or have nothing to recover from.
  RecoveryReport examine();
  /// Returns once the nodes that answered serve. `report` gains what it finds on the way, and `on_doubts`
  /// is called before any of those streams gives up what it has lost. Returns false as soon as an absent node
  /// has `appeared`, which may have the newest data: `examine` and `run` again then. Each node causes that
  /// once.
  bool run(RecoveryReport& report, const std::function<void()>& on_doubts);

 private:
  enum class Resumption : uint8_t {
    kDone,
    kMissedMove,  ///< Some journal has a move that the rebuilt catalog lacks.
    kNodeAppeared,
  };

  ClusterStatus status() const;
  /// Like `Administration::wait_for`, but a timeout says what `last`, as `done` left it, shows to be amiss.
  void wait_for(std::string_view what, const ClusterStatus& last, const std::function<bool()>& done) const;
  /// Stops every etcd, so that no change is made after the copies are read. `now` gets those copies.
  std::map<NodeId, LastChanges> stand_down(const RecoveryReport& report, ClusterStatus& now) const;
  void rebuild_catalog(RecoveryReport& report) const;
  /// Only if it `may_give_up` does it end for a missed move.
  Resumption resume_streams(RecoveryReport& report, const std::function<void()>& on_doubts, bool may_give_up);

  Administration& cluster_;
  const std::set<NodeId> gone_;
  // Over all looks so far.
  std::set<NodeId> heard_;
  bool has_found_work_ = false;
};

}  // namespace seamgrid
