#pragma once

// Two histories of the catalog may give one id to two streams. Their tokens tell them apart, and a recovery
// gives one a new id.

#include "catalog/catalog.h"
#include "log/service.h"

namespace seamgrid {

/// If the log has another stream under this one's id, that waits for a recovery under an id that no catalog
/// gives.
void make_way_for(const StreamRecord& stream, roundlog::Service& log);
/// Gives each of the log's streams the id under which a recovered catalog has it.
void take_catalogs_ids(const Catalog& catalog, roundlog::Service& log);

}  // namespace seamgrid
