#pragma once

// The texts of detector error models for tests, made without Stim. Each has `rounds` + 1 layers of detectors,
// and so `rounds` rounds. Compile one with `compile_noisy_model`, and draw shots with
// rounds/sample.testing.h.

#include <cstdint>
#include <string>

#include "model/model.h"

namespace seamgrid {

enum class Spelling {
  kLooped,    ///< With coordinates and a `repeat` block.
  kUnrolled,  ///< With coordinates only.
  kBare,      ///< With neither.
};

struct LatticeOptions {
  uint32_t distance = 5;  ///< At least 2.
  uint32_t rounds = 12;   ///< With 8 or more, the model also allows longer shots.
  double p_bulk = 0.003;  ///< As in a circuit: an edge has from a half to four times this chance.
  double p_seam = 0.1;
  Spelling spelling = Spelling::kLooped;
};

/// Like a surface code under circuit noise: two lattices of about `distance` squared detectors a round,
/// joined by `^` errors, with diagonal edges in time and a noisy seam from boundary to boundary. One
/// observable.
std::string surface_code_dem(const LatticeOptions& options = {});

/// `distance` - 1 detectors a round in a row. One observable.
std::string repetition_code_dem(uint32_t distance, uint32_t rounds, double p);

/// `distance` squared detectors a round and no boundary, so it has no windows. Two observables.
std::string toric_code_dem(uint32_t distance, uint32_t rounds, double p);

/// A small irregular graph with `^` errors and up to three observables. By the seed, it has or lacks a loop,
/// coordinates, a boundary, windows, isolated detectors, and errors that are likely or certain.
std::string random_graph_dem(uint64_t seed);

/// The model with windows of a few rounds if it can have any, so that short shots have many junctions.
Model with_short_windows(const Model& model);

}  // namespace seamgrid
