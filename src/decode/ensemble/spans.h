#pragma once

#include "decode/ensemble/lattice.h"

namespace seamgrid {
namespace ensemble {

/// Finds the *spans* of docs/internals/ensemble.md: the least slack of a logical path through each detector.
struct Spans {
  /// Of a search.
  static constexpr int kHighestLimit = 254;

  /// The least span, or `limit` + 1 if that is less.
  int least(const Lattice& lattice, const Lattice::Observable& observable, int limit,
            InstructionSet instructions);
  /// Sets `by_cell`, exactly up to `limit`. It must follow `least`.
  void find(const Lattice& lattice, const Lattice::Observable& observable, int limit,
            InstructionSet instructions);

  Bytes slacks;  ///< By slot. The caller sets them.
  Bytes by_cell;
  /// By side and cell: the limit + 1, less the least slack from that side's exits, and at least 0.
  std::array<Bytes, 2> left;
  Bytes is_stale;  ///< By site: whether a neighbour has changed since its turn.

 private:
  void start(const Lattice& lattice, const Lattice::Observable& observable, int limit, size_t side);
  void search(const Lattice& lattice, const Lattice::Observable& observable, int limit, size_t side,
              InstructionSet instructions);

  int last_limit_ = 0;  ///< Of `least`.
};

/// The parts that are vector code.
struct Sweeps {
  /// Takes both ends' reaches off each weight.
  void (*take_reaches)(const Lattice&, const uint8_t* reaches, uint8_t* weights);
  /// Completes `left` of one side from its exits'. It may skip cells that have less than `by_cell`.
  void (*spread)(const Lattice&, Spans&, size_t side);
  /// Sets each of `by_cell` to `top`, less what `left` has over it.
  void (*take_from)(uint8_t top, const Bytes& left, Bytes& by_cell);
};

}  // namespace ensemble

SG_DECLARE_FOR_EACH_INSTRUCTION_SET(ensemble::Sweeps ensemble_sweeps(const ensemble::Lattice& lattice))

}  // namespace seamgrid
