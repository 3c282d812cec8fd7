#include "decode/kernel/loads.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>
#include <set>

namespace seamgrid::kernel {
namespace {

/// AVX-512 takes each byte from those so far or from the next load, and starts with the first two loads. AVX2
/// shuffles each load alone, with 0x80 for a byte that comes from another.
template <size_t kBytes>
void clear_shuffles(std::array<std::array<uint8_t, kBytes>, kMaxLoads>& shuffles,
                    InstructionSet instructions) {
  for (auto& shuffle : shuffles) {
    shuffle.fill(0x80);
    if (instructions == InstructionSet::kAvx512) std::iota(shuffle.begin(), shuffle.end(), 0);
  }
}

template <size_t kBytes>
void permute_into(std::array<std::array<uint8_t, kBytes>, kMaxLoads>& shuffles, uint32_t load,
                  uint32_t load_bytes, uint32_t from, uint32_t to) {
  shuffles[std::max(load, 1U)][to] = from + (load == 0 ? 0 : load_bytes);
}

/// Sets the `offsets` of narrow loads that hold these bytes, and returns where each then lies.
std::optional<std::map<int32_t, uint8_t>> plan_narrow_loads(const std::set<int32_t>& bytes,
                                                            std::array<int32_t, kMaxLoads>& offsets) {
  std::vector<int32_t> loads;
  std::vector<int32_t> lone;
  for (auto byte = bytes.begin(); byte != bytes.end(); ++byte) {
    const bool has_next = bytes.contains(*byte + 1);
    (has_next ? loads : lone).push_back(*byte);
    if (has_next) ++byte;
  }
  if (loads.size() > kTwoByteLoads || loads.size() + lone.size() > kNarrowLoads) return std::nullopt;
  std::map<int32_t, uint8_t> places;
  for (uint32_t load = 0; load < loads.size(); load++) places[loads[load] + 1] = 2 * load + 1;
  loads.insert(loads.end(), lone.begin(), lone.end());
  for (uint32_t load = 0; load < loads.size(); load++)
    places[offsets[load] = loads[load]] = load + std::min(load, kTwoByteLoads);
  return places;
}

Shape shape_without_loads(const Neighbours& neighbours, InstructionSet instructions) {
  Shape shape;
  std::memset(&shape, 0, sizeof shape);
  shape.steps = neighbours.steps;
  shape.row = neighbours.row;
  shape.rows = neighbours.rows;
  clear_shuffles(shape.shuffles, instructions);
  return shape;
}

/// Gives the sorted `bytes` to the loads that are `free`, as a run each, and keeps off the places `used`.
bool place_runs(std::span<const int32_t> bytes, uint32_t free, uint64_t used, Blend& blend) {
  constexpr int kStartsToTry = 6;
  if (bytes.empty()) return true;
  for (uint32_t load = 0; load < blend.form.loads; load++) {
    const int32_t width = load < blend.form.short_loads ? 32 : 64;
    for (size_t size = bytes.size(); (free >> load & 1) != 0 && size != 0; size--) {
      const int32_t span = bytes[size - 1] - bytes[0] + 1;
      if (span > width || (size < bytes.size() && bytes[size] - bytes[size - 1] < 3)) continue;
      uint64_t run = 0;
      for (const int32_t byte : bytes.first(size)) run |= uint64_t{1} << (byte - bytes[0]);
      for (int32_t start = 0, tries = 0; start + span <= width && tries < kStartsToTry; start++) {
        if ((run << start & used) != 0) continue;
        tries++;
        if (!place_runs(bytes.subspan(size), free ^ 1 << load, used | run << start, blend)) continue;
        blend.offsets[load] = bytes[0] - start;
        for (const int32_t byte : bytes.first(size)) blend.masks[load][byte - blend.offsets[load]] = 255;
        return true;
      }
    }
  }
  return false;
}

}  // namespace

Offset add_blend(Arena& arena, const std::array<int32_t, 64>& wanted) {
  const std::set<int32_t> distinct(wanted.begin(), wanted.end());
  for (const Blend::Form form : Blend::kForms) {
    Blend blend;
    std::memset(&blend, 0, sizeof blend);
    blend.form = form;
    if (!place_runs(std::vector(distinct.begin(), distinct.end()), (1 << form.loads) - 1, 0, blend)) continue;
    for (uint32_t load = 0; load < form.loads; load++) {
      for (size_t i = 0; i < wanted.size(); i++) {
        const uint32_t place = wanted[i] - blend.offsets[load];
        if (place < 64 && blend.masks[load][place] != 0) blend.shuffle[i] = place;
      }
    }
    return arena.add_one(blend);
  }
  return 0;
}

std::optional<Shape> plan_narrow_shape(const Neighbours& neighbours) {
  Shape shape = shape_without_loads(neighbours, InstructionSet::kAvx2);
  std::set<int32_t> cells;
  for (const int32_t step : shape.steps) cells.insert(step >> 4);
  const auto places = plan_narrow_loads(cells, shape.offsets);
  if (!places) return std::nullopt;
  shape.loads = kNarrowLoads;
  for (uint32_t lane = kOwnLane; lane < 16; lane++)
    shape.shuffles[0][lane] = shape.shuffles[0][16 + lane] = places->at(shape.steps[lane] >> 4);
  return shape;
}

std::optional<BackerPlan> plan_narrow_backers(std::span<const int32_t> bits) {
  BackerPlan plan;
  Backers& backers = plan.backers;
  std::memset(&backers, 0, sizeof backers);
  std::set<int32_t> bytes;
  for (const int32_t bit : bits) bytes.insert(bit >> 3);
  const auto places = plan_narrow_loads(bytes, backers.offsets);
  if (!places || bits.size() > 64) return std::nullopt;
  backers.is_narrow = true;
  backers.first_slot = 64 - bits.size();
  for (uint32_t slot = backers.first_slot; const int32_t bit : bits) {
    backers.bits[slot] = 1 << (bit & 7);
    backers.shuffles[slot / 32][slot % 32] = places->at(bit >> 3);
    plan.slots.push_back(slot++);
  }
  return plan;
}

Shape plan_shape(const Neighbours& neighbours, InstructionSet instructions, uint32_t load_bytes) {
  Shape shape = shape_without_loads(neighbours, instructions);
  std::vector<std::pair<int32_t, uint32_t>> cells;
  for (uint32_t lane = kOwnLane; lane < 16; lane++) {
    if (shape.steps[lane] != 0) cells.emplace_back(shape.steps[lane] >> 4, lane);
  }
  std::ranges::sort(cells);
  for (const auto& [offset, lane] : cells) {
    if (shape.loads == 0 || offset >= shape.offsets[shape.loads - 1] + static_cast<int32_t>(load_bytes))
      shape.offsets[shape.loads++] = offset;
    const uint32_t load = shape.loads - 1;
    const uint32_t byte = offset - shape.offsets[load];
    if (instructions == InstructionSet::kAvx512) {
      permute_into(shape.shuffles, load, load_bytes, byte, lane);
    } else {
      shape.shuffles[load][byte / 16 * 16 + lane] = byte % 16;
    }
  }
  return shape;
}

uint32_t compiled_loads(uint32_t loads) { return *std::ranges::lower_bound(kCompiledLoads, loads); }

Offset add_shape(Arena& arena, const Shape& shape, uint32_t least_loads) {
  return arena.add_one(shape, offsetof(Shape, shuffles) + std::max(shape.loads, least_loads) * 32);
}

BackerPlan plan_backers(std::span<const int32_t> bits, InstructionSet instructions) {
  constexpr uint32_t kMostLoads = kMaxLoads / 2 * 2;  // AVX2 takes them in pairs.
  const bool has_halves = instructions == InstructionSet::kAvx2;
  const int32_t load_bytes = has_halves ? 16 : 64;
  BackerPlan plan;
  Backers& backers = plan.backers;
  std::memset(&backers, 0, sizeof backers);

  std::vector<uint32_t> load_of;
  std::array<uint32_t, 2> used{};
  for (const int32_t bit : bits.first(std::min<size_t>(bits.size(), 64))) {
    const auto fits_last_load = [&] {
      return backers.loads != 0 && bit >> 3 < backers.offsets[backers.loads - 1] + load_bytes &&
             (!has_halves || used[(backers.loads - 1) % 2] < 32);
    };
    while (!fits_last_load() && backers.loads < kMostLoads) backers.offsets[backers.loads++] = bit >> 3;
    if (!fits_last_load()) break;
    const uint32_t half = has_halves ? (backers.loads - 1) % 2 : 0;
    load_of.push_back(backers.loads - 1);
    plan.slots.push_back(32 * half + used[half]++);
  }

  // The slots end at 64, where they can, so that a list by slot is short.
  backers.first_slot = has_halves ? 0 : 64 - plan.slots.size();
  backers.has_short_ends = true;
  if (instructions != InstructionSet::kPortable) clear_shuffles(backers.shuffles, instructions);
  for (size_t i = 0; i < plan.slots.size(); i++) {
    const uint32_t slot = plan.slots[i] += backers.first_slot;
    const uint32_t load = load_of[i];
    const uint32_t byte = (bits[i] >> 3) - backers.offsets[load];
    backers.bits[slot] = 1 << (bits[i] & 7);
    if (byte >= 32 && (load == 0 || load + 1 == backers.loads)) backers.has_short_ends = false;
    if (instructions == InstructionSet::kAvx512) permute_into(backers.shuffles, load, 64, byte, slot);
    if (instructions == InstructionSet::kAvx2) backers.shuffles[load][slot % 32] = byte;
    if (instructions == InstructionSet::kPortable) backers.bytes[slot] = bits[i] >> 3;
  }
  return plan;
}

Offset add_backers(Arena& arena, const Backers& backers, InstructionSet instructions, uint32_t least_loads) {
  const size_t loads = std::max<size_t>({backers.loads, least_loads, kLeastBackerLoads});
  const size_t bytes =
      instructions == InstructionSet::kPortable ? sizeof backers.bytes : (loads + 1) / 2 * 128;
  return arena.add_one(backers, offsetof(Backers, shuffles) + bytes);
}

}  // namespace seamgrid::kernel
