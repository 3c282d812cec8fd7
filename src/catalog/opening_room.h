#pragma once

#include "catalog/catalog.h"

namespace seamgrid {

/// A node has found room for so many new streams of a user, beside those in its catalog of this revision.
struct OpeningRoom {
  uint64_t revision = kAnyRevision;
  size_t streams = SIZE_MAX;
};

}  // namespace seamgrid
