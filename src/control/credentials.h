#pragma once

#include "control/cluster_file.h"

namespace seamgrid {

// Each gives null for a cluster without credentials, and throws `Error` if a file is missing.

/// For a node's listener, and for its connections to other nodes.
TlsContext node_tls(const ClusterFile& cluster, NodeId id);
/// For a client. It trusts only nodes.
TlsContext client_tls(const ClusterFile& cluster);

}  // namespace seamgrid
