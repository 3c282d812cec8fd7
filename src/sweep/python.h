#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace seamgrid {

/// Runs a module of our Python package on `input`, and returns what it printed. Throws `Error` with what it
/// complained of, or else logs the complaints that start with "warning: ". The interpreter is
/// $SEAMGRID_PYTHON, which an installed package sets, or else that of the checkout's .venv.
std::string run_python(const std::string& module, const std::vector<std::string>& arguments,
                       ByteView input = {});

}  // namespace seamgrid
