#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace seamgrid {

/// A list of objects as aligned text, with a column for each of `keys`.
std::string text_table(const nlohmann::ordered_json& rows, const std::vector<std::string>& keys);

/// Indented. Bytes that aren't UTF-8, as a path may hold, become replacement characters.
std::string json_text(const nlohmann::ordered_json& value);

}  // namespace seamgrid
