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

int Spans::least(const Lattice& lattice, const Lattice::Observable& observable, int limit,
                 InstructionSet instructions) {
  start(lattice, observable, limit, 0);
  by_cell.assign(lattice.cells, 0);
  SG_FOR_INSTRUCTION_SET(instructions, ensemble_sweeps)(lattice).spread(lattice, *this, 0);
  int most_left = 0;
  for (const auto [cell, slot] : observable.exits[1])
    most_left = std::max(most_left, left[0][cell] - slacks[slot]);
  return limit + 1 - most_left;
}

void Spans::find(const Lattice& lattice, const Lattice::Observable& observable, int limit,
                 InstructionSet instructions) {
  least(lattice, observable, limit, instructions);
  // A path from the second side matters only while it has more left than the way to the first takes.
  const uint8_t top = limit + 1;
  std::ranges::transform(left[0], by_cell.begin(), [=](uint8_t first) { return top - first; });
  start(lattice, observable, limit, 1);
  SG_FOR_INSTRUCTION_SET(instructions, ensemble_sweeps)(lattice).spread(lattice, *this, 1);
  std::ranges::transform(by_cell, left[1], by_cell.begin(), [=](uint8_t to_first, uint8_t second) -> uint8_t {
    return top - (std::max(second, to_first) - to_first);
  });
}

}  // namespace seamgrid::ensemble
