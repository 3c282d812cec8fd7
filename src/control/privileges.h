#pragma once

#include "control/cluster_file.h"

namespace seamgrid {

/// If the process is root's, gives the node's directory to an ordinary user and becomes that user: the
/// directory's owner, or `nobody` if that is root. Call it before any thread starts or any file in the
/// directory is opened. If it can't switch, it throws `Error`, unless $SEAMGRID_STAY_ROOT is 1.
///
/// That user may be unable to reach the directory or the credentials by their names, as under /root. So the
/// directory becomes the working one, the node's credentials are copied into it, and `data_dir` and
/// `cluster.credentials` are changed to paths that start from there.
void leave_root(ClusterFile& cluster, NodeId self, Path& data_dir);

}  // namespace seamgrid
