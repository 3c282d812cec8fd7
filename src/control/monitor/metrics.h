#pragma once

#include "control/control_messages.h"

namespace seamgrid {

/// One node's figures, in Prometheus's text format. Those by user and by job come only `with_names`.
std::string metrics_text(const NodeStatus& node, bool lacks_entries, bool with_names);

}  // namespace seamgrid
