#pragma once

#include <set>

#include "catalog/catalog.h"
#include "control/cluster_file.h"

struct ssl_ctx_st;

namespace seamgrid {

/// The files of a credentials directory. One authority signs the nodes' certificates and another the users'.
/// etcd and clients trust only the first, so a user can neither open etcd nor pass as a node.
struct CredentialFiles {
  Path directory;

  Path nodes_authority() const { return directory / "nodes-ca.pem"; }
  Path users_authority() const { return directory / "users-ca.pem"; }
  /// The authorities' keys, which stay with the operator.
  Path nodes_signer() const { return directory / "authority" / "nodes.pem"; }
  Path users_signer() const { return directory / "authority" / "users.pem"; }
  /// Each of these holds a certificate and its key.
  Path node(NodeId id) const { return directory / ("node" + std::to_string(id) + ".pem"); }
  Path client() const { return directory / "client.pem"; }
};

/// What one end of a connection presents and trusts. All empty without TLS.
struct TlsIdentity {
  Path certificate_and_key;
  Path servers_authority;
  Path users_authority;  ///< Only for an end that also serves.

  bool enabled() const { return !certificate_and_key.empty(); }
  const char* scheme() const { return enabled() ? "https://" : "http://"; }
  /// When the first of its certificates expires, in Unix seconds.
  int64_t expiry() const;
  /// Requires TLS 1.3 and the peer's certificate. Throws `Error` if a file can't be used.
  void configure(ssl_ctx_st& context) const;
};

// All of these throw `Error` if a file is missing, or its certificate has expired.

TlsIdentity node_identity(const ClusterFile& cluster, NodeId id);
TlsIdentity client_identity(const ClusterFile& cluster);

/// For a node's listener, and for its connections to other nodes. Null without credentials.
TlsContext node_tls(const ClusterFile& cluster, NodeId id);
/// For a client. It trusts only nodes. Null without credentials.
TlsContext client_tls(const ClusterFile& cluster);

/// From now on, no new connection of a node in this process accepts those with these serial numbers.
void refuse_certificates(std::vector<std::string> serials);

// The common names in certificates.

std::string node_common_name(NodeId id);
bool is_a_nodes(std::string_view common_name);
std::optional<NodeId> node_named(const std::string& common_name);
std::string user_common_name(const User& user);
/// The first administrator's certificate has just this name. A later one is that of the user so named.
constexpr std::string_view kAdministratorName = "admin";
/// Whose streams a caller without a certificate means.
constexpr std::string_view kDefaultUser = "default";

/// The user whom this cluster file's client speaks as.
std::string own_user_name(const ClusterFile& cluster);

/// Logs it, unless it has been logged before. Any thread may call it.
void log_refusal(const std::string& peer_name, std::string_view reason);

/// Checksums of the names in users' certificates that were revoked or replaced. None ever becomes valid
/// again, so the sets of any two copies of the catalog can be joined.
using ShutOutNames = std::set<uint64_t>;
ShutOutNames shut_out_names(const Catalog& catalog);

/// Who holds the verified certificate with this name. Throws `Error` if the catalog doesn't admit them, or
/// they are `shut_out`. A catalog that isn't `current` may only have yet to learn of them.
Caller identify_caller(const Catalog& catalog, const std::string& common_name,
                       const ShutOutNames& shut_out = {}, bool current = true);

}  // namespace seamgrid
