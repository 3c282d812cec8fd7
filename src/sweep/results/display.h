#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace seamgrid {

/// Such as 950, 12.3k or 2.00M.
std::string short_count(double count);
/// Such as 42 s, 5 min 3 s or 7 h 12 min.
std::string short_time(double seconds);
/// Such as "1 point" or "2 points".
std::string counted(size_t count, std::string_view noun);

/// Of a report's `points`, with their `seconds_left` if they have any.
std::string points_table(const nlohmann::ordered_json& points);
/// A report's table of error rates, and what the run achieved.
std::string report_text(const nlohmann::ordered_json& report);

}  // namespace seamgrid
