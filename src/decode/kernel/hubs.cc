#include "decode/kernel/hubs.h"

#include "decode/kernel/steps.h"

namespace seamgrid::kernel {
namespace {

void list_free_hubs(State& state) {
  RowList& rows = state.hub_rows;
  rows.size = 0;
  state.free_hubs.clear();
  for (uint32_t i = 0; i < state.aside.size; i++) {
    if ((state.aside.label[i] & kIsFreeHub) == 0) continue;
    const uint32_t count = state.tables->at<Shape>(state.aside.shape[i])->rows;
    state.free_hubs.push_back({i, static_cast<uint32_t>(rows.size), count});
    rows.reserve(rows.size + count);
    for (uint32_t row = 0; row < count; row++) rows.position[rows.size++] = state.aside.position[i] + row;
  }
  if (rows.size != 0) weigh_rows(state, rows, 0);
}

void choose(const State& state, FreeHub& hub) {
  const RowList& rows = state.hub_rows;
  uint32_t best = UINT32_MAX;  // Its weight << 24 | its name, from the hub's first row.
  uint32_t lightest = kNoEdge;
  for (uint32_t row = 0; row < hub.rows; row++) {
    const uint8_t* const weights = state.weights + rows.weights[hub.first_row + row];
    const uint8_t* const own = state.cells + rows.position[hub.first_row + row];
    const Shape& shape = *state.tables->at<Shape>(rows.shape[hub.first_row + row]);
    lightest = std::min<uint32_t>(lightest, weights[kOwnLane]);
#pragma GCC unroll 14
    for (uint32_t lane = kFirstNeighbourLane; lane < 16; lane++) {
      const uint32_t is_taken = own[shape.steps[lane] >> 4] != kUnpaired ? UINT32_MAX : 0;
      best = std::min(best, uint32_t{weights[lane]} << 24 | (16 * row + lane) | is_taken);
    }
  }
  const uint32_t weight = best >> 24;
  const bool chooses = weight <= kMaxWeight && may_pair(weight, lightest);
  hub.choice = chooses ? 16 * rows.position[hub.first_row] + best % (1 << 24) : 0;
  hub.cell = kEmpty | sleeping_reach(weight, lightest) / 2 << 4 | best % 16;
}

/// For the name of a chosen edge, in a row of this shape. If the other end chose it too, its lesser end
/// toggles it.
bool couples(State& state, uint32_t name, Offset shape) {
  const uint32_t far = name / 16 * 16 + state.tables->at<Shape>(shape)->steps[name % 16];
  if (state.cells[far / 16] % 16 != far % 16) return false;
  PartState& part = *state.part;
  uint32_t* const toggles = part.toggles.room(part.toggle_count + 1);
  if (name < far) toggles[part.toggle_count++] = name;
  return true;
}

/// The vector step has made the couples without a hub, and the others' cells hold their choices.
void couple_hubs(State& state) {
  for (const FreeHub& hub : state.free_hubs) {
    if (hub.choice != 0) state.cells[hub.choice / 16] = hub.cell;
  }
  RowList& singles = *state.unpaired;
  keep_rows(singles, [&](size_t i) {
    const uint32_t name = 16 * singles.position[i] + state.cells[singles.position[i]] % 16;
    return name % 16 < kFirstNeighbourLane || !couples(state, name, singles.shape[i]);
  });
  const RowList& rows = state.hub_rows;
  for (FreeHub& hub : state.free_hubs) {
    const uint32_t row = hub.first_row + hub.choice / 16 - rows.position[hub.first_row];
    if (hub.choice != 0 && !couples(state, hub.choice, rows.shape[row])) hub.choice = 0;
  }
  for (const FreeHub& hub : state.free_hubs) {
    if (hub.choice == 0) continue;
    put_to_sleep(state, hub.choice, hub.cell);
    state.aside.position[hub.aside] = 0;
  }
  std::erase_if(state.free_hubs, [](const FreeHub& hub) { return hub.choice != 0; });
}

}  // namespace

void pair_with_hubs(State& state) {
  list_free_hubs(state);
  for (uint32_t pairing = 0; pairing < kPairings; pairing++) {
    if (pairing != 0) mark_unpaired(state);
    for (const FreeHub& hub : state.free_hubs)
      std::fill_n(state.cells + state.hub_rows.position[hub.first_row], hub.rows, kUnpaired);
    for (FreeHub& hub : state.free_hubs) choose(state, hub);
    state.steps->pair_marked(state);
    couple_hubs(state);
  }
  keep_rows(state.aside, [&](size_t i) { return state.aside.position[i] != 0; });
}

void put_to_sleep(State& state, uint32_t name, uint8_t cell) {
  state.cells[name / 16] = cell;
  if (!state.tables->hubs_pair) return;
  const Shape& shape = state.shape_at(name / 16);
  std::fill_n(state.cells + name / 16 - shape.row, shape.rows, cell);
  std::fill_n(&state.entrances[name / 16 - shape.row], shape.rows, name / 16);
}

void claim_sleeping_hubs(State& state) {
  for (uint32_t& name : std::span(state.sleepers.name.data(), state.sleepers.size)) {
    state.set_vertex(name / 16, kClaimed);
    name = state.name_to_mate(name / 16, name % 16);
  }
}

void rouse_hubs(State& state) {
  for (size_t i = 0; i < state.sleepers.size; i++) {
    for (const uint32_t position : {state.sleepers.name[i] / 16, state.sleepers.mate[i]})
      state.set_vertex(position, state.cells[position]);
  }
}

}  // namespace seamgrid::kernel
