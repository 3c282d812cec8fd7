#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace seamgrid {

/// Errors a shot against `x`, on a logarithmic axis, as an SVG with a legend. `job` is one of
/// `JobHost::jobs_json`. Empty until some point has an error.
std::string error_rate_chart(const nlohmann::ordered_json& job);

}  // namespace seamgrid
