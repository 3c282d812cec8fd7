#pragma once

#include <string>
#include <string_view>

namespace seamgrid {

/// Writes out the control characters that a terminal would obey, such as `\x1b`. Line feeds and tabs stay.
std::string printable(std::string_view text);

}  // namespace seamgrid
