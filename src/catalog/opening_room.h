#pragma once

#include "catalog/catalog.h"

namespace seamgrid {

/// The room that a node has found for a user's new stream, beside those in its catalog of this revision.
struct OpeningRoom {
  uint64_t revision = kAnyRevision;  ///< If so, the room is of no concern.
  uint64_t unread_bytes = 0;
  uint64_t model_bytes = 0;
  bool has_model = false;  ///< Another of the user's streams has this one's model, which so needs no room.
  std::set<RunTag> opening_runs;  ///< Those whose room the node has already subtracted.
};

}  // namespace seamgrid
