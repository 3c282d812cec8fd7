#pragma once

// Where errors with one edge's detectors flip different things, the edge must choose among those *options*.
// The likeliest may suit the edge alone, and yet spoil the commoner errors that it is a piece of.

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "device/program/frames.h"

namespace seamgrid::device {

using Observables = std::bitset<kMaxProgramObservables>;

/// An error, which is decoded rightly if its pieces' flips sum to its own.
struct PiecedError {
  struct Piece {
    uint32_t edge;
    std::vector<Observables> flips;  ///< By option.
  };
  double chance = 0;
  Observables flips;
  std::vector<Piece> pieces;
};

/// By edge: its option. Each keeps its first, unless changing it, alone or with another piece of some error,
/// makes right answers likelier.
std::vector<uint32_t> choose_options(uint32_t edges, std::span<const PiecedError> errors);

}  // namespace seamgrid::device
