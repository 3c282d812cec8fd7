#include "decode/kernel/erasures.h"

#include <utility>

#include "decode/kernel/steps.h"

namespace seamgrid::kernel {
namespace {

/// The first rows of an edge's ends. One to the boundary has the same twice.
std::array<uint32_t, 2> ends_of(const State& state, uint32_t name) {
  return {state.vertex_at(name / 16), state.vertex_at(state.other_name(name) / 16)};
}

}  // namespace

void find_heralded(State& state) {
  if (std::exchange(state.knows_heralded, true)) return;
  for (PartState& part : state.parts) {
    part.heralded.clear();
    part.erased.clear();
  }
  const RowList& heralds = state.parts[index_of(Part::kHeralds)].defects;
  const std::span fired(heralds.position.data(), heralds.size);  // In the order of their rounds.
  const Tables& tables = *state.tables;
  for (const BatchRound& round : std::span(state.rounds.data(), state.round_count)) {
    const HeraldedEdges& all = round.tables->heralded;
    if (all.count == 0) continue;
    const uint32_t* const starts = tables.at<uint32_t>(all.starts);
    const HeraldedEdge* const edges = tables.at<HeraldedEdge>(all.edges);
    const int64_t first = int64_t{round.first_layer} * tables.pitch[index_of(Part::kHeralds)];
    for (auto at = std::ranges::partition_point(
             fired, [&](uint32_t position) { return position < first + all.rounds_begin; });
         at != fired.end() && *at < first + all.rounds_end; ++at) {
      const uint64_t herald = *at - first - all.first;
      if (herald >= all.count) continue;
      for (uint32_t i = starts[herald]; i < starts[herald + 1]; i++) add_heralded(state, round, edges[i]);
    }
  }
}

void add_heralded(State& state, const BatchRound& round, const HeraldedEdge& edge) {
  PartState& part = state.parts[index_of(edge.part)];
  const uint32_t name = 16 * round.first_layer * state.tables->layer_size() + edge.name;
  part.heralded.push_back(name);
  if (edge.is_erased) part.erased.push_back(name);
}

void hide_heralded(State& state, Part which) {
  PartState& part = state.parts[index_of(which)];
  part.plane_lacks_heralded = !part.heralded.empty();
  for (const uint32_t name : part.heralded) {
    const size_t bit = plane_bit(state.tables->is_uniform, name);
    part.plane[bit / 8] &= ~(1 << bit % 8);
  }
}

void mark_erased_ends(State& state) {
  RowList& ends = state.queue;
  ends.size = 0;
  ends.reserve(2 * state.part->erased.size());
  uint16_t* const seen = state.halves.fresh_room(state.positions());
  for (const uint32_t name : state.part->erased) seen[name / 16] = 0;
  for (const uint32_t name : state.part->erased) {
    const std::array both = ends_of(state, name);
    if (state.cells[both[1]] == 0) continue;  // It is outside the window.
    // Several heralds may erase one edge.
    if (std::exchange(seen[name / 16], seen[name / 16] | 1 << name % 16) >> name % 16 & 1) continue;
    state.erased.push_back(name);
    for (const uint32_t end : both) {
      ends.position[ends.size] = end;
      ends.size += std::exchange(state.cells[end], kErasedEnd) == kEmpty ? 1 : 0;
    }
  }
}

void set_erased_ends_aside(State& state) {
  RowList& aside = state.aside;
  const size_t begin = aside.size;
  aside.reserve(begin + state.queue.size);
  for (const uint32_t end : std::span(state.queue.position.data(), state.queue.size)) {
    aside.position[aside.size] = end;
    aside.label[aside.size] = 0;
    aside.size += std::exchange(state.cells[end], kEmpty) == kErasedEnd ? 1 : 0;
  }
  if (aside.size != begin) weigh_rows(state, aside, begin);
}

void meet_by_erased_edges(State& state) {
  Meetings& meetings = state.meetings;
  state.claims.size = meetings.size = 0;
  meetings.reserve(state.erased.size());
  for (const uint32_t name : state.erased) {
    meetings.far[meetings.size] = state.other_name(name);
    meetings.owner[meetings.size++] = state.label_at(name / 16) & ~15U;
  }
}

}  // namespace seamgrid::kernel
