#include "decode/ensemble/spans.h"

#include <algorithm>

namespace seamgrid::ensemble {

void Spans::start(const Lattice& lattice, const Lattice::Observable& observable, int limit, size_t side) {
  left[side].assign(lattice.cells, 0);
  uint8_t* const own = left[side].data();
  const uint8_t* const slack = slacks.data();
  for (const auto [cell, slot] : observable.exits[side]) own[cell] = std::max(limit + 1 - slack[slot], 0);
  is_stale.assign(lattice.sites.size(), 1);
}

void Spans::search(const Lattice& lattice, const Lattice::Observable& observable, int limit, size_t side,
                   InstructionSet instructions) {
  start(lattice, observable, limit, side);
  SG_FOR_INSTRUCTION_SET(instructions, ensemble_sweeps)(lattice).spread(lattice, *this, side);
}

int Spans::least(const Lattice& lattice, const Lattice::Observable& observable, int limit,
                 InstructionSet instructions) {
  by_cell.assign(lattice.cells, 0);
  search(lattice, observable, limit, 0, instructions);
  last_limit_ = limit;
  int most_left = 0;
  for (const auto [cell, slot] : observable.exits[1])
    most_left = std::max(most_left, left[0][cell] - slacks[slot]);
  return limit + 1 - most_left;
}

void Spans::find(const Lattice& lattice, const Lattice::Observable& observable, int limit,
                 InstructionSet instructions) {
  // A path matters only while it has more left than the way to the other side takes at least.
  const auto take_from = SG_FOR_INSTRUCTION_SET(instructions, ensemble_sweeps)(lattice).take_from;
  take_from(last_limit_ + 1, left[0], by_cell);
  search(lattice, observable, limit, 1, instructions);
  by_cell.assign(lattice.cells, 0);
  take_from(limit + 1, left[1], by_cell);
  search(lattice, observable, limit, 0, instructions);
  take_from(limit + 1, left[0], by_cell);
}

}  // namespace seamgrid::ensemble
