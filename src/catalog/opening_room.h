#pragma once

#include "catalog/catalog.h"

namespace seamgrid {

/// A node has found room for so many new streams of a user, beside those in its catalog of this revision.
struct OpeningRoom {
  uint64_t revision = kAnyRevision;
  size_t streams = SIZE_MAX;

  /// The catalog knows no sizes. With more room than this, a racing stream is taken to be of the same size.
  /// With less, one of another model must be measured first.
  static bool is_scarce(size_t streams) { return streams <= kStreamsPerTransaction; }
};

}  // namespace seamgrid
