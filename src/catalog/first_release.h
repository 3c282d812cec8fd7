#pragma once

// Converts what version 0.1.0 stored, as it is read. No node of that version runs beside this program: they
// can't exchange frames, and it can't read what this one writes. See journal/decisions/first-release.md.

#include "catalog/index.h"

namespace seamgrid {

/// Raises it to version 2, and gives it an identity if it lacks one, as a new cluster's does too.
void convert_stored(ClusterMetadata& metadata);
/// Gives it a token if it lacks one. Like the identity, that is a hash of what was stored, a random founding
/// included, so every node finds the same.
void convert_stored(StreamRecord& stream, uint64_t cluster_identity);
/// Both of those, for a node's own copy.
void convert_stored(Catalog& catalog);

}  // namespace seamgrid
