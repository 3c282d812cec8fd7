#include "device/program/converter.h"

#include "base/pack.h"

namespace seamgrid::device {
namespace {

struct State {
  uint64_t fingerprint = 0;
  uint64_t taken = 0;
  Bytes path;
  uint64_t round = 0;
  std::vector<BlockBits> parities;
  Bytes sweep_bits;
  uint64_t held = 0;
  Bytes tape;
  bool has_best_effects = false;
  std::map<uint32_t, uint64_t> dead_checks;
  SG_FIELDS(fingerprint, taken, path, round, parities, sweep_bits, held, tape, has_best_effects, dead_checks)
};

/// A block whose dead checks aren't those that it had.
std::optional<uint32_t> changed_block(const std::map<uint32_t, uint64_t>& had, const DeadChecks& now) {
  for (const auto& [block, before] : had) {
    if (now[block] != before) return block;
  }
  return std::nullopt;
}

}  // namespace

ProgramConverter::ProgramConverter(std::shared_ptr<const CompiledProgram> program)
    : program_(std::move(program)),
      order_(program_->cover.order),
      code_(program_->model),
      own_dead_checks_(find_dead_checks(program_->cover, program_->model)),
      tape_(program_->lookback),
      noted_until_(program_->observables),
      appended_until_(program_->observables) {}

void ProgramConverter::check(BlockId block, const Measurements& piece) const {
  const std::string& name = order_.names[block];
  if (shot_.taken == 0 && block != 0)
    throw Error("a shot starts with block \"{}\", not \"{}\"", order_.names[0], name);
  if (shot_.taken != 0 && order_.next[shot_.path.back()].find(block) == BlockPath::npos) {
    throw Error("block \"{}\" can't follow \"{}\"; the program allows {}", name,
                order_.names[shot_.path.back()], order_.describe(order_.next[shot_.path.back()]));
  }
  if (const uint64_t wanted = program_->cover.blocks[block]->circuit.counts.measurements;
      piece.bits.size() != wanted)
    throw Error("block \"{}\" has {} measurements, but {} were given", name, wanted, piece.bits.size());
  if (piece.sweep_bits.empty()) return;
  if (shot_.taken != 0) throw Error("the sweep bits are late: give them with their shot's first block");
  if (piece.sweep_bits.size() != program_->sweep_bits || std::ranges::max(piece.sweep_bits) > 1)
    throw Error("the program has {} sweep bits, each 0 or 1, and {} were given", program_->sweep_bits,
                piece.sweep_bits.size());
}

void ProgramConverter::check_suits_shot(const NewNoise* noise) const {
  const std::optional<uint32_t> block = changed_block(shot_.dead_checks, dead_checks(noise));
  if (!block) return;
  throw Error(
      "noise can't kill or heal a check of block \"{}\" within a shot. Set the noise that the shot had until "
      "it is finished or sealed, or give the dead check a block of its own",
      order_.names[*block]);
}

void ProgramConverter::append(BlockId block, const Measurements& piece, Outbox& outbox) {
  check(block, piece);
  check_suits_shot(noise_.get());  // The run may have been opened with other noise than its shot had.
  shot_.dead_checks.try_emplace(block, dead_checks(noise_.get())[block]);
  tape_.append(piece.bits);
  if (shot_.taken++ == 0) shot_.sweep_bits.assign(piece.sweep_bits.begin(), piece.sweep_bits.end());
  shot_.path.push_back(block);
  for (const uint32_t observable : program_->frames.own_observables(block))
    appended_until_[observable] = {outbox.next().shot, shot_.taken};
  BlockBits& parities = shot_.parities.emplace_back();
  for (const auto& [bit, back] : program_->inclusions[block]) {
    if (tape_.latest(back)) flip_bit(parities, bit);
  }
  give_ready_rounds(outbox);
}

void ProgramConverter::give_ready_rounds(Outbox& outbox) {
  if (shot_.taken == 0 || changed_block(shot_.dead_checks, dead_checks(noise_.get()))) return;
  const bool ends_shot = order_.ends_shot(shot_.path.back());
  const uint64_t held_back = ends_shot ? 0 : program_->cover.reach.after;
  for (uint64_t left = order_.rounds_in(shot_.path) - shot_.round; left > held_back; left--) {
    convert({}, ends_shot && left == 1, outbox);
    outbox.cut_if_large();
  }
  if (ends_shot) forget_shot();
}

Round ProgramConverter::noted_until(uint32_t observable) const {
  const auto includes = [&](BlockId block) {
    return std::ranges::binary_search(program_->frames.own_observables(block), observable);
  };
  const bool is_held = std::ranges::any_of(std::span(shot_.path).last(shot_.parities.size()), includes);
  return is_held ? kHeld : noted_until_[observable];
}

std::optional<bool> ProgramConverter::wrote(const Note& note) const {
  if (note.converter.empty()) return std::nullopt;
  return std::get<0>(unpack<std::tuple<uint64_t>>(note.converter)) == program_->fingerprint;
}

Unnoted ProgramConverter::unnoted(const Note& note) const {
  Unnoted found;
  const auto add = [&](size_t block) {
    std::ranges::copy(program_->frames.own_observables(block), std::back_inserter(found.observables));
  };
  const auto require = [](bool condition) {
    if (!condition) throw Error("a note is malformed, or of a program with other blocks");
  };
  if (!note.converter.empty()) {
    const State state = unpack<State>(note.converter);
    require(state.parities.size() <= state.path.size());
    for (const size_t block : std::span(state.path).last(state.parities.size())) {
      require(block < order_.next.size());
      add(block);
    }
  } else if (note.fingerprint == 0) {
    // A seal of c689fd7a noted no block that starts after its last round. It may have dropped one round.
    uint32_t last = 0;
    for (const Reading& reading : note.readings) last = reading.block.value_or(last);
    require(last < order_.next.size());
    if (order_.ends_shot(last)) return found;
    found.is_sure = false;
    for (size_t block = 0; block < order_.next.size(); block++) {
      if (order_.rounds[block] <= 1 && !order_.ends_shot(block)) add(block);
    }
  }
  return found;
}

void ProgramConverter::recall(const Reading& reading) {
  for (const uint32_t observable : reading.unnoted.observables) noted_until_[observable] = reading.round + 1;
  if (!reading.block) return;
  for (const uint32_t observable : program_->frames.own_observables(*reading.block))
    noted_until_[observable] = reading.round + 1;
}

void ProgramConverter::note_blocks(bool all, Outbox& outbox) {
  while (!shot_.parities.empty()) {
    const size_t use = shot_.path.size() - shot_.parities.size();
    if (!all && order_.rounds_in(BlockPathView(shot_.path).substr(0, use)) > shot_.round) break;
    outbox.note({.parities = {shot_.parities[0].begin(), shot_.parities[0].end()}, .block = shot_.path[use]});
    shot_.parities.erase(shot_.parities.begin());
    for (const uint32_t observable : program_->frames.own_observables(shot_.path[use])) {
      // After going back to a saved state, no block that it holds may pass for a later one that was dropped.
      if (appended_until_[observable] <= DevicePosition{outbox.next().shot, shot_.taken})
        noted_until_[observable] = outbox.next().round + 1;
    }
  }
}

void ProgramConverter::convert(BlockPathView guessed, bool is_last, Outbox& outbox) {
  note_blocks(is_last, outbox);
  const auto [context, first] =
      context_in(order_, program_->cover.reach, BlockPath(shot_.path) += guessed, shot_.round);
  shot_.path.erase(0, first);
  shot_.round = context.round + 1;
  const uint32_t slot = program_->slots.at(context);
  if (std::exchange(next_slot_, slot + 1) != slot) outbox.note({.slot = slot});
  if (tape_.held() < program_->steps[slot].measurements)
    throw Error("the note that the run resumed from is malformed");
  Words none;
  const std::span<const uint32_t> defects = runner_.run(program_->steps[slot], tape_, shot_.sweep_bits, none);
  items_.assign(defects.begin(), defects.end());
  items_.push_back(code_.slot_item(slot));
  if (shot_.has_best_effects) outbox.note_changes((noise_ ? noise_->changes : program_->changes)[slot]);
  outbox.add_round(items_, is_last ? outbox.next().round_in_shot + 1 : kEndless);
}

void ProgramConverter::give_held_rounds(Outbox& outbox) {
  check_suits_shot(noise_.get());  // These rounds choose the noise of their whole window.
  // A saved state may lie within the shot's last block, which then needs nothing more.
  if (shot_.taken != 0 && order_.ends_shot(shot_.path.back())) {
    for (uint64_t left = order_.rounds_in(shot_.path) - shot_.round; left > 0; left--)
      convert({}, left == 1, outbox);
    return forget_shot();
  }
  // The last rounds need some graph, though their edges onwards will end in the boundary.
  BlockPath guessed;
  for (BlockId last = shot_.taken == 0 ? 0 : shot_.path.back();
       !order_.ends_shot(last) && order_.rounds_in(guessed) < program_->cover.reach.after;)
    guessed += last = order_.next[last].front();
  // Had no round followed, the last would have taken measurements that never came.
  const uint64_t dropped = order_.rounds_in(guessed) == 0 ? 1 : 0;
  for (uint64_t left = order_.rounds_in(shot_.path) - shot_.round; left > dropped; left--) {
    // Blocks after the last round get no outcome, but no earlier block's may pass for theirs.
    note_blocks(left == dropped + 1, outbox);
    convert(guessed, false, outbox);
  }
}

void ProgramConverter::forget_from(Round end) {
  for (uint32_t observable = 0; observable < noted_until_.size(); observable++) {
    if (noted_until(observable) > end) noted_until_[observable] = kDropped;
  }
  forget_shot();
}

void ProgramConverter::forget_shot() {
  tape_.advance(tape_.held());
  shot_ = {};
  next_slot_.reset();
}

std::function<void()> ProgramConverter::checkpoint() {
  return [this,
          before = std::tuple(tape_.trimmed(), shot_, noted_until_, appended_until_, next_slot_)]() mutable {
    std::tie(tape_, shot_, noted_until_, appended_until_, next_slot_) = std::move(before);
  };
}

Bytes ProgramConverter::state() const {
  return pack(State{program_->fingerprint,
                    shot_.taken,
                    {shot_.path.begin(), shot_.path.end()},
                    shot_.round,
                    shot_.parities,
                    shot_.sweep_bits,
                    tape_.held(),
                    tape_.recent(tape_.held()),
                    shot_.has_best_effects,
                    shot_.dead_checks});
}

void ProgramConverter::check_is_own(ByteView state, const Extent& /*last*/) const {
  if (std::get<0>(unpack<std::tuple<uint64_t>>(state)) != program_->fingerprint)
    throw Error("its shot under way has other blocks");
}

void ProgramConverter::restore(ByteView bytes, const Extent& last) {
  check_is_own(bytes, last);
  State state = unpack<State>(bytes);
  shot_ = {state.taken,
           {state.path.begin(), state.path.end()},
           state.round,
           std::move(state.parities),
           std::move(state.sweep_bits),
           state.has_best_effects,
           std::move(state.dead_checks)};
  bool is_sound =
      !state.path.empty() && state.path[0] < order_.next.size() && state.held <= 8 * state.tape.size();
  for (size_t use = 1; is_sound && use < state.path.size(); use++)
    is_sound = order_.next[state.path[use - 1]].find(state.path[use]) != BlockPath::npos;
  is_sound &= shot_.dead_checks.lower_bound(order_.next.size()) == shot_.dead_checks.end();
  if (!is_sound || shot_.taken < state.path.size() || shot_.parities.size() > state.path.size() ||
      shot_.round > order_.rounds_in(shot_.path))
    throw Error("its last note is malformed");
  tape_ = Tape(program_->lookback, state.tape, state.held);
}

}  // namespace seamgrid::device
