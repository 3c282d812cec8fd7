#pragma once

#include "base/background_loop.h"
#include "control/catalog_keys.h"
#include "control/control_client.h"
#include "control/etcd/process.h"

namespace seamgrid {

/// Keeps a node's etcd member healthy, on a thread of its own: it looks, asks `SeatRules`, and acts.
class EtcdKeeper {
 public:
  struct View {
    Standing standing;
    Time seen_at;
    bool settled = false;
    /// A node whose etcd is serving: this one if it can be.
    std::optional<Member> endpoint;
    std::set<NodeId> silent;
    uint32_t seats = 0;
  };
  /// Gives the node's copy of the catalog. It is called on any thread.
  using LocalCatalog = std::function<std::shared_ptr<const Catalog>()>;

  EtcdKeeper(ClusterFile cluster, NodeId self, const Path& directory, LocalCatalog catalog);

  /// Any thread may call these.
  View view() const;
  std::set<NodeId> silent() const { return view_.get().silent; }
  /// If that node is this one, its etcd counts as not serving until it has been replaced.
  void distrust(NodeId node) {
    if (node == self_.id) distrusted_ = true;
  }
  /// Something suggests that the view is out of date.
  void look_again() { loop_.wake(); }
  double cpu_seconds() const { return process_.cpu_seconds(); }

 private:
  Duration step();
  /// Reads the members and the seats through `node`'s etcd. False unless a quorum stands behind it.
  bool read_quorum(const Member& node);
  /// False if the present membership may not be on our disk yet.
  bool save_seats();
  void survey();
  Standing own_standing();
  void act(const SeatAction& action);
  EtcdClient& etcd_of(const Member& node);

  const ClusterFile cluster_;
  const Member self_;
  const TlsIdentity tls_;
  const CatalogKeys keys_;
  const ControlClient peers_;
  const LocalCatalog catalog_;
  EtcdProcess process_;
  Guarded<View> view_;
  std::atomic<bool> distrusted_ = false;

  // Only the loop's thread uses these.
  SeatRules rules_;
  Observation seen_;
  std::map<NodeId, Member> members_;
  std::optional<Member> endpoint_;  ///< Set if, and only if, `seen_` has seats.
  std::map<Address, EtcdClient> clients_;
  bool founded_ = false;
  bool joining_ = false;   ///< Our etcd was started as a learner, and hasn't been seen as a voter.
  bool resuming_ = false;  ///< Our etcd was started from its data, and hasn't served.
  /// The membership that our etcd would restart with.
  std::vector<Seat> saved_seats_;
  SeatAction last_action_;
  std::optional<Time> last_quorum_;
  Time next_survey_;
  Time next_join_;
  Time damaged_until_;
  BackgroundLoop loop_;
};

}  // namespace seamgrid
