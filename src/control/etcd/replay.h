#pragma once

#include "base/file.h"
#include "catalog/keys.h"
#include "control/etcd/report.h"

namespace seamgrid {

/// What a member's store would hold if all of its log were committed.
struct EtcdReplay {
  /// In order. Up to `compacted` it may have only the last write of each key, and no deletions.
  std::vector<EtcdEntry> writes;
  uint64_t compacted = 0;
  /// The last revision that the member knew to be committed. A later one may have been confirmed to a client,
  /// or overwritten by another leader.
  uint64_t committed = 0;
  uint64_t revision = 0;
  RaftPosition log_end;

  /// The keys under `prefix`, as of a revision that isn't before `compacted`.
  EtcdListing list(const std::string& prefix, uint64_t as_of) const;
};

/// Applies the log in a stopped member's directory to its store, as etcd would once it had a quorum. It
/// writes nothing. Throws if the files are missing or damaged.
EtcdReplay replay_etcd(const Path& data);

}  // namespace seamgrid
