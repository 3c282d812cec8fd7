#pragma once

#include "base/file.h"

namespace seamgrid {

/// The `content_id` of a file's bytes, which it reads through a small buffer. Throws `Error`.
std::string content_id_of_file(const Path& path);

}  // namespace seamgrid
