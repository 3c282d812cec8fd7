#pragma once

#include <atomic>

#include "base/guarded.h"
#include "catalog/copy.h"
#include "control/etcd/etcd.h"
#include "control/etcd/membership_rules.h"

namespace seamgrid {

/// Keeps a node's etcd member healthy: each step looks, asks `MembershipRules`, and acts. While every voter
/// serves, a look takes a few reads on connections that stay open, and asks no other node.
class EtcdSupervisor {
 public:
  struct Host {
    std::function<Time()> now;
    /// Asks them all at once, and leaves out those that don't answer.
    std::function<std::map<NodeId, EtcdReport>(const std::map<NodeId, Member>&)> survey;
    std::function<DiskAge()> disk_age;
    /// Nothing is left of what made the disk `known_old`.
    std::function<void()> on_disk_current;
    /// A quorum has taken the node back, so its disk is no longer suspect.
    std::function<void()> on_disk_confirmed = [] {};
    /// Replaces the copy with a catalog that doesn't descend from it. False if the node must now start again.
    std::function<bool(const Catalog&)> adopt;
    /// The node's directory is another cluster's. The node must set it aside, and start again.
    std::function<void()> on_foreign;
    /// These nodes run this program, and the cluster's version is lower.
    std::function<void(const std::set<NodeId>&)> on_upgraded;
    /// The members and their cluster files call for another `Catalog::most_voters`. The argument gives it.
    std::function<void(std::function<size_t(const IndexedCatalog&)>)> set_most_voters;
    /// At each step that finds this node in its place, and no former machine in etcd, whose vote may be
    /// needed.
    std::function<void(const Catalog& head)> on_only_members = [](const Catalog&) {};
    /// Some node's heartbeats don't come.
    std::function<bool()> misses_a_peer = [] { return false; };
    /// See `ControlMachine::look_for_self`.
    std::function<std::optional<EtcdReport>(const Member& through)> look_for_self = [](const Member&) {
      return EtcdReport{};
    };
    /// The others reach another machine at this node's address. The node must end.
    std::function<void(const std::string& reason)> on_twin;
    /// See `ControlPlane::later_members`.
    std::function<void(const std::map<NodeId, Member>&)> on_later_members = [](const auto&) {};
    /// The unknown machines whose heartbeats have come since the last call.
    std::function<std::map<NodeId, Member>()> take_callers = [] { return std::map<NodeId, Member>(); };
  };

  struct View {
    EtcdReport report;
    Time seen_at;
    /// It is a voter, or rightly isn't.
    bool settled = false;
    uint32_t etcd_members = 0;
    uint64_t members_as_of = 0;  ///< The catalog had reached this revision before they were read.
    /// Those that didn't answer, and with which it has no heartbeats.
    std::vector<NodeId> unreached_voters;
  };

  /// `strangers` are the nodes of the cluster file that the disk has never known.
  EtcdSupervisor(ClusterFile cluster, NodeId self, std::set<NodeId> strangers, Etcd& etcd, EtcdServer& server,
                 const CatalogCopy& copy, Host host);

  /// Blocks while it asks etcd and other nodes. Returns how long to rest before the next step.
  Duration step();

  // Any thread may call these. Orders take effect at the next step.

  View view() const;
  bool has_lost_quorum() const { return has_lost_quorum_; }
  /// A node whose etcd is serving: this one if it can be.
  std::optional<Member> endpoint() const { return endpoint_.get(); }
  /// That node's etcd gave a catalog that can't be right.
  void suspect(NodeId node) { suspect_.set(node); }
  /// A recovery to that `Lineage::base` has begun, so the present etcd must stop for good.
  void stand_down(uint64_t base) { ordered_base_ = base; }
  /// See `FoundCluster`. Throws `Error` if the node's file is that of a cluster which has been founded.
  void allow_founding(uint64_t instance);
  /// Founds a new etcd cluster that holds this catalog.
  void restore(Catalog catalog) { to_restore_.set(std::make_shared<const Catalog>(std::move(catalog))); }

 private:
  static constexpr std::string_view kDiverged =
      "etcd lacks changes to the catalog that this node has seen; `seamgrid recover` puts them back";

  /// Such a failure says nothing against etcd's data, which may be needed for a quorum once there is room.
  bool is_lack_of_room(const std::string& failure) {
    return failure.find("no space left on device") != std::string::npos ||
           failure.find("disk quota exceeded") != std::string::npos;
  }

  /// What one node's etcd said, with a quorum behind it.
  struct Quorum {
    Member endpoint;
    Catalog head;  ///< As `CatalogCopy::head`. Its revision is 0 until the catalog is founded.
    std::vector<RaftMember> membership;
  };

