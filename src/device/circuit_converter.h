#pragma once

#include "device/device.h"
#include "device/outbox.h"
#include "device/shot_steps.h"
#include "device/soft_tape.h"

namespace seamgrid::device {

/// Converts the shots of one circuit. A call that throws `Error` for its input changes nothing.
class CircuitConverter final : public Converter {
 public:
  /// `soft` is null unless the readout is.
  CircuitConverter(ShotSteps steps, const Model& model, Round shot_length, std::unique_ptr<SoftTape> soft);
  /// Unless this is empty, it throws it for any measurements, and so needs no steps that fit the stream.
  void refuse_all(std::string refusal) { refusal_ = std::move(refusal); }
  /// The same for steps that do fit, so that a shot under way is still checked, and can be sealed.
  void refuse_more(std::string flaw) { flaw_ = std::move(flaw); }

  // As in `Device`.
  void append(const Measurements& piece, Outbox& outbox);
  void end_shot(const Measurements& rest, Outbox& outbox);
  uint32_t sweep_bits() const { return steps_.sweep_bits(); }
  void check_row_width(uint64_t width) const;
  SoftTape* soft() const { return soft_.get(); }

  std::string_view unit() const override { return "measurement"; }
  uint64_t taken() const override { return converted_ + tape_.held(); }
  uint64_t converted() const override { return converted_; }
  Bytes state() const override;
  void check_is_own(ByteView state, const Extent& last) const override;
  void restore(ByteView state, const Extent& last) override;
  std::function<void()> checkpoint() override;
  void give_held_rounds(Outbox& outbox) override;
  void forget_from(Round end) override;

 private:
  void check_takes_any() const;
  /// Puts the piece on the tape. Returns the sweep bits of the shots after the one that is then under way.
  /// The shot's `length` and `lookahead` are those that it will be converted with.
  ByteView take(const Measurements& piece, const Outbox& outbox, Round length, uint64_t lookahead);
  void take_sweep_bits(ByteView& rows);
  /// Gives the shot's whole rounds whose start so many measurements follow. Returns whether that ends it.
  bool convert(Round length, uint64_t lookahead, Outbox& outbox);
  void forget_shot();

  const ShotSteps steps_;
  const Round length_;
  const uint64_t in_shot_;  ///< Measurements, or 0 if shots are endless.
  /// By each round before the last at which an observable becomes final: all that then are.
  std::map<Round, Words> early_finals_;
  Words all_observables_;
  std::string refusal_;
  std::string flaw_;

  Tape tape_;
  const std::unique_ptr<SoftTape> soft_;
  StepRunner runner_;
  uint64_t converted_ = 0;
  Bytes sweep_bits_;
  Words parities_;
};

}  // namespace seamgrid::device
