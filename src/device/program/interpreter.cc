#include "device/program/interpreter.h"

#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid::device {

ProgramInterpreter::ProgramInterpreter(std::shared_ptr<const CompiledProgram> program)
    : program_(std::move(program)),
      order_(program_->cover.order),
      none_((program_->observables + 63) / 64),
      shot_{.latest = {none_, none_, none_}} {}

bool ProgramInterpreter::has_met(uint32_t observable) const { return has(shot_.latest.included, observable); }

bool ProgramInterpreter::may_have_met(uint32_t observable) const {
  return has(shot_.latest.final, observable);
}

std::optional<bool> ProgramInterpreter::outcome(uint32_t observable) const {
  if (!has_met(observable) || !has(shot_.latest.final, observable)) return std::nullopt;
  return has(shot_.latest.values, observable);
}

bool ProgramInterpreter::is_under_way(uint32_t observable) const {
  return std::ranges::any_of(shot_.uses, [&](const Use& use) {
    return std::ranges::binary_search(program_->frames.own_observables(use.block), observable);
  });
}

void ProgramInterpreter::check(const Reading& reading) const {
  if (reading.block &&
      (*reading.block >= order_.next.size() || reading.parities.size() != BlockBits().size()))
    throw Error("a note is malformed");
}

uint64_t ProgramInterpreter::fingerprint() const {
  Bytes all;
  for (size_t block = 0; block < order_.next.size(); block++) {
    const std::span<const uint32_t> own = program_->frames.own_observables(block);
    pack(std::tuple(order_.rounds[block], std::vector(own.begin(), own.end())), all);
    for (const BlockId next : order_.next[block]) {
      for (size_t bit = 0; bit < kMaxBlockBits; bit++) {
        BlockBits one{};
        flip_bit(one, bit);
        pack(program_->frames.carry(block, next, one), all);
      }
    }
  }
  for (const Effect& effect : program_->effects.distinct) pack(std::tuple(effect.back, effect.bits), all);
  pack(program_->effects.of_edges, all);
  pack(program_->effects.constants, all);
  return checksum(all, program_->fingerprint);
}

void ProgramInterpreter::doubt_past() {
  for (size_t block = 0; block < order_.next.size(); block++) {
    for (const uint32_t observable : program_->frames.own_observables(block)) {
      if (!has_met(observable)) shot_.lose_latest(observable, /*is_sure=*/false);
    }
  }
  if (!outdates_earlier_states()) return;
  for (Use& use : shot_.uses) use.given = {};
  shot_.note_latest(program_->frames);
}

void ProgramInterpreter::start_shot() {
  shot_ = {.observables = none_, .prediction = none_, .latest = std::move(shot_.latest)};
}

void ProgramInterpreter::follow(std::span<const Reading> readings, Update& update) {
  if (update.failed && shot_.uses.empty() && update.extent.first.round_in_shot != 0) {
    pass_over(readings, update);
  } else {
    interpret(readings, update);
  }
  if (!update.extent.sealed || readings.empty() || readings.back().round + 1 != update.extent.end().round)
    return;
  const Unnoted& unnoted = readings.back().unnoted;
  for (const uint32_t observable : unnoted.observables) shot_.lose_latest(observable, unnoted.is_sure);
}

