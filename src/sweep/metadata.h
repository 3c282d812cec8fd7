#pragma once

#include <nlohmann/json.hpp>

#include "base/file.h"

namespace seamgrid {

/// Reads a name such as `d=5,p=0.01,b=X.stim`, as sinter's `--metadata_func auto` does. Throws `Error` if it
/// has another form.
nlohmann::json metadata_in_name(const Path& file);

/// Throws `Error` if the user's metadata has a key that a point's results use for something else.
void check_metadata(const nlohmann::json& metadata, bool of_built_in_circuit);

}  // namespace seamgrid
