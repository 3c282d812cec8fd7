#include "device/program/interpreter.h"

#include "base/pack.h"

namespace seamgrid::device {
namespace {

/// One use of a block.
struct Use {
  BlockId block = 0;
  Round first_round = 0;
  BlockBits parities{};  ///< Of its own observables' measurements.
  BlockBits flips{};     ///< By the corrections so far, those of all earlier blocks included.
  BlockBits given{};     ///< Its outcomes that an update has had.
  SG_FIELDS(block, first_round, parities, flips, given)
};

struct Shot {
  std::vector<Use> uses;  ///< The latest: all that an edge may still have an effect on.
  uint64_t forgotten_uses = 0;
  uint32_t slot = 0;  ///< Of the next round, unless a reading says otherwise.
  uint64_t detectors = 0;
  Words observables;  ///< The sums of the outcomes so far,
  Words prediction;   ///< and of their flips.
  SG_FIELDS(uses, forgotten_uses, slot, detectors, observables, prediction)
};

class ProgramInterpreter final : public Interpreter {
 public:
  explicit ProgramInterpreter(std::shared_ptr<const CompiledProgram> program)
      : program_(std::move(program)),
        order_(program_->cover.order),
        none_((program_->observables + 63) / 64) {}

  void check(const Reading& reading) const override {
    if (reading.block &&
        (*reading.block >= order_.next.size() || reading.parities.size() != BlockBits().size()))
      throw Error("a note is malformed");
  }

  void start_shot() override { shot_ = {.observables = none_, .prediction = none_}; }

  void follow(std::span<const Reading> readings, Update& update) override {
    update.first_detector = shot_.detectors;
    for (uint32_t r = 0; r < update.extent.rounds; r++, shot_.slot++) {
      for (; !readings.empty() && readings[0].round == update.extent.first.round + r;
           readings = readings.subspan(1))
        take(readings[0]);
      add_effects(update.extent.first.round_in_shot + r, update.edges[r]);
      update.slots.push_back(shot_.slot);
      shot_.detectors += program_->steps[shot_.slot].detectors;
    }
    const Round end = update.extent.first.round_in_shot + update.extent.rounds;
    if (!update.failed) give_outcomes(update.completes_shot() ? UINT64_MAX : end, update);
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

  Bytes state() const override { return pack(shot_); }
  void restore(ByteView state) override {
    shot_ = unpack<Shot>(state);
    if (shot_.observables.size() != none_.size() || shot_.prediction.size() != none_.size() ||
        std::ranges::any_of(shot_.uses, [&](const Use& use) { return use.block >= order_.next.size(); }))
      throw Error("its cursor is malformed");
  }

 private:
  Round end_of(const Use& use) const { return use.first_round + order_.rounds[use.block]; }

  void take(const Reading& reading) {
    shot_.slot = reading.slot.value_or(shot_.slot);
    if (!reading.block) return;
    Use use{.block = static_cast<BlockId>(*reading.block),
            .parities = {reading.parities[0], reading.parities[1]}};
    if (!shot_.uses.empty()) {
      const Use& last = shot_.uses.back();
      use.first_round = end_of(last);
      use.flips = program_->frames.carry(last.block, use.block, last.flips);
    }
    shot_.uses.push_back(use);
  }

  void add_effects(Round round, std::span<const EdgeIndex> edges) {
    const auto require = [&](bool condition) {
      if (!condition) throw Error("the correction of round {} of a shot doesn't fit the program", round);
    };
    std::vector<Use>& uses = shot_.uses;
    while (current_ < uses.size() && end_of(uses[current_]) <= round) current_++;
    require(current_ < uses.size() && shot_.slot < program_->effects.of_edges.size());
    const std::vector<uint32_t>& places = program_->effects.of_edges[shot_.slot];
    for (const EdgeIndex edge : edges) {
      require(edge < places.size());
      if (places[edge] == 0) continue;
      auto [back, bits] = program_->effects.distinct[places[edge]];
      require(back <= current_);
      for (size_t use = current_ - back; use < uses.size(); use++) {
        if (use != current_ - back) bits = program_->frames.carry(uses[use - 1].block, uses[use].block, bits);
        std::ranges::transform(uses[use].flips, bits, uses[use].flips.begin(), std::bit_xor());
      }
    }
  }

  /// Those that no edge from round `end` on can change.
  void give_outcomes(Round end, Update& update) {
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

  const std::shared_ptr<const CompiledProgram> program_;
  const BlockGraph& order_;
  const Words none_;
  Shot shot_;
  size_t current_ = 0;  ///< No earlier one of the uses has the next round.
};

}  // namespace

std::unique_ptr<Interpreter> make_program_interpreter(std::shared_ptr<const CompiledProgram> program) {
  return std::make_unique<ProgramInterpreter>(std::move(program));
}

}  // namespace seamgrid::device
