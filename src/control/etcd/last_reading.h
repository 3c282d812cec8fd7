#pragma once

#include <atomic>

#include "base/guarded.h"
#include "catalog/copy.h"
#include "control/control_messages.h"
#include "control/etcd/etcd.h"
#include "control/etcd/replay.h"

namespace seamgrid {

/// After a power loss, only etcd's files have the catalog's last changes, and etcd gives them up only with a
/// quorum. So a node that a recovery has stood down reads them itself.
///
/// Invariant: it starts no etcd and writes nothing, and what it reads goes to the recovery alone. So an
/// interruption lifts no guard.
class LastReading {
 public:
  /// The references must outlive this.
  LastReading(const ClusterFile& cluster, EtcdServer& server, const CatalogCopy& copy)
      : keys_(cluster), server_(server), copy_(copy) {}

  /// On the supervisor's thread. It reads once for each recovery, as soon as etcd has stopped.
  void step(const DiskAge& disk);
  /// For the recovery to that `Lineage::base`. Nothing until the node has read. Any thread may call it.
  std::optional<LastChanges> ask(uint64_t base);

 private:
  LastChanges read(const DiskAge& disk) const;
  /// Throws `Error` if the store is damaged.
  Catalog advanced(const Catalog& from, const EtcdReplay& replay, uint64_t revision) const;

  const CatalogKeys keys_;
  EtcdServer& server_;
  const CatalogCopy& copy_;
  std::atomic<uint64_t> wanted_for_ = 0;
  std::atomic<uint64_t> read_for_ = 0;
  Guarded<LastChanges> changes_;
};

}  // namespace seamgrid
