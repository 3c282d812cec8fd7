#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/distance.h"

namespace seamgrid {

/// One entry of `seamgrid bench distance --json`, less the options.
nlohmann::ordered_json distance_json(const DistancePoint& point);

std::string distance_table_head();
std::string distance_table_row(const DistancePoint& point);

}  // namespace seamgrid
