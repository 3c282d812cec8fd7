#pragma once

#include <deque>

#include "base/background_loop.h"
#include "control/catalog_edit.h"
#include "control/control_plane.h"

namespace seamgrid {

/// Follows the catalog in etcd, and changes it, on a thread of its own. Requests that arrive together share
/// one transaction.
class CatalogStore {
 public:
  using Snapshot = std::shared_ptr<const Catalog>;
  /// See catalog_plans.h. It is run on a current catalog, again after each commit, until it wants no write.
  using Plan = std::function<void(CatalogEdit&)>;
  /// With `kDone`, the snapshot is the one in which the plan wanted nothing more.
  using Done = std::function<void(CatalogResult, const Snapshot&)>;

  struct Handlers {
    /// Called on the store's thread, before the `Done` of any plan that saw the snapshot.
    std::function<void(const Snapshot&)> on_change;
    /// A node whose etcd is serving, if any is known.
    std::function<std::optional<Member>()> endpoint;
    /// There was none, or it didn't answer.
    std::function<void()> on_silence;
    /// That node's etcd gave a catalog that can't be right.
    std::function<void(NodeId)> on_damage;
  };

  CatalogStore(const ClusterFile& cluster, TlsIdentity tls, Snapshot start, Handlers handlers);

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

  Duration step();
  void follow(EtcdClient& etcd);
  void run_plans(EtcdClient& etcd);
  void complain(const std::exception& error);
  void fail_overdue(const std::string& reason);

  const CatalogKeys keys_;
  const TlsIdentity tls_;
  const Handlers handlers_;
  std::atomic<bool> following_ = false;
  std::atomic<size_t> unanswered_ = 0;
  std::mutex mutex_;
  std::vector<Request> arrived_;  ///< Guarded by `mutex_`.

  // Only the loop's thread uses these.
  Snapshot catalog_;
  bool has_vacancies_ = false;  ///< A saved copy has none.
  std::deque<Request> active_;  ///< Oldest first. Each arrived before the latest read began.
  std::optional<std::pair<Member, std::unique_ptr<EtcdClient>>> connection_;
  std::string last_complaint_;
  BackgroundLoop loop_;
};

}  // namespace seamgrid
