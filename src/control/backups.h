#pragma once

// What `seamgrid restore` does with copies of nodes' directories.

#include "base/file.h"

namespace seamgrid {

/// Has the node's next start take the directory for a copy, which may lack what the node has acknowledged
/// since. Throws `Error` if it has no journal, or its node is running.
void mark_as_copy(const Path& data_dir);

/// Copies the backups into `directory`, which must be new, as a stopped `LocalCluster` with a name and
/// loopback addresses of its own. Members without a backup are empty. Nothing in the result names an address
/// of the original, and the backups are only read. It has no etcd, so it needs `seamgrid recover`.
void make_drill(const std::vector<Path>& backups, const Path& directory);

}  // namespace seamgrid
