#pragma once

#include "control/control_messages.h"

namespace seamgrid {

/// One node's figures, in Prometheus's text format.
std::string metrics_text(const NodeStatus& node, bool lacks_entries);

}  // namespace seamgrid
