// The vertices that wake on a cut, or with a mate there.

#include "grid/chain/slice.h"

namespace seamgrid::chain {
namespace {

bool is_awake(uint8_t cell) { return cell < kernel::kEmpty; }
bool is_asleep(uint8_t cell) { return cell > kernel::kUnpaired; }

}  // namespace

std::optional<Side> Slice::cut_of(uint32_t position) const {
  for (const Side side : kSides) {
    if (cuts_[side].contains(position)) return side;
  }
  return std::nullopt;
}

/// Leaves the kernel the claims that have nothing to do with a cut.
void Slice::divert_claims() {
  uint32_t* const targets = state_->claims.target.data();
  uint32_t* const labels = state_->claims.label.data();
  size_t size = state_->claims.size;
  const std::span<uint32_t> near = find_outside(targets, size, deep_rows_);
  // Off the cuts, only a sleeper can have a mate there.
  const uint8_t* const cells = state_->cells;
  const Range inner = inner_rows_;
  size_t diverted = 0;
  for (const uint32_t i : near) {
    near[diverted] = i;
    diverted += int{is_asleep(cells[targets[i]])} | int{!inner.contains(targets[i])};
  }
  while (diverted-- != 0) {
    const uint32_t i = near[diverted];
    if (own_rows_.contains(targets[i]) && !take_claim(targets[i], labels[i])) continue;
    targets[i] = targets[--size];
    labels[i] = labels[size];
  }
  state_->claims.size = size;
}

bool Slice::take_claim(uint32_t target, uint32_t label) {
  const kernel::Shape& shape = state_->shape_at(target);
  const uint32_t name = 16 * target + label % 16;
  const uint32_t source_name = 16 * target + shape.steps[label % 16];
  if (!own_edges_.contains(std::min(name, source_name) / 16)) return true;
  const uint32_t vertex = target - shape.row;
  if (const uint8_t cell = state_->cells[vertex]; !is_awake(cell)) {
    if (inner_rows_.contains(vertex) &&
        (!is_asleep(cell) ||
         inner_rows_.contains(state_->other_name(state_->name_to_mate(vertex, cell)) / 16)))
      return false;
    wake(vertex);
  }
  const uint32_t owner = owner_at(vertex);
  const uint32_t fill = add_fill(name, source_name, label / 16, owner);
  Waking& waking = wakings_[owner - first_waking_];
  if (!waking.is_claimed || state_->fills.lesser_name[fill] < state_->fills.lesser_name[waking.claim])
    waking.claim = fill;
  waking.is_claimed = true;
  return true;
}

/// A sleeper wakes its mate too, and fills their edge.
void Slice::wake(uint32_t position) {
  const uint8_t cell = state_->cells[position];
  if (!is_asleep(cell)) {
    add_waking(position, 0);
    return;
  }
  const uint32_t name = state_->name_to_mate(position, cell);
  const uint32_t mate_name = state_->other_name(name);
  const uint32_t mate = state_->vertex_at(mate_name / 16);
  // The two defects count on the cut, where both slices see them.
  const auto defects = [&](uint32_t one, uint32_t other) { return !cut_of(one) ? 0 : cut_of(other) ? 1 : 2; };
  const uint32_t owner = add_waking(position, defects(position, mate));
  if (!own_rows_.contains(mate)) return;
  const uint32_t mate_owner = add_waking(mate, defects(mate, position));
  if (own_edges_.contains(std::min(position, mate))) {
    add_fill(name, mate_name, owner, mate_owner);
  } else {
    heard_[kLater].push({owner, mate_owner, 0});  // The later slice may hear of this too late to say so.
  }
}

uint32_t Slice::add_waking(uint32_t position, uint32_t defects) {
  const uint32_t owner = kernel::add_owner(*state_);
  state_->owners.defects[owner] = defects;
  const uint32_t half_reach = state_->cells[position] / 16 % 8;
  wakings_.push_back({position, std::min(2 * half_reach, state_->tick), defects});
  state_->cells[position] = 0;
  state_->set_label(position, 16 * owner | kernel::kOwnLane);
  Border& border = borders_.room(owner + 1)[owner] = {};
  if (const std::optional<Side> side = cut_of(position)) {
    border.names[*side] = position - cuts_[*side].begin + 1;
    border.told[*side] = defects;
    cut_owners_.push_back({owner, *side, border.names[*side]});
  }
  return owner;
}

void Slice::wake_claimed() {
  if (state_->claims.size == 0) return void(state_->sleepers.size = 0);
  const size_t begin = state_->growing.size;
  state_->steps->settle_claims(*state_);
  enter_rows(begin);
  unweighed_claims_ = state_->growing.size - begin;
  kernel::rouse_sleepers(*state_);
}

/// Nothing needs a row's weights before the next stride, but a hub's shape is needed at once.
void Slice::enter_rows(size_t begin) {
  state_->tables->is_uniform ? state_->steps->enter(*state_, begin) : kernel::wake_rows(*state_, begin);
}

void Slice::catch_up() {
  kernel::RowList& awake = state_->awake;
  if (!state_->tables->is_uniform || weighed_ == awake.size) return;
  kernel::weigh_rows(*state_, awake, weighed_);
  const size_t claims = std::exchange(unweighed_claims_, 0);
  std::copy_n(&awake.weights[weighed_], claims, &state_->growing.weights[state_->growing.size - claims]);
  weighed_ = awake.size;
}

void Slice::enter_wakings() {
  if (entered_ == wakings_.size()) return;
  kernel::RowList& rows = state_->growing;
  const size_t begin = rows.size;
  rows.reserve(begin + wakings_.size());
  for (; entered_ < wakings_.size(); entered_++, rows.size++) {
    rows.position[rows.size] = wakings_[entered_].position;
    rows.label[rows.size] = 16 * (first_waking_ + entered_) | kernel::kOwnLane;
  }
  kernel::wake_rows(*state_, begin);
  rows.size = begin;  // They grow once `relabel` says so.
}

void Slice::list_wakings() {
  for (const Waking& waking : wakings_) {
    const std::optional<Side> side = cut_of(waking.position);
    if (!side) continue;
    const uint32_t claimant = waking.is_claimed ? state_->owners.root[state_->fills.owner[waking.claim]] : 0;
    woken_[*side].push_back(
        {waking.position - cuts_[*side].begin + 1, claimant, borders_[claimant].names[*side]});
  }
}

/// The earlier slice's claims come first in edge order. The later one's matter here only for a sleeper whose
/// mate is ours: whether their edge is a branch depends on where the claim leads.
void Slice::hear_wakings(Side from, std::span<const Woken> woken) {
  scratch_pairs_.size = 0;
  for (const auto [name, claimant, claimant_name] : woken) {
    const uint32_t position = cuts_[from].begin + name - 1;
    if (!is_awake(state_->cells[position])) wake(position);
    if (claimant == 0) continue;
    const uint32_t owner = owner_at(position);
    Waking& waking = wakings_[owner - first_waking_];
    const bool was_claimed = std::exchange(waking.is_claimed, true);
    if (from == kEarlier && std::exchange(waking.claim, kNoClaim) != kNoClaim) displaced_.push(owner);
    if (from == kEarlier || was_claimed || waking.defects != 2) continue;
    if (claimant_name == kNoName) {
      scratch_pairs_.push({claimant, owner});
    } else {
      later_claims_.push_back({owner, state_->owners.root[owner_named(from, claimant_name)], 0});
    }
  }
  const std::span by_claimant = scratch_pairs_.all();
  std::ranges::sort(by_claimant);
  for (size_t i = 1; i < by_claimant.size(); i++) {
    if (by_claimant[i - 1][0] == by_claimant[i][0])
      later_claims_.push_back({by_claimant[i - 1][1], by_claimant[i][1], 0});
  }
}

}  // namespace seamgrid::chain
