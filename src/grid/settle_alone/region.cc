// The kernel's runs on what a unit knows.

#include "grid/settle_alone/region.h"

#include <ranges>

#include "decode/interruption.h"
#include "decode/kernel/erasures.h"
#include "decode/kernel/hubs.h"
#include "model/dem/observable_sets.h"

namespace seamgrid {

Region::Region(const GridWindow& window, const Box& box, RoundsView defects, kernel::State& state)
    : box_(box), state_(&state) {
  // A piece may go anywhere, so the kernel has all the window's rounds.
  const RoundRange given = wanted_rounds(window.model->model(), window, box.index());
  RoundLists all;
  for (uint32_t round = 0; round < window.slab.rounds(); round++)
    given.contains(round) ? all.add_round(defects[round - given.begin]) : all.end_round();
  kernel::start_batch(*state_, window.model->kernel_tables());
  SG_CHECK(kernel::add_window(*state_, window.slab, all));
  kernel::end_batch(*state_);
  if (state_->tables->has_erasures) kernel::find_heralded(*state_);
  rows_.emplace(*state_, box.graph());
  for (size_t part = 0; part < kPartCount; part++) {
    const kernel::RowList& list = state_->parts[part].defects;
    defects_[part].assign(list.position.data(), list.position.data() + list.size);
    if (!state_->tables->has_erasures) continue;
    seen_erased_[part] = state_->parts[part].erased;
    std::ranges::sort(state_->parts[part].heralded);
  }
  for (const uint32_t position : defects_[index_of(Part::kHeralds)])
    guides_[index_of(Part::kHeralds)][16 * position];
}

void Region::load_guides(Part part) {
  kernel::PartState& its = state_->parts[index_of(part)];
  const auto& guides = guides_[index_of(part)];
  std::ranges::copy(guides | std::views::keys, its.toggles.room(guides.size()));
  its.toggle_count = guides.size();
  its.plane = nullptr;
}

void Region::start_kernel(std::span<const uint32_t> defects, std::vector<uint32_t> erased) {
  allow_interruption(Pause::kBetweenSteps);
  for (const Part guide : {Part::kHeralds, Part::kFirst, Part::kSecond}) {
    if ((pass_.guides & bit_of(guide)) != 0) load_guides(guide);
  }
  kernel::PartState& part = state_->parts[index_of(pass_.part)];
  part.erased = std::move(erased);
  part.defects.reserve(defects.size());
  part.defects.size = defects.size();
  std::ranges::copy(defects, part.defects.position.data());
  state_->steps->find_stencils(*state_, part, part.defects.position.data(), defects.size(),
                               part.stencils.room(defects.size()));
  kernel::start_half_pass(*state_, pass_);
}

void Region::pair_and_guess(const HalfPass& pass) {
  pass_ = pass;
  for (auto& guides : guides_) std::ranges::fill(guides | std::views::values, 0);
  start_kernel(defects_[index_of(pass.part)], seen_erased_[index_of(pass.part)]);
  kernel::pair_defects(*state_);
  keep_known_facts();

  start_growth(true);
  kernel::grow_clusters(*state_);
  find_pieces();
  // The halo's other defects would lack their partners, and grow far for nothing.
  for (size_t row = 1; row < state_->owners.size; row++) {
    if ((piece_of_row(row).meeting & box_.self()) == 0) singles_.erase(state_->awake.position[row]);
  }
  std::erase_if(erased_, [&](const auto& fact) {
    return (pieces_[piece_of_edge(fact.first)].meeting & box_.self()) == 0;
  });
  has_new_facts_ = true;
}

/// Beyond the halo, pairing may have lacked defects or guides.
void Region::keep_known_facts() {
  allow_interruption(Pause::kBetweenSteps);
  singles_.clear();
  for (const uint32_t position : std::span(state_->unpaired->position.data(), state_->unpaired->size)) {
    if (knows(position)) singles_[position];
  }
  const kernel::RowList& aside = state_->aside;
  for (size_t i = 0; i < aside.size; i++) {
    if ((aside.label[i] & kernel::kIsDefect) != 0 && knows(aside.position[i])) singles_[aside.position[i]];
  }
  erased_.clear();
  for (const uint32_t name : state_->erased) {
    if (knows(name / 16) && knows(state_->other_name(name) / 16)) erased_[name];
  }
  couples_.clear();
  far_couples_.clear();
  for (const uint32_t name : std::span(state_->part->toggles.data(), state_->part->toggle_count)) {
    const uint32_t upper = state_->other_name(name) / 16;
    const uint32_t cells = state_->cells[name / 16] | state_->cells[upper] << 8;
    if (knows(name / 16) || knows(upper)) couples_.push_back({name, upper, cells});
  }
}

/// Makes the rows around the halo count as the boundary.
void Region::fence_halo() {
  uint8_t* const cells = state_->cells;
  uint32_t* const labels = state_->labels.fresh_room(state_->positions());
  const RoundRange rounds = box_.known_rounds().widened(1, state_->round_count);
  for (uint32_t round = rounds.begin; round < rounds.end; round++) {
    allow_interruption(Pause::kBetweenSteps);
    if (box_.graph().kind(round).detectors == 0) continue;
    uint32_t position = rows_->first_position(pass_.part, round);
    for (const DetectorIndex detector : rows_->detectors(pass_.part, round)) {
      if ((box_.knowing({round, detector}) & box_.self()) == 0) labels[position] = cells[position] = 0;
      position++;
    }
  }
}

void Region::start_growth(bool within_halo) {
  const auto positions = singles_ | std::views::keys;
  const auto erased = erased_ | std::views::keys;
  start_kernel(std::vector(positions.begin(), positions.end()), {erased.begin(), erased.end()});
  if (within_halo) fence_halo();
  for (const Couple& couple : couples_) {
    if (state_->cells[couple.name / 16] == 0 || state_->cells[couple.upper] == 0) continue;
    kernel::put_to_sleep(*state_, couple.name, couple.cells & 0xFF);
    kernel::put_to_sleep(*state_, 16 * couple.upper, couple.cells >> 8);
  }
  kernel::start_growth(*state_);
  defects_grown_ += singles_.size() + 2 * couples_.size();
}

void Region::grow(uint32_t last_tick) {
  start_growth(false);
  has_finished_ = kernel::grow_clusters(*state_, last_tick);
  has_new_facts_ = false;
  find_pieces();
}

/// A sleeper loses reach when it wakes. So its piece also decides whether others reach it, though no edge
/// joins them.
void Region::join_around_sleepers(DisjointSets& sets) {
  const kernel::State& state = *state_;
  const auto owner_at = [&](uint32_t position) {
    return state.cells[position] < kernel::kEmpty ? state.labels[position] / 16 : 0;
  };
  woken_couples_.clear();
  std::unordered_map<uint32_t, uint32_t> sleeping_reaches;
  for (size_t place = 0; place < couples_.size(); place++) {
    const auto [name, upper, cells, told] = couples_[place];
    if (owner_at(name / 16) == 0 || owner_at(upper) == 0) continue;
    woken_couples_.emplace_back(place, owner_at(upper));
    sleeping_reaches[state.vertex_at(name / 16)] = 2 * (cells / 16 % 8);
    sleeping_reaches[state.vertex_at(upper)] = 2 * (cells / 256 / 16 % 8);
  }
  for (size_t row = 1; row < state.awake.size; row++) {
    const uint32_t position = state.awake.position[row];
    const auto sleeper = sleeping_reaches.find(state.vertex_at(position));
    if (sleeper == sleeping_reaches.end()) continue;
    for (uint32_t lane = kernel::kFirstNeighbourLane; lane < 16; lane++) {
      const uint32_t weight = state.weights[state.awake.weights[row] + lane];
      if (weight == kernel::kNoEdge) continue;
      const uint32_t other = state.other_name(16 * position + lane) / 16;
      if (owner_at(other) != 0 && state.cells[other] + sleeper->second >= weight)
        sets.join(owner_at(position), owner_at(other));
    }
  }
}

void Region::find_pieces() {
  allow_interruption(Pause::kBetweenSteps);
  const kernel::State& state = *state_;
  DisjointSets sets(state.owners.size);
  for (size_t fill = 0; fill < state.fills.size; fill++) {
    if (state.fills.other_owner[fill] != 0) sets.join(state.fills.owner[fill], state.fills.other_owner[fill]);
  }
  join_around_sleepers(sets);
  allow_interruption(Pause::kBetweenSteps);
  piece_of_.resize(state.owners.size);
  pieces_.assign(state.owners.size, {});
  for (uint32_t owner = 1; owner < state.owners.size; owner++) {
    piece_of_[owner] = sets.root(owner);
    const uint32_t root = state.owners.root[owner];
    pieces_[piece_of_[owner]].is_odd |= root != 0 && state.owners.defects[root] % 2 != 0;
  }
  for (size_t row = 1; row < state.awake.size; row++)
    pieces_[piece_of_[state.awake.label[row] / 16]].meeting |=
        box_.meeting(vertex_at(state.awake.position[row]));
}

bool Region::is_unfinished() const {
  return std::ranges::any_of(
      pieces_, [&](const Piece& piece) { return piece.is_odd && (piece.meeting & box_.self()) != 0; });
}

void Region::peel() {
  kernel::peel_clusters(*state_);
  std::vector<uint32_t>& edges = own_edges_[index_of(pass_.part)];
  edges.assign(state_->part->toggles.data(), state_->part->toggles.data() + state_->part->toggle_count);
  for (const Couple& couple : couples_) edges.push_back(couple.name);
  std::erase_if(edges, [&](uint32_t name) { return !box_.owns(vertex_at(name / 16)); });
  cancel_pairs(edges);
  auto& guides = guides_[index_of(pass_.part)];
  guides.clear();
  // Only this unit is sure to know which of them are heralded, so no other hears of those.
  for (const uint32_t name : edges) {
    if (!state_->tables->has_erasures || !std::ranges::binary_search(state_->part->heralded, name))
      guides[name];
  }
}

void Region::write_edges(RoundRange rounds, Bytes& message) const {
  for (const Part part : {Part::kFirst, Part::kSecond}) {
    const std::vector<uint32_t>& edges = own_edges_[index_of(part)];
    const auto first_from = [&](uint32_t round) {
      return std::ranges::lower_bound(edges, 16 * rows_->first_position(part, round));
    };
    const std::span some(first_from(rounds.begin), first_from(rounds.end));
    put(message, static_cast<uint32_t>(some.size()));
    put_all(message, some);
  }
}

void Region::forget_edges() {
  for (const Part part : {Part::kFirst, Part::kSecond}) guides_[index_of(part)].clear();
  for (const Part part : {Part::kHeralds, Part::kFirst, Part::kSecond}) load_guides(part);
}

void Region::hear_edges(MessageReader message) {
  for (const Part which : {Part::kFirst, Part::kSecond}) {
    kernel::PartState& part = state_->parts[index_of(which)];
    const std::span<const uint32_t> names = message.view<uint32_t>(message.get<uint32_t>());
    std::ranges::copy(names, part.toggles.room(part.toggle_count + names.size()) + part.toggle_count);
    part.toggle_count += names.size();
  }
}

}  // namespace seamgrid
