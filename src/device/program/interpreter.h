#pragma once

#include "device/core.h"
#include "device/program/compiled.h"

namespace seamgrid::device {

/// Carries a program's frame (frames.h) through the blocks that a run has chosen.
std::unique_ptr<Interpreter> make_program_interpreter(std::shared_ptr<const CompiledProgram> program);

}  // namespace seamgrid::device
