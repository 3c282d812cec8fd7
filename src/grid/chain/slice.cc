// A slice's steps, in order, and its letters.

#include "grid/chain/slice.h"

#include <numeric>

#include "decode/interruption.h"

namespace seamgrid::chain {

namespace {

/// The positions from `begin` up to `end`, which start rounds, of rows that are in the order of their rounds.
std::span<const uint32_t> within(const kernel::RowList& rows, uint32_t begin, uint32_t end) {
  const std::span<const uint32_t> all(rows.position.data(), rows.size);
  return {std::ranges::lower_bound(all, begin), std::ranges::lower_bound(all, end)};
}

void move_to_front(size_t begin, size_t size, std::initializer_list<const kernel::Column*> columns) {
  for (const kernel::Column* column : columns)
    std::memmove(column->data(), &(*column)[begin], size * sizeof(uint32_t));
}

}  // namespace

uint32_t Slice::round_start(uint32_t round) const {
  const kernel::BatchRound& last = state_->rounds[state_->round_count - 1];
  const uint32_t layer = round < state_->round_count ? state_->rounds[round].first_layer
                                                     : last.first_layer + last.tables->layers;
  return layer * state_->tables->layer_size();
}

void Slice::load(kernel::State& state, const KernelModel& model, const Slab& slab, RoundsView defects,
                 std::array<std::optional<uint32_t>, 2> cuts, bool pairs_alone) {
  state_ = &state;
  kernel::start_batch(*state_, model.kernel_tables());
  state_->may_shorten_labels = true;
  SG_CHECK(kernel::add_window(*state_, slab, defects));
  kernel::end_batch(*state_);
  own_edges_ = own_rows_ = inner_rows_ = deep_rows_ = {0, static_cast<uint32_t>(state_->positions())};
  cuts_ = {};
  Range choosing = own_rows_;
  Range chosen = own_rows_;
  if (const std::optional<uint32_t> round = cuts[kEarlier]) {
    cuts_[kEarlier] = {round_start(*round), round_start(*round + 1)};
    own_edges_.begin = own_rows_.begin = cuts_[kEarlier].begin;
    inner_rows_.begin = cuts_[kEarlier].end;
    deep_rows_.begin = round_start(*round + 2);
    choosing.begin = round_start(*round - 1);
    chosen.begin = round_start(*round - 2);
  }
  if (const std::optional<uint32_t> round = cuts[kLater]) {
    cuts_[kLater] = {round_start(*round), round_start(*round + 1)};
    own_edges_.end = inner_rows_.end = cuts_[kLater].begin;
    own_rows_.end = cuts_[kLater].end;
    deep_rows_.end = round_start(*round - 1);
    choosing.end = round_start(*round + 2);
    chosen.end = round_start(*round + 3);
  }
  if (pairs_alone) return;
  for (const Part part : {Part::kFirst, Part::kSecond}) set_fringe_aside(part, choosing, chosen);
}

void Slice::set_fringe_aside(Part which, Range choosing, Range chosen) {
  kernel::PartState& part = state_->parts[index_of(which)];
  const std::span<const uint32_t> wide = within(part.defects, chosen.begin, chosen.end);
  const std::span<const uint32_t> kept = within(part.defects, choosing.begin, choosing.end);
  std::vector<uint32_t>& fringe = fringes_[index_of(which)];
  fringe.assign(wide.data(), kept.data());
  fringe.insert(fringe.end(), kept.data() + kept.size(), wide.data() + wide.size());
  move_to_front(kept.data() - part.defects.position.data(), kept.size(),
                {&part.defects.position, &part.stencils});
  part.defects.size = kept.size();
}

void Slice::pair_alone(const HalfPass& pass) {
  kernel::start_and_pair(*state_, pass);
  start_growth();
}

void Slice::pair(const HalfPass& pass) {
  kernel::start_half_pass(*state_, pass);
  const auto set_cells = [cells = state_->cells](std::span<const uint32_t> positions, uint8_t cell) {
    for (const uint32_t position : positions) cells[position] = cell;
  };
  const std::vector<uint32_t>& fringe = fringes_[index_of(pass.part)];
  set_cells(fringe, kernel::kUnpaired);
  for (size_t i = 0; state_->tables->has_hubs && i < fringe.size(); i++) {
    if (state_->shape_at(fringe[i]).rows > 1) state_->cells[fringe[i]] = kernel::kEmpty;
  }
  state_->steps->pair_marked(*state_);

  // Past the cuts, only a neighbour knows which are left over.
  set_cells(fringe, kernel::kEmpty);
  const kernel::RowList& left = *state_->unpaired;
  const std::span<const uint32_t> own = within(left, own_rows_.begin, own_rows_.end);
  const uint32_t* const first = left.position.data();
  set_cells({first, own.data()}, kernel::kEmpty);
  set_cells({own.data() + own.size(), first + left.size}, kernel::kEmpty);
  set_cells(own, kernel::kUnpaired);
}

void Slice::write_leftovers(Side cut, uint32_t begin, uint32_t end, Bytes& letter) const {
  put(letter, cuts_[cut].begin);
  put_all(letter, within(*state_->unpaired, round_start(begin), round_start(end)));
}

void Slice::hear_leftovers(Side cut, MessageReader letter) {
  const uint32_t shift = cuts_[cut].begin - letter.get<uint32_t>();
  uint8_t* const cells = state_->cells;
  const size_t positions = state_->positions();
  for (const uint32_t theirs : letter.view_rest<uint32_t>()) {
    SG_CHECK(theirs + shift < positions);
    cells[theirs + shift] = kernel::kUnpaired;
  }
}

// A defect past a cut that has a mate there still chooses, but nothing chooses it.
void Slice::pair_again() {
  state_->steps->pair_marked(*state_);
  start_growth();
}

void Slice::start_growth() {
  keep_own(*state_->unpaired);
  keep_own_aside();
  kernel::PartState& part = *state_->part;
  part.toggle_count =
      state_->steps->keep_within({part.toggles.data(), part.toggle_count}, 16 * own_edges_.begin,
                                 16 * own_edges_.end, part.toggles.data());

  singles_ = state_->first_owners();
  kernel::start_growth(*state_);
  state_->fills.reserve(singles_);
  name_singles();
  weighed_ = state_->awake.size;
  unweighed_claims_ = 0;
  is_peeling_ = waits_ = false;
  spanning_.clear();
  last_change_ = kLastWaitingTick;
}

void Slice::keep_own(kernel::RowList& rows) const {
  const std::span<const uint32_t> own = within(rows, own_rows_.begin, own_rows_.end);
  rows.size = own.size();
  move_to_front(own.data() - rows.position.data(), own.size(), {&rows.position, &rows.weights, &rows.shape});
}

/// They aren't in the order of their rounds.
void Slice::keep_own_aside() const {
  const kernel::RowList& aside = state_->aside;
  kernel::keep_rows(state_->aside, [&](size_t i) { return own_rows_.contains(aside.position[i]); });
  std::erase_if(state_->erased, [&](uint32_t name) { return !own_edges_.contains(name / 16); });
}

std::span<uint32_t> Slice::find_outside(const uint32_t* items, size_t size, Range range) {
  uint32_t* const places = scratch_.room(size);
  return {places, state_->steps->find_outside({items, size}, range.begin, range.end, places)};
}

void Slice::name_singles() {
  Border* const borders = borders_.room(singles_ + 1);
  std::fill_n(borders, singles_ + 1, Border{});
  borders[0].names = {kBoundaryName, kBoundaryName};
  cut_owners_.clear();
  for (const uint32_t place : find_outside(&state_->awake.position[1], singles_, inner_rows_)) {
    const uint32_t owner = place + 1;
    const uint32_t position = state_->awake.position[owner];
    const Side side = position < inner_rows_.begin ? kEarlier : kLater;
    borders[owner].names[side] = position - cuts_[side].begin + 1;
    borders[owner].told[side] = state_->own_defects(owner);
    cut_owners_.push_back({owner, side, borders[owner].names[side]});
  }
}

uint32_t Slice::add_fill(uint32_t name, uint32_t other_name, uint32_t owner, uint32_t other_owner) {
  kernel::Fills& fills = state_->fills;
  const uint32_t fill = fills.size++;
  fills.reserve(fills.size);
  fills.lesser_name[fill] = std::min(name, other_name);
  fills.greater_name[fill] = std::max(name, other_name);
  fills.owner[fill] = owner;
  fills.other_owner[fill] = other_owner;
  return fill;
}

void Slice::grow() {
  if (state_->tick >= kLongGrowth) allow_interruption(Pause::kInLongGrowth);
  kernel::start_stride(*state_);
  first_waking_ = state_->owners.size;
  wakings_.clear();
  entered_ = merges_.size = absorbed_.size = displaced_.size = news_.changed.size = 0;
  later_claims_.clear();
  start_exchange();
  if (state_->growing.size == 0) return;
  const size_t rows = state_->awake.size;
  kernel::grow_rows(*state_);
  divert_claims();
  wake_claimed();
  if (state_->tables->has_hubs) enter_wakings();  // Their other rows need labels.
  state_->steps->find_fills(*state_);
  drop_later_fills();
  list_wakings();
  if (state_->awake.size != rows) last_change_ = std::max(last_change_, state_->tick);
  merge_own();
}

void Slice::write(Side to, Bytes& letter) const { put_news(letter, woken_[to], news_.links[to].all()); }

void Slice::write_sequel(Side to, Bytes& letter) { put_news(letter, {}, relays_[to].finish()); }

void Slice::start_exchange() {
  late_.size = 0;
  for (const Side side : kSides) {
    woken_[side].clear();
    heard_[side].size = relayed_[side] = news_.links[side].size = 0;
    relays_[side].start();
  }
}

void Slice::hear(Side from, MessageReader letter) {
  const size_t late = late_.size;
  if (!letter.at_end()) hear_news(from, letter);
  if (!relays()) return;
  const Side to = opposite(from);
  const size_t relayed = std::exchange(relayed_[from], heard_[from].size);
  relays_[to].add(sets(), state_->owners.size, late_.all().subspan(late), to);
  relays_[to].add(sets(), state_->owners.size, heard_[from].all().subspan(relayed), to);
}

void Slice::hear_news(Side from, MessageReader letter) {
  const kernel::Fills& fills = state_->fills;
  const size_t earlier_fills = fills.size;
  hear_wakings(from, letter.view<Woken>(letter.get<uint32_t>()));
  for (size_t fill = earlier_fills; fill < fills.size; fill++)
    late_.push({fills.owner[fill], fills.other_owner[fill], 0});
  const auto node = [&](Name name) {
    const uint32_t owner = owner_named(from, name);
    return is_peeling_ ? owner : state_->owners.root[owner];
  };
  const std::span<const Link> links = letter.view_rest<Link>();
  std::ranges::transform(links, heard_[from].extend(links.size()), [&](const Link& link) {
    return Link{node(link.a), node(link.b), link.defects};
  });
  heard_[from].size += links.size();
}

void Slice::end_stride() {
  enter_wakings();
  catch_up();
  const bool has_changed =
      merges_.size + news_.changed.size + heard_[kEarlier].size + heard_[kLater].size + wakings_.size() != 0;
  if (has_changed) {
    for (const Waking& waking : wakings_)
      state_->set_vertex(waking.position,
                         waking.reach - (waking.is_claimed ? std::min(waking.reach, kWakingLoss) : 0));
    merge_heard();
    last_change_ = std::max(last_change_, state_->tick);
  }
  const uint32_t next_tick = state_->tick + state_->next_stride();
  if (has_changed || waits_ || (next_tick <= kLastWaitingTick && state_->growing.size != 0))
    waits_ = state_->steps->relabel(*state_, next_tick);
}

// Peeling has one more exchange, about this slice's own trees. A neighbour's links then stand for the forest
// on its side: they are branches with no edge.

void Slice::start_peeling() {
  is_peeling_ = true;
  start_exchange();
  // The other clusters lie wholly within this slice.
  const kernel::Fills& fills = state_->fills;
  const uint32_t* const roots = state_->owners.root.data();
  const Sets trees = sets();
  uint32_t* const branches = scratch_.room(fills.size);
  size_t size = 0;
  for (size_t fill = 0, end = fills.size; fill < end; fill++) {
    branches[size] = fill;
    size += int{fills.is_branch[fill] != 0} & int{trees.borders[roots[fills.owner[fill]]].has_name()};
  }

  const size_t owners = state_->owners.size;
  std::iota(trees.parents, trees.parents + owners, 0);
  kernel::count_own_defects(*state_);
  std::fill_n(trees.borders + 1, owners - 1, Border{});
  for (const uint32_t fill : std::span(branches, size))
    trees.join(trees.find(fills.owner[fill]), trees.find(fills.other_owner[fill]));
  NewsWriter writer(trees, news_, cut_owners_.size());
  for (const auto [owner, side, name] : cut_owners_)
    writer.add_name(owner, side, name, state_->own_defects(owner));
  writer.finish();

  spanning_.clear();
  note_spanning();
}

void Slice::end_peeling() {
  kernel::count_own_defects(*state_);
  uint32_t* const parities = state_->owners.defects.data();
  kernel::Fills& fills = state_->fills;
  size_t fill = fills.size;
  fills.reserve(fill + heard_[kEarlier].size + heard_[kLater].size);
  for (const Side side : kSides) {
    for (const Link link : heard_[side].all()) {
      fills.owner[fill] = std::max(link.a, link.b);
      fills.other_owner[fill] = std::min(link.a, link.b);
      fill += link.a != link.b ? 1 : 0;
      parities[link.a] += link.defects;
    }
  }
  // Name 0 is outside the window, so it has no edge to toggle and no path.
  std::fill(&fills.lesser_name[fills.size], &fills.lesser_name[fill], 0);
  std::fill(&fills.greater_name[fills.size], &fills.greater_name[fill], 0);
  std::fill(&fills.is_branch[fills.size], &fills.is_branch[fill], UINT32_MAX);
  fills.size = fill;
  state_->steps->peel_by_defects(*state_);
  state_->steps->trace_paths(*state_);
}

void Slice::write_edges(Side cut, uint32_t begin, uint32_t end, Bytes& letter) {
  const kernel::PartState& part = *state_->part;
  uint32_t* const kept = scratch_.room(part.toggle_count);
  put(letter, cuts_[cut].begin);
  put_all<uint32_t>(letter,
                    {kept, state_->steps->keep_within({part.toggles.data(), part.toggle_count},
                                                      16 * round_start(begin), 16 * round_start(end), kept)});
}

void Slice::hear_edges(Side cut, Part which, MessageReader letter) {
  kernel::PartState& part = state_->parts[index_of(which)];
  const uint32_t shift = 16 * (cuts_[cut].begin - letter.get<uint32_t>());
  const std::span<const uint32_t> names = letter.view_rest<uint32_t>();
  std::ranges::transform(names, part.toggles.room(part.toggle_count + names.size()) + part.toggle_count,
                         [&](uint32_t name) { return name + shift; });
  part.toggle_count += names.size();
}

}  // namespace seamgrid::chain
