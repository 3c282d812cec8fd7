#pragma once

#include "device/program/compiled.h"

namespace seamgrid::device {

/// Other noise for a program's blocks.
struct NewNoise {
  std::vector<std::shared_ptr<ParsedBlock>> blocks;  ///< As they now are.
  Model model;                                       ///< With the edges and the windows of the program's.
  std::vector<std::vector<EdgeChange>> changes;      ///< By slot.
};

/// Throws `Error` if a block differs from the program's in more than its noise, or needs another graph.
NewNoise find_new_noise(const CompiledProgram& program, std::vector<std::shared_ptr<ParsedBlock>> blocks,
                        const ErrorModelOf& error_model_of);

}  // namespace seamgrid::device
