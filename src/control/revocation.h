#pragma once

// Whether every node knows which users' certificates are revoked or replaced.

#include "control/control_client.h"

namespace seamgrid {

/// The members that haven't said, within a few seconds, that they refuse every certificate which `catalog`
/// refuses. A silent one may be running, and serving whoever can reach it.
std::vector<NodeId> nodes_yet_to_hear(const ControlClient& client, const Catalog& catalog);

/// Logs those nodes, after a renewal. That can't fail for them, since a second run would replace the new
/// certificate too.
void warn_of_nodes_yet_to_hear(const ControlClient& client, const Catalog& catalog);

}  // namespace seamgrid
