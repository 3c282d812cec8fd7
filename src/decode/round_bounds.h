#pragma once

#include <algorithm>

#include "rounds/round_lists.h"

namespace seamgrid {

/// Whether each round's last item is below `bound_of(round)`, which is called for every round in order. It
/// has no branch on an empty round, since small models have those at random.
template <class BoundOf>
bool are_below(RoundsView lists, const BoundOf& bound_of) {
  const uint32_t* const starts = lists.starts.data();
  const uint32_t zero = 0;
  const uint32_t* const items = lists.all_items().empty() ? &zero : lists.all_items().data();
  const uint32_t first = starts[0];
  uint32_t excesses = 0;
  for (size_t round = 0, rounds = lists.rounds(); round < rounds; round++) {
    const uint32_t last = items[std::max(starts[round + 1] - first, 1U) - 1];
    excesses |= uint32_t{last >= bound_of(round)} & uint32_t{starts[round + 1] != starts[round]};
  }
  return excesses == 0;
}

}  // namespace seamgrid
