#pragma once

// Each node logs the changes to users and machines that it learns of, so that any one log tells what
// happened.

#include <set>

#include "catalog/index.h"

namespace seamgrid {

/// Returns whether any user, machine or version changed.
bool log_changes(const Catalog& before, const CatalogUpdate& update);
void log_changes(const Catalog& before, const Catalog& after);
/// The nodes that couldn't be reached, and those that can't be now.
void log_peers(const std::set<NodeId>& were_down, const std::set<NodeId>& down);

}  // namespace seamgrid
