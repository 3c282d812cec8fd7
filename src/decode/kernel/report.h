#pragma once

#include "decode/kernel/run.h"

namespace seamgrid::kernel {

void report_growth(const Run& run, Growth& growth);

}  // namespace seamgrid::kernel
