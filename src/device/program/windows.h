#pragma once

#include "device/program/cover.h"

namespace seamgrid::device {

/// Two of them share enough rounds, whichever blocks those are of, that a wrong string through them all is as
/// unlikely as a logical error. Throws `Error` if there are none.
Windowing default_windows(const CompiledCover& compiled);

}  // namespace seamgrid::device
