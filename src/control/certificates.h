#pragma once

#include "control/credentials.h"

namespace seamgrid {

/// Makes whatever the cluster's credentials directory lacks: the two authorities, a certificate for each
/// node, and the administrator's. A node's is also replaced if it has expired, or is for another address.
/// Returns the files that it made.
std::vector<Path> make_credentials(const ClusterFile& cluster);

/// A certificate and its key, in PEM. It counts only while the catalog has `user`'s key id.
std::string issue_user_certificate(const ClusterFile& cluster, const User& user);

/// Writes all that a user needs to reach the cluster, and returns the path of their cluster file.
Path write_user_bundle(const ClusterFile& cluster, const std::string& certificate, const Path& directory);

}  // namespace seamgrid
