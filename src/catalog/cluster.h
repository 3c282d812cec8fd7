#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/file.h"
#include "net/connection.h"

namespace seamgrid {

using NodeId = uint32_t;

constexpr NodeId kMaxNodeId = 999;
/// With fewer copies, no machine could fail.
constexpr size_t kLeastReplicas = 3;
/// The catalog's voters. Without `replicas`, streams outlast any minority of the nodes, and so must the
/// catalog: then every node votes, up to `kMaxVoters`. See journal/decisions/voters.md.
constexpr size_t kUsualVoters = 5;
constexpr size_t kMaxVoters = 15;

/// One machine of the cluster, and its ports.
struct Member {
  NodeId id = 0;
  std::string host;
  uint16_t port = 0;            ///< Rounds and corrections.
  uint16_t control_port = 0;    ///< Status and the operator's commands.
  uint16_t etcd_port = 0;       ///< etcd's clients, which are the nodes.
  uint16_t etcd_peer_port = 0;  ///< etcd's own replication.
  uint16_t page_port = 0;       ///< The status page and metrics.
  /// Gets no new streams, and hands over those that it has. Only the catalog sets this.
  bool draining = false;
  /// It has never served, so its empty disk has lost nothing. Only the catalog sets this, too.
  bool is_new = false;
  /// Machines that may fail together. Empty for a machine that fails by itself. Earlier programs would drop
  /// it, so the catalog has none before cluster version 3.
  std::string rack;
  SG_FIELDS(id, host, port, control_port, etcd_port, etcd_peer_port, page_port, draining, is_new, rack)
  bool operator==(const Member&) const = default;

  Address address() const { return {host, port}; }
};

/// What one stream, one user or one node may hold on a node before new rounds are refused.
struct Bounds {
  uint64_t undecoded_bytes = 0;  ///< Saved rounds that a consumer awaits and that aren't yet decoded.
  uint64_t unread_bytes = 0;     ///< Saved rounds that no cursor has passed.
  SG_FIELDS(undecoded_bytes, unread_bytes)
  bool operator==(const Bounds&) const = default;
};

struct UserLimits {
  Bounds bounds{uint64_t{128} << 20, uint64_t{2} << 30};
  uint32_t streams = 4096;
  uint64_t model_bytes = uint64_t{4} << 30;  ///< Of all the user's streams on a node, closed ones included.
  uint32_t weight = 1;                       ///< Users who all want more get CPU time in proportion to this.
  double cores = 0;  ///< The most that the user's streams may take of a node's units, or 0 for no limit.
  SG_FIELDS(bounds, streams, model_bytes, weight, cores)
  bool operator==(const UserLimits&) const = default;
};

struct Limits {
  Bounds stream{uint64_t{32} << 20, uint64_t{512} << 20};
  UserLimits user;  ///< Unless the catalog has others for the user.
  Bounds node{uint64_t{1} << 30, uint64_t{8} << 30};
  /// Nodes seal a shot whose producer has been silent for this long.
  double seal_after_s = 60;
  /// With `replicas` set, other nodes take the place of one that has been silent for this long.
  double replace_after_s = 300;
  bool operator==(const Limits&) const = default;
};

/// `cluster.toml`, which nodes, clients and the operator's commands all read.
struct ClusterFile {
  /// Tells this cluster from another that comes to use the same addresses.
  std::string name;
  /// Only `seamgrid init` writes it: 0, spelled "new", until the cluster is founded, and then its
  /// `Catalog::identity`.
  std::optional<uint64_t> id;
  /// Sorted by id. They found the cluster; from then on the catalog says who belongs to it.
  std::vector<Member> nodes;
  /// Copies of each new stream. With 3 or 5, throughput grows with the machines. It is off, for one copy on
  /// every node, because a stream then survives any minority of the cluster. Set it past five machines. See
  /// journal/measurements/scaling.md.
  uint32_t replicas = 0;
  /// `resume = "all"`: after a restart, a disk counts only once every node has confirmed it.
  bool resumes_with_all = false;
  /// `job_copies = "majority"`: new jobs' streams have thin entries, from five replicas. That saves a third
  /// of the bytes, and 0.3 of a machine's 4.1 busy cores. It is off because each stall of a holder then adds
  /// lag, and a batch has three copies and not five. Set it where the network or the disks limit a job. See
  /// journal/decisions/thin-entries.md.
  bool jobs_are_thin = false;
  Limits limits;
  /// The directory of certificates. Empty for a cluster without TLS, whose hosts are all loopback.
  Path credentials;
  /// Where nodes serve the status page, which asks for no credentials.
  std::string page_host = "127.0.0.1";
  bool operator==(const ClusterFile&) const = default;

  /// Throws `Error` if there is no such node.
  const Member& node(NodeId id) const;
  std::map<NodeId, Member> members() const;
  /// Whether it is the file of another cluster than the one with this `Catalog::identity`, if both say.
  bool excludes(uint64_t identity) const { return identity != 0 && id.value_or(0) != 0 && id != identity; }
};

/// A member whose other ports follow the one in `address`.
Member member_at(NodeId id, const Address& address);

}  // namespace seamgrid
