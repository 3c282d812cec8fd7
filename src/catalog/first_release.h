#pragma once

// Converts what releases before 0.4.0 stored, as it is read. None of their nodes runs beside this program: it
// refuses them, and they can't read what it writes. See journal/decisions/older-programs.md.

#include "catalog/index.h"

namespace seamgrid {

/// Raises it to `kOldestProgram`, and gives it an identity if it lacks one, as a new cluster's does too.
void convert_stored(ClusterMetadata& metadata);
/// Gives it a token if it lacks one. Like the identity, that is a hash of what was stored, a random founding
/// included, so every node finds the same.
void convert_stored(StreamRecord& stream, uint64_t cluster_identity);
/// Both of those, for a node's own copy.
void convert_stored(Catalog& catalog);

}  // namespace seamgrid
