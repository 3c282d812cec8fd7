#pragma once

// A file that holds its own time of birth, which no program that copies files can set.

#include "log/disk.h"

namespace seamgrid::roundlog {

/// Puts a new file in its place, so that writing an earlier one's bytes over it shows too. Throws `Error`.
Birth write_birth_mark(const Path& path);
/// That of the mark of which this is a copy. Nothing if it is none, or is missing or can't be read, or its
/// file system keeps no such times.
Birth original_of_birth_mark(const Path& path);

}  // namespace seamgrid::roundlog
