#include "decode/kernel/run.h"

#include <utility>

#include "base/error.h"

namespace seamgrid::kernel {

void Run::set_slab(const KernelModel& kernel_model, const Slab& new_slab) {
  model = &kernel_model.model();
  tables = Tables(kernel_model.tables().view());
  slab = new_slab;
  second_defects.size = 0;
  const size_t most_rounds = kMaxPositions / tables.stride - 3;
  if (slab.rounds() > most_rounds) {
    throw Error(
        "a window has {} rounds, but with this model it may have at most {}. Use a shorter core or shot",
        slab.rounds(), most_rounds);
  }
  by_stride = Divisor(tables.stride);

  layers.reserve(slab.rounds());
  const Folding folding = model->folding();
  const Round length = slab.shot_length;
  int64_t before = slab.begin == 0 ? -1 : int64_t{folding.slot(slab.begin - 1, length)};
  int64_t slot = folding.slot(slab.begin, length);
  const Round end = length == kEndless ? slab.end : std::min(slab.end, length);
  for (Round round = slab.begin; round < end; round++) {
    const int64_t after = folding.slot(round + 1, length);
    layers.at[round - slab.begin] = tables.layers[succession_index(before, slot, after)];
    before = std::exchange(slot, after);
  }
  SG_CHECK(end == slab.end || slab.begin == 0);
  for (Round round = end; round < slab.end; round++) layers.at[round] = layers.at[round - length];
}

void Run::start_pass(size_t most_defects, GraphPart part) {
  clear_discounts();
  clear_map();
  nodes.size = list_memory.size = 0;
  // A pass over the second part alone uses the first's memory, which is in the cache.
  const size_t offset = part == GraphPart::kSecond ? 0 : tables.second_part;
  const size_t positions = size_t{tables.second_part} + round_position(slab.rounds() + 2);
  const size_t bytes = positions / kGroup + 2 * NodeMap::kMargin;
  bit_memory.reserve(bytes);
  bit_bytes = bytes;
  group_memory.reserve(positions / kGroup + 1);
  map.bits = bit_memory.at + NodeMap::kMargin + offset / kGroup;
  map.groups = group_memory.at + offset / kGroup;
  if (lowered.size != 0) {
    discount_memory.reserve(positions * kPlaceEdges);
    discounts = discount_memory.at + offset * kPlaceEdges;
  }
  open_direct.clear();
  open_other.clear();
  tick = 0;
  direct.size = fills.size = forest.size = 0;
  reserve_nodes(most_defects + 1);
}

void Run::clear_map() {
  constexpr size_t kBytesForOneStore = 32;
  if (bit_bytes < kBytesForOneStore * nodes.size)
    return static_cast<void>(std::memset(bit_memory.at, 0, bit_bytes));
  uint8_t* const bits = map.bits;
  for (const Position position : std::span(nodes.position, nodes.size)) bits[position / kGroup] = 0;
}

void Run::clear_discounts() {
  if (uint8_t* const bytes = std::exchange(discounts, nullptr)) {
    const Lowered entries = applied;
    for (size_t i = 0, size = applied.size; i < size; i++) {
      entries.prefetch(bytes, i);
      bytes[entries.edge[i]] = 0;
    }
  }
  applied.size = 0;
}

void Run::reserve_nodes(size_t more) {
  if (nodes.size + more > kMaxNodes) {
    throw Error("a window's clusters cover over {} detectors. Use a shorter core or shot", kMaxNodes);
  }
  nodes.reserve_more(more);
}

}  // namespace seamgrid::kernel
