#pragma once

#include "control/cluster_status.h"

namespace seamgrid {

/// An operator's or a user's hold on a running cluster.
class Administration {
 public:
  explicit Administration(const Path& cluster_file);

  /// Replaces the administrator's certificate, and returns its path. It speaks as one of the nodes, so
  /// the old certificate isn't needed.
  static Path renew_administrator(const Path& cluster_file);

  /// Old and empty disks know no certificate that `renew_administrator` has issued since. So this speaks as
  /// one of the file's first nodes, if its certificate is at hand and more nodes admit it.
  static Administration for_recovery(const Path& cluster_file);
  /// Makes that choice again, for nodes that have started since.
  void seek_admission();

  const ClusterFile& cluster() const { return cluster_; }
  /// Throws `Error` if no node answers.
  ClusterStatus status() const;
  /// With the catalog as it is now, and not as the nodes last saw it. It needs a quorum.
  ClusterStatus current_status() const;
  /// Returns once the nodes that answer have all heard of it.
  Catalog change(CatalogChange change) const;

  // These take several steps, which they log. Each can be interrupted and run again.

  /// Registers a machine, waits for it to be started, and copies streams to it. It takes the place of
  /// `replaces`, which is then removed.
  void add_machine(const Member& member, std::optional<NodeId> replaces);
  /// The same for a machine that runs, and is in the cluster file already.
  void take_in(NodeId id) const;
  /// Returns once no stream is left on it.
  void drain_machine(NodeId id) const;
  /// Drains it first.
  void remove_machine(NodeId id);
  /// Of a node that the catalog no longer has: waits for etcd to drop it, and revokes its certificate.
  void see_off(NodeId id) const;
  /// Whether a certificate of that node is known, and `catalog` doesn't revoke it.
  bool has_valid_certificate(NodeId id, const Catalog& catalog) const;

  /// For orders that aren't changes to the catalog.
  const ControlClient& client() const { return client_; }
  /// Throws `Error` after `timeout`.
  void wait_for(std::string_view what, const std::function<bool()>& done) const;

  /// How long each step may take.
  Duration timeout = std::chrono::minutes(30);

 private:
  Catalog register_in_turn(const Member& member) const;
  Administration(const Path& cluster_file, NodeId as_node);
  /// After a restore, the file may name nodes that the disks don't know.
  static Administration or_better_admitted_node(Administration best);

  void wait_to_catch_up(NodeId id) const;
  void drain(const DrainNode& command) const;
  void check_recovery_can_spare(NodeId id) const;
  /// Of a node that holds no streams.
  void take_out(NodeId id);
  void move_streams(std::variant<AdmitNode, DrainNode> cause) const;
  void wait_to_leave_etcd(NodeId id) const;
  std::set<std::string> serials_of_node(NodeId id, const Catalog& catalog) const;
  /// Writes the present members into the cluster file. It asks those of `known` who they are.
  void record_members(const Catalog& known);

  Path path_;
  ClusterFile cluster_;
  ControlClient client_;
};

}  // namespace seamgrid