  std::vector<NodeId> turns() const;
  /// Its place in `turns`.
  size_t rank() const;
  std::set<NodeId> draining_nodes() const;
  void keep_etcd_up();
  bool may_stand_by() const;
  void look();
  void survey();
  void ask_callers();
  /// From a `Catalog` or an `EtcdReport`.
  void take_nodes_from(const auto& source) {
    nodes_ = source.members;
    nodes_revision_ = source.revision;
    most_voters_ = source.most_voters;
  }
  size_t wanted_voters() const { return std::min(nodes_.size(), most_voters_); }
  void tell_later_members();
  /// `last_head` is what that node said before. If nothing was written since, its members are reused.
  bool read_quorum(const Member& node, const Catalog* last_head = nullptr);
  bool accept(const Member& node, const Catalog& own, const Catalog& head);
  bool adopt_catalog_of(const Member& node, const std::string& founding);
  void check_store();
  bool is_vouched_for(const Catalog& store, uint64_t copys_revision);
  bool rule_out_twin();
  bool leads_in_vain();
  bool is_at_rest();
  bool data_is_old() const;
  ResumesWith resumes_with() const;
  std::vector<NodeId> nodes_compared_with(const Catalog& own) const;
  EtcdReport own_report();
  MembershipAction decide();
  void publish(const MembershipAction& action);
  bool save_membership();
  void act(const MembershipAction& action);
  void raise_version();
  size_t agreed_most_voters();
  void restart_in_turn();
  void begin_start(bool from_data);
  void displace(uint64_t voter);
  void continue_restoring(const Catalog& catalog);

  const ClusterFile cluster_;
  const Member self_;
  const CatalogKeys keys_;
  Etcd& etcd_;
  EtcdServer& server_;
  const CatalogCopy& copy_;
  const Host host_;
  const uint64_t instance_;
  Guarded<View> view_;
  std::atomic<bool> has_lost_quorum_ = true;
  std::atomic<bool> is_restarting_ = false;  ///< By `restart_in_turn`.
  Guarded<std::optional<Member>> endpoint_;
  Guarded<std::optional<NodeId>> suspect_;
  std::atomic<uint64_t> ordered_base_ = 0;
  std::atomic<bool> awaits_order_;
  Guarded<std::shared_ptr<const Catalog>> to_restore_;

  // Only `step` uses the rest. First, what the latest look found.
  MembershipRules rules_;
  DiskAge disk_;
  bool standing_by_ = false;  ///< It asks only likely voters, and leaves etcd's membership to others.
  std::optional<Quorum> quorum_;
  std::optional<std::map<NodeId, EtcdReport>> answers_;  ///< The other nodes', if it asked them.
  std::string fault_;                                    ///< Why a quorum that answered was of no use.

  // The cluster, as best known.
  std::map<NodeId, Member> nodes_;
  uint64_t nodes_revision_ = 0;
  size_t most_voters_;
  std::map<NodeId, Member> later_members_;  ///< As the host was last told.
  std::set<NodeId> strangers_;              ///< Emptied by the first quorum.
  uint64_t newest_base_ = 0;                ///< Invariant: at least `data_base_`.
  std::optional<Time> last_quorum_;
  std::optional<Time> unsettled_since_;
  std::optional<Time> restless_since_;  ///< Since when it hasn't been at rest.
  std::set<NodeId> voters_;             ///< Of the last quorum.
  size_t endpoint_turn_ = 0;            ///< Spreads the nodes that have no etcd over those that have.
  size_t voters_at_choice_ = 0;         ///< When it last chose among those.
  Time next_twin_check_;
  size_t witness_turn_ = 0;

  // This node's etcd.
  uint64_t data_base_ = 0;    ///< The `Lineage::base` of the etcd cluster that the data belongs to.
  bool data_is_new_ = false;  ///< It was made since the node started, and so isn't from an old disk.
  bool starting_ = false;     ///< It was started, and hasn't served since.
  bool learning_ = false;     ///< It was started as a learner, and hasn't been seen as a voter.
  bool founding_ = false;     ///< It was started as a new cluster's first member, and hasn't served.
  bool awaits_all_ = cluster_.resumes_with_all;  ///< Until the node has first settled.
  uint32_t failed_starts_ = 0;
  Time next_start_;
  Time next_founding_;
  Time next_restart_;  ///< From its data.
  Time unusable_until_;
  StoreCheck store_ = StoreCheck::kPending;
  std::string damage_;               ///< With `kDamaged`, what the check found.
  uint64_t joined_at_revision_ = 0;  ///< A learner has its copy once it has reached this.
  uint64_t found_revision_ = 0;      ///< Of the store, when it was first read since etcd started.
  Time next_store_check_;
  Time next_upkeep_;
  uint64_t awaited_entry_ = 0;  ///< See `Etcd::first_uncommitted`.
  Time awaited_since_;
  bool is_full_ = false;                      ///< See `Upkeep::kFull`.
  std::vector<RaftMember> saved_membership_;  ///< What it would restart with.
  uint64_t last_learner_ = 0;
  uint64_t own_member_ = 0;  ///< As which it has served, unless this run has asked for another since.

  std::string last_problem_;
  bool halted_ = false;  ///< The node is about to start again.
};

}  // namespace seamgrid
