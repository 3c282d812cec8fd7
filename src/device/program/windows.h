#pragma once

#include "device/program/cover.h"

namespace seamgrid::device {

/// Two of them share enough rounds, whichever blocks those are of, that a wrong string through them all is as
/// unlikely as a logical error. If none do, it gives kNoDefaultWindows. Throws `Error` if it can't be
/// windowed.
Windowing default_windows(const CompiledCover& compiled);

}  // namespace seamgrid::device
