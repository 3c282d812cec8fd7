#pragma once

#include "device/core.h"
#include "device/program/progress.h"

namespace seamgrid::device {

/// Carries a program's frame (frames.h) through the blocks that a run has chosen.
class ProgramInterpreter final : public Interpreter {
 public:
  explicit ProgramInterpreter(std::shared_ptr<const CompiledProgram> program);

  /// Whether any block of the updates so far includes the observable,
  bool has_met(uint32_t observable) const;
  /// if not, whether one may, of which no record was kept,
  bool may_have_met(uint32_t observable) const;
  /// the outcome of the latest that does, if it is final,
  std::optional<bool> outcome(uint32_t observable) const;
  /// and whether that block is among those whose shot may yet make it so.
  bool is_under_way(uint32_t observable) const;

  void check(const Reading& reading) const override;
  void start_shot() override;
  void follow(std::span<const Reading> readings, Update& update) override;
  Bytes state() const override { return pack_progress(shot_, *program_); }
  uint32_t format() const override { return kProgramCursorFormat; }
  bool outdates_earlier_states() const override {
    return program_->frames.has_pauli_targets() ||
           std::ranges::max(program_->effects.constants) != BlockBits{};
  }
  uint64_t fingerprint() const override;
  void restore(ByteView state) override { shot_ = unpack_progress(state, *program_); }
  void doubt_past() override;

 private:
  Round end_of(const Use& use) const { return use.first_round + order_.rounds[use.block]; }
  void interpret(std::span<const Reading> readings, Update& update);
  /// For a shot whose earlier blocks were lost with the cursor. Nothing tells its detectors' numbers.
  void pass_over(std::span<const Reading> readings, Update& update);
  void take(const Reading& reading);
  void add_effects(Round round, std::span<const EdgeIndex> edges, std::span<const EdgeChange> changes);
  /// Those that no edge from round `end` on can change.
  void give_outcomes(Round end, Update& update);

  const std::shared_ptr<const CompiledProgram> program_;
  const BlockGraph& order_;
  const Words none_;
  Progress shot_;
  size_t current_ = 0;  ///< No earlier one of the uses has the next round.
};

}  // namespace seamgrid::device