void ProgramInterpreter::interpret(std::span<const Reading> readings, Update& update) {
  update.first_detector = shot_.detectors;
  for (uint32_t r = 0; r < update.extent.rounds; r++, shot_.slot++) {
    std::span<const EdgeChange> changes;
    for (; !readings.empty() && readings[0].round == update.extent.first.round + r;
         readings = readings.subspan(1)) {
      take(readings[0]);
      if (!readings[0].changes.empty()) changes = readings[0].changes;
    }
    add_effects(update.extent.first.round_in_shot + r, update.edges[r], changes);
    update.slots.push_back(shot_.slot);
    shot_.detectors += program_->steps[shot_.slot].detectors;
  }
  const Round end = update.extent.first.round_in_shot + update.extent.rounds;
  if (!update.failed) give_outcomes(update.completes_shot() ? UINT64_MAX : end, update);
  shot_.note_latest(program_->frames);
  const auto is_live = [&](const Use& use) { return end_of(use) + program_->cover.reach.before >= end; };
  const auto first_live = std::ranges::find_if(shot_.uses, is_live);
  shot_.forgotten_uses += first_live - shot_.uses.begin();
  shot_.uses.erase(shot_.uses.begin(), first_live);
  current_ = 0;

  update.prediction = shot_.prediction;
  update.observables = update.completes_shot() ? shot_.observables : none_;
  update.final = none_;
  for (uint32_t k = 0; update.completes_shot() && k < program_->observables; k++) flip(update.final, k);
}

void ProgramInterpreter::pass_over(std::span<const Reading> readings, Update& update) {
  for (const Reading& reading : readings) {
    if (reading.block) shot_.uses.push_back({.block = static_cast<BlockId>(*reading.block)});
  }
  shot_.note_latest(program_->frames);
  shot_.uses.clear();
  update.edges.clear();
  update.edges.starts.resize(update.extent.rounds + 1);
  update.prediction = update.observables = update.final = none_;
}

void ProgramInterpreter::take(const Reading& reading) {
  shot_.slot = reading.slot.value_or(shot_.slot);
  if (!reading.block) return;
  Use use{.block = static_cast<BlockId>(*reading.block),
          .parities = {reading.parities[0], reading.parities[1]}};
  if (!shot_.uses.empty()) {
    const Use& last = shot_.uses.back();
    use.first_round = end_of(last);
    use.flips = program_->frames.carry(last.block, use.block, last.flips);
  }
  add_bits(use.flips, program_->effects.constants[use.block]);
  shot_.uses.push_back(use);
}

void ProgramInterpreter::add_effects(Round round, std::span<const EdgeIndex> edges,
                                     std::span<const EdgeChange> changes) {
  const auto require = [&](bool condition) {
    if (!condition) throw Error("the correction of round {} of a shot doesn't fit the program", round);
  };
  std::vector<Use>& uses = shot_.uses;
  while (current_ < uses.size() && end_of(uses[current_]) <= round) current_++;
  require(current_ < uses.size() && shot_.slot < program_->effects.of_edges.size());
  const std::vector<uint32_t>& places = program_->effects.of_edges[shot_.slot];
  for (const EdgeIndex edge : edges) {
    require(edge < places.size());
    auto [back, bits] = program_->effects.distinct[places[edge]];
    for (const EdgeChange& change : std::ranges::equal_range(changes, edge, {}, &EdgeChange::edge)) {
      require(change.bits.size() == bits.size());
      back = change.back;
      std::ranges::copy(change.bits, bits.begin());
    }
    if (bits == BlockBits{}) continue;
    require(back <= current_);
    for (size_t use = current_ - back; use < uses.size(); use++) {
      if (use != current_ - back) bits = program_->frames.carry(uses[use - 1].block, uses[use].block, bits);
      std::ranges::transform(uses[use].flips, bits, uses[use].flips.begin(), std::bit_xor());
    }
  }
}

void ProgramInterpreter::give_outcomes(Round end, Update& update) {
  uint64_t index = shot_.forgotten_uses;
  for (Use& use : shot_.uses) {
    const std::span<const uint32_t> own = program_->frames.own_observables(use.block);
    for (size_t bit = 0; bit < own.size(); bit++) {
      if (has_bit(use.given, bit) || use.first_round + program_->effects.last_rounds[use.block][bit] >= end)
        continue;
      const bool value = has_bit(use.parities, bit) != has_bit(use.flips, bit);
      update.outcomes.push_back({index, own[bit], value});
      flip(shot_.observables, own[bit], value);
      flip(shot_.prediction, own[bit], has_bit(use.flips, bit));
      flip_bit(use.given, bit);
    }
    index++;
  }
}

}  // namespace seamgrid::device
