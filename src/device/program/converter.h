#pragma once

#include "device/outbox.h"
#include "device/program/new_noise.h"
#include "rounds/steering.h"

namespace seamgrid::device {

/// Converts a program's blocks. It holds a round back until it has all of that round's context.
class ProgramConverter final : public Converter {
 public:
  explicit ProgramConverter(std::shared_ptr<const CompiledProgram> program);

  /// As in `ProgramRun`. If it throws `Error`, nothing changes.
  void append(BlockId block, const Measurements& piece, Outbox& outbox);
  /// Throws `Error` if this noise kills or heals a check in a block that the shot under way has had. A window
  /// has one model, so some of its rounds would get the wrong one. Null is the program's own.
  void check_suits_shot(const NewNoise* noise) const;
  /// For the rounds that it gives from now on.
  void set_noise(std::shared_ptr<const NewNoise> noise) { noise_ = std::move(noise); }
  /// Gives each round that has its context. A `state` may lack some, if a batch ended within a block.
  void give_ready_rounds(Outbox& outbox);

  static constexpr Round kHeld = UINT64_MAX - 1;
  static constexpr Round kDropped = UINT64_MAX;
  /// The interpreter knows the latest block that includes the observable once it has read up to this round.
  /// It is kHeld if that block has no reading yet, and kDropped if it never will.
  Round noted_until(uint32_t observable) const;

  std::string_view unit() const override { return "block"; }
  uint64_t taken() const override { return shot_.taken; }
  uint64_t converted() const override { return shot_.taken; }
  Bytes state() const override;
  void check_is_own(ByteView state, const Extent& last) const override;
  void restore(ByteView state, const Extent& last) override;
  std::function<void()> checkpoint() override;
  std::optional<bool> wrote(const Note& note) const override;
  Unnoted unnoted(const Note& note) const override;
  void recall(const Reading& reading) override;
  void give_held_rounds(Outbox& outbox) override;
  void forget_from(Round end) override;

 private:
  struct Shot {
    uint64_t taken = 0;  ///< Blocks.
    BlockPath path;      ///< The latest of them: from the next round's context on.
    uint64_t round = 0;  ///< The next, from the path's start.
    /// Of the own observables of the path's last blocks: those that have no reading yet.
    std::vector<BlockBits> parities;
    Bytes sweep_bits;
    /// The best effects suit only each other, so a shot that c689fd7a began gets none.
    bool has_best_effects = true;
    std::map<uint32_t, uint64_t> dead_checks;  ///< Of each block that it has had, as they were then.
  };

  void check(BlockId block, const Measurements& piece) const;
  const DeadChecks& dead_checks(const NewNoise* noise) const {
    return noise != nullptr ? noise->dead_checks : own_dead_checks_;
  }
  /// Gives the next round the readings of the blocks that start by then, or of `all`.
  void note_blocks(bool all, Outbox& outbox);
  /// Gives the next round. The path and the `guessed` blocks after it hold its context.
  void convert(BlockPathView guessed, bool is_last, Outbox& outbox);
  void forget_shot();

  const std::shared_ptr<const CompiledProgram> program_;
  const BlockGraph& order_;
  const SteeringCode code_;
  const DeadChecks own_dead_checks_;
  std::shared_ptr<const NewNoise> noise_;
  Tape tape_;
  Shot shot_;
  std::vector<Round> noted_until_;
  /// By observable: where the latest block that includes it ended, even if that was dropped since.
  std::vector<DevicePosition> appended_until_;
  std::optional<uint32_t> next_slot_;  ///< The one that needs no reading.
  StepRunner runner_;
  std::vector<uint32_t> items_;
};

}  // namespace seamgrid::device
