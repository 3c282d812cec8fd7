#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <variant>
#include <vector>

#include "model/dem/observable_sets.h"

namespace seamgrid {

/// The second end of a piece that flips one detector.
constexpr uint32_t kNoDetector = UINT32_MAX;

/// Later coordinates are read and ignored.
constexpr size_t kMaxAxes = 6;
/// NaN where a detector has no coordinate.
using Coordinates = std::array<double, kMaxAxes>;

/// The targets of an error between two `^`.
struct Piece {
  uint32_t low;
  uint32_t high;  ///< Above `low`, or kNoDetector.
  uint32_t observables;
};

/// An `error` instruction that can happen and flips something.
struct Mechanism {
  double probability;
  uint32_t first_piece;
  uint32_t piece_count;  ///< 0 if it flips only observables. No two pieces have the same detectors.
  uint32_t observables;  ///< Of all pieces together.
};

struct Mechanisms {
  std::vector<Mechanism> all;
  std::vector<Piece> pieces;

  std::span<const Piece> pieces_of(const Mechanism& mechanism) const {
    return std::span(pieces).subspan(mechanism.first_piece, mechanism.piece_count);
  }
};

// The instructions of a block. Detectors and coordinates are relative to the shifts so far.

struct ErrorRun {
  uint32_t begin;  ///< In `Dem::mechanisms`.
  uint32_t end;
};
struct Declaration {
  uint32_t detector;
  Coordinates coordinates;
};
struct Shift {
  uint64_t detectors = 0;  ///< Saturates.
  Coordinates coordinates{};
};
struct Repeat {
  uint64_t count;  ///< At least 2.
  uint32_t block;  ///< In `Dem::blocks`.
};
using Instruction = std::variant<ErrorRun, Declaration, Shift, Repeat>;

struct DemBlock {
  std::vector<Instruction> instructions;
  Shift shift;               ///< Of one pass.
  uint64_t size = 0;         ///< Pieces and instructions in one unrolled pass. Saturates.
  uint64_t merged_size = 0;  ///< The same, with one pass of each loop that shifts no detectors.
  size_t line = 0;
};

/// A parsed detector error model, with its loops.
struct Dem {
  std::vector<DemBlock> blocks;  ///< The last is the whole model.
  Mechanisms mechanisms;
  ObservableSets observable_sets;  ///< Sorted.
  uint32_t observable_count = 0;
  bool has_still_loop = false;  ///< One that shifts no detectors.
};

/// Throws `Error`, naming the line and the cause.
Dem parse_dem(std::string_view text);

inline uint64_t saturating_sum(uint64_t a, uint64_t b) { return a > UINT64_MAX - b ? UINT64_MAX : a + b; }
inline uint64_t saturating_product(uint64_t a, uint64_t b) {
  return b != 0 && a > UINT64_MAX / b ? UINT64_MAX : a * b;
}

/// Adds `times` of `step` to `total`.
inline void add_shift(Shift& total, const Shift& step, uint64_t times = 1) {
  total.detectors = saturating_sum(total.detectors, saturating_product(step.detectors, times));
  for (size_t axis = 0; axis < kMaxAxes; axis++) total.coordinates[axis] += step.coordinates[axis] * times;
}

}  // namespace seamgrid
