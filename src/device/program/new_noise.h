#pragma once

#include "device/program/compiled.h"

namespace seamgrid::device {

/// By block: a hash of the edges that tell nothing, or 0 if it has none.
using DeadChecks = std::vector<uint64_t>;
DeadChecks find_dead_checks(const Cover& cover, const Model& model);

/// Other noise for a program's blocks.
struct NewNoise {
  std::vector<std::shared_ptr<ParsedBlock>> blocks;  ///< As they now are.
  Model model;                                       ///< With the edges and the windows of the program's.
  std::vector<std::vector<EdgeChange>> changes;      ///< By slot.
  DeadChecks dead_checks;
};

/// Throws `Error` if a block differs from the program's in more than its noise, or needs another graph.
NewNoise find_new_noise(const CompiledProgram& program, std::vector<std::shared_ptr<ParsedBlock>> blocks,
                        const ErrorModelOf& error_model_of);

}  // namespace seamgrid::device
