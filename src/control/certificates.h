#pragma once

#include "control/credentials.h"

namespace seamgrid {

/// Makes whatever the cluster's credentials directory lacks: the two authorities, a certificate for each
/// node, and the administrator's. A node's is also replaced if it has expired, is for another address, or has
/// one of the `revoked` serial numbers. Returns the files that it made.
std::vector<Path> make_credentials(const ClusterFile& cluster, const std::vector<std::string>& revoked = {});

/// A list of revoked certificates, in DER, for a node's own etcd. That trusts the file and checks no
/// signature, so the node's key signs it in place of the authority's, which no node holds.
Bytes revocation_list(const TlsIdentity& node, const std::vector<std::string>& serials);

/// A certificate and its key, in PEM. It counts only while the catalog has `user`'s key id.
std::string issue_user_certificate(const ClusterFile& cluster, const User& user);

/// Writes all that a user needs to reach the cluster, and returns the path of their cluster file.
Path write_user_bundle(const ClusterFile& cluster, const std::string& certificate, const Path& directory);

}  // namespace seamgrid
