#pragma once

// A file that holds its own time of birth, which no program that copies files can set.

#include "base/file.h"

namespace seamgrid::roundlog {

/// Puts a new file in its place, so that writing an earlier one's bytes over it shows too. Throws `Error`.
void write_birth_mark(const Path& path);
/// False if it is missing or can't be read, or its file system keeps no such times.
bool is_copied_birth_mark(const Path& path);

}  // namespace seamgrid::roundlog
