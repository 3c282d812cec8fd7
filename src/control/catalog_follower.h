#pragma once

#include <atomic>
#include <deque>

#include "catalog/copy.h"
#include "catalog/edit.h"
#include "control/catalog_result.h"
#include "control/etcd/etcd.h"

namespace seamgrid {

/// Keeps a node's copy of the catalog up with etcd, and makes the node's changes. Requests that arrive
/// together share one transaction.
class CatalogFollower {
 public:
  /// See catalog/plans.h. It is run on a current catalog, again after each commit, until it wants no write.
  using Plan = std::function<void(CatalogEdit&)>;
  /// With `kDone`, it gets the catalog in which the plan wanted nothing more, and must not call the copy.
  using Done = std::function<void(CatalogResult, const IndexedCatalog*)>;

  struct Host {
    std::function<Time()> now;
    /// A node whose etcd is serving, if any is known.
    std::function<std::optional<Member>()> endpoint;
    /// It didn't answer.
    std::function<void()> on_silence;
    /// That node's etcd gave a catalog that can't be right.
    std::function<void(NodeId)> on_damage;
  };

  CatalogFollower(const ClusterFile& cluster, NodeId self, Etcd& etcd, CatalogCopy& copy, Host host)
      : keys_(cluster), self_(self), etcd_(etcd), copy_(copy), host_(std::move(host)) {}

  /// Blocks while it asks etcd. Returns how long to rest before the next step, unless a request comes.
  Duration step();

  // Any thread may call these.
  void submit(Plan plan, Done done);
  /// Whether the last attempt to read the catalog worked.
  bool following() const { return following_; }

 private:
  struct Request {
    Plan plan;
    Done done;
    Time submitted;
  };

  /// Returns the term of etcd's leader.
  uint64_t follow(const Member& endpoint);
  bool follow_changes(const Member& endpoint, const Catalog& own, uint64_t etcd_revision);
  void read_whole(const Member& endpoint, const Catalog& own);
  void run_plans(const Member& endpoint, uint64_t term);
  void fail_overdue(const std::string& reason);

  const CatalogKeys keys_;
  const NodeId self_;
  Etcd& etcd_;
  CatalogCopy& copy_;
  const Host host_;
  std::atomic<bool> following_ = false;
  std::atomic<size_t> unanswered_ = 0;
  std::mutex mutex_;
  std::vector<Request> arrived_;  ///< Guarded by `mutex_`.

  // Only `step` uses these.
  /// A term in which this run followed etcd has its mark. A restore starts nodes, and so forks the catalog
  /// even if only rounds are written after it.
  bool has_marked_ = false;
  bool has_read_whole_ = false;  ///< A saved copy has no tombstones.
  std::deque<Request> active_;   ///< Oldest first. Each arrived before the latest read began.
  Time next_read_;
  Time gathering_until_;
  std::string last_complaint_;
};

}  // namespace seamgrid
