#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace seamgrid {

/// The status page, from the result of `status_json`. It has no script, and reloads itself.
std::string status_page(const nlohmann::ordered_json& status);

}  // namespace seamgrid
