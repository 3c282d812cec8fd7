#pragma once

#include "catalog/recovery.h"

namespace seamgrid {

/// A recovery keeps records one by one, so it may keep part of a set, sets without their head, or the sets of
/// two histories. This makes each striped stream one chain of whole sets again, and drops none.
///
/// The chain that has `newest`'s last set keeps the name, and any other becomes a stream of its own. A record
/// that is missing is made anew, without rounds. `rebuilt.catalog.revision` must be above all unused ids.
void mend_striped_streams(RebuiltCatalog& rebuilt, const Catalog& newest);

}  // namespace seamgrid
