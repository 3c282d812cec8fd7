#pragma once

#include <string_view>

#include "base/file.h"

namespace seamgrid {

// A user's own files may lie beside results, under names such as tallies.json.270107. So drafts have a name
// that nobody else would choose. Only the directory's holder may call these.

/// As `replace_file`.
void replace_result(const Path& path, std::string_view text);

/// Removes what a kill has left of those.
void remove_drafts(const Path& directory);

}  // namespace seamgrid
