#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace seamgrid {

/// The status page, from the result of `status_json` and the key `jobs`. It has no script, and reloads
/// itself.
std::string status_page(const nlohmann::ordered_json& status);

std::string html_escaped(std::string_view text);

}  // namespace seamgrid
