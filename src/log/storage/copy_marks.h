#pragma once

// How a node knows that its files were copied. A copy either keeps their times of modification, or doesn't.
// If it does, the last segment has changed since it was modified. If not, the mark has another time than it
// holds. One that leaves that segment alone changes the mark after it. A `chmod` or a `touch` looks the same.

#include "log/disk.h"

namespace seamgrid::roundlog {

/// Replaces the mark durably, and returns its number, which is above `after`. Throws `Error`.
uint64_t write_mark(const Path& path, uint64_t after);
bool is_mark_sound(const Path& path);
/// Throws `Error` if the segment can't be examined.
Provenance read_provenance(const Path& mark, const Path& last_segment);
/// After the node itself has renamed or linked a segment: that change is no sign of a copy.
void own_change(const Fd& segment);

}  // namespace seamgrid::roundlog
