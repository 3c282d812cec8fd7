#pragma once

#include <unistd.h>

#include <string>

namespace seamgrid {

constexpr uid_t kNobody = 65534;
/// What a node without credentials becomes when root starts it. It must trust its peers by their Unix user,
/// and other programs run as `nobody`. Linux distributions give this id to no account.
constexpr uid_t kUnnamedUser = 65533;

/// Whom a node trusts without a certificate: with a cluster that has no credentials, and with the names on
/// the status page.
struct LocalAccess {
  /// Who started the node. Root and the user that the node runs as count too.
  uid_t owner = getuid();
  /// Anyone who can connect. It is off by default, since each could read and delete all the others' streams.
  /// Turn it on for a machine whose users trust each other. See journal/decisions/local-clusters.md.
  bool shared = false;

  /// For a `local_peer_name`.
  bool admits(const std::string& peer_name) const;
};

}  // namespace seamgrid
