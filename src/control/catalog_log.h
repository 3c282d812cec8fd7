#pragma once

// Each node logs the changes to users and machines that it learns of, so that any one log tells what
// happened.

#include "control/catalog_index.h"

namespace seamgrid {

/// Returns whether any user, machine or version changed.
bool log_changes(const Catalog& before, const CatalogUpdate& update);
void log_changes(const Catalog& before, const Catalog& after);

}  // namespace seamgrid
