#pragma once

#include <atomic>

#include "base/guarded.h"
#include "catalog/copy.h"
#include "catalog/keys.h"
#include "control/etcd/etcd.h"

namespace seamgrid {

/// After a power loss, only etcd's logs have the catalog's last changes, and only a quorum gives them up. So
/// a recovery starts the members that it has stopped once more, old and suspect ones too, just to read them.
///
/// Invariant: the node neither follows that etcd nor writes to it. It has stood down before, its supervisor
/// rests meanwhile, and what it reads goes to the recovery alone. So an interruption lifts no guard.
class LastReading {
 public:
  /// A reading ends by itself this long after its last order.
  static constexpr Duration kLease = std::chrono::seconds(20);

  /// The references must outlive this.
  LastReading(const ClusterFile& cluster, NodeId self, Etcd& etcd, EtcdServer& server,
              const CatalogCopy& copy)
      : keys_(cluster), self_(self), etcd_(etcd), server_(server), copy_(copy) {}

  /// On the supervisor's thread. Returns false if no reading is under way, so that it is the supervisor's
  /// turn.
  bool step(Time now);

  // Any thread may call these.

  /// For the recovery to that `Lineage::base`. `voters` start their etcd, and without any the reading ends.
  /// Returns whether this node has read what it can.
  bool order(uint64_t base, std::vector<Member> voters, Time now);
  /// The node's copy with the changes that it lacked. Null if there were none, or the copy has gone on since.
  std::shared_ptr<const Catalog> catalog() const;

 private:
  struct Order {
    uint64_t base = 0;
    std::vector<Member> voters;
    Time until;
  };

  /// Throws `Unavailable` if that member has no quorum.
  void read_through(const Member& voter);

  const CatalogKeys keys_;
  const NodeId self_;
  Etcd& etcd_;
  EtcdServer& server_;
  const CatalogCopy& copy_;
  Guarded<Order> order_;
  std::atomic<uint64_t> read_for_ = 0;  ///< The last base for which it has read.
  Guarded<std::shared_ptr<const Catalog>> catalog_;

  // Only `step` uses the rest.
  bool has_started_etcd_ = false;
  size_t turn_ = 0;
};

}  // namespace seamgrid
