#pragma once

#include <optional>

#include "circuit/circuit.h"
#include "decode/shot_decoder.h"
#include "rounds/samples/splitter.h"

namespace seamgrid {

namespace device {
struct EdgeChange;
class ReadoutShifter;
class SoftReadout;
class SoftTape;
}  // namespace device

/// Decodes a circuit's whole shots, each with its own chances of wrong readout (docs/soft-input.md). Use it
/// from one thread at a time.
class SoftDecoder {
 public:
  /// `model` was compiled from `dem`. Throws `Error` if they don't fit the circuit, or for the rule
  /// `ensemble`.
  SoftDecoder(const circuit::Circuit& circuit, std::string_view dem, const Model& model, Rule rule);
  ~SoftDecoder();

  const Model& model() const { return tables_.model(); }
  uint64_t measurements() const { return measurements_; }
  /// The most shots that may be added before they are decoded.
  size_t batch_size() const { return batch_size_; }

  /// Takes packed bits, which must last until then, and a float or a double for each of the `measurements`.
  /// Throws `Error` unless each is from 0 to ½, and all can be decoded as they are given.
  template <class Number>
  void add_shot(ByteView detectors, std::span<const Number> chances);

  // Each decodes the added shots, and forgets them.

  /// Gives each its `Model::observables` words. Returns how many come before one that no correction explains.
  size_t predict(std::span<uint64_t> observables);
  /// For one shot.
  std::optional<RoundLists> correct();

 private:
  SoftDecoder(const device::SoftReadout& readout, const Model& hard, Rule rule);
  SoftDecoder(const device::SoftReadout& readout, const Model& hard, Rule rule, bool makes_items);

  /// Its rounds, for the decoder's next call.
  RoundsView start_shot(size_t shot);
  /// The decoder that a shot is left to, with that shot added. Null if this one decodes it.
  SoftDecoder* hand_over(size_t shot);
  bool predict_alone(size_t shot, std::span<uint64_t> observables);
  bool predict_together(std::span<uint64_t> observables);

  const KernelModel tables_;
  ShotDecoder decoder_;
  const Round length_;
  const uint64_t detectors_;
  const uint64_t measurements_;
  // One of these two is null. The first is quicker, and the second makes a device's items.
  std::unique_ptr<device::ReadoutShifter> shifter_;
  std::unique_ptr<device::SoftTape> tape_;
  std::unique_ptr<SoftDecoder> for_leaks_;  ///< It has a tape, beside a shifter whose shots are long enough.
  size_t batch_size_ = 1;

  std::vector<ByteView> shots_;
  std::vector<float> chances_;
  size_t first_decoded_ = 0;  ///< Of the shots in the kernel's batch.

  // Scratch.
  RoundSplitter splitter_;
  std::vector<uint32_t> listed_;
  RoundLists defects_;
  std::vector<std::vector<device::EdgeChange>>
      changes_;  ///< By round of the shot, if its edges have choices.
};

}  // namespace seamgrid
