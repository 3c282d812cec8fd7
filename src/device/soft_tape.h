#pragma once

#include "device/soft_readout.h"

namespace seamgrid::device {

/// The chances of wrong readout that go with a `Tape`'s measurements, around the same cursor.
class SoftTape {
 public:
  explicit SoftTape(SoftReadout readout);

  const SoftReadout& readout() const { return readout_; }
  /// For a stream that an earlier release stored, it leaves out the items that this model of it lacks.
  void suit(const Model& model);

  /// Replaces all after the first `held`. Throws `Error` unless there is one from 0 to ½ for each
  /// measurement.
  void put(uint64_t held, size_t measurements, std::span<const float> chances);
  /// Moves past the round's step, and gives its defects and then its shifts, until the next call.
  std::span<const uint32_t> take_round(std::span<const uint32_t> defects, Round round, Round shot_length);
  /// Of the round that was just taken.
  std::vector<EdgeChange> changes(Round round, Round shot_length) const {
    return choose_observables(readout_.choices(round, shot_length), chances_.data() + cursor_);
  }

  /// The bits of those before the cursor that later rounds read. Most circuits have none.
  std::vector<uint32_t> recent() const;
  /// Throws `Error` if they are malformed.
  void restore(std::span<const uint32_t> recent);
  /// As in `Converter`, while so many are held.
  std::function<void()> checkpoint(uint64_t held);

 private:
  SoftReadout readout_;
  std::vector<float> chances_;
  size_t cursor_;  ///< Invariant: it is at least the readout's lookback.
  /// How many chances before the cursor are known. An earlier release may have saved too few.
  int64_t known_ = INT32_MAX;
  std::optional<Model> without_offers_;
  std::vector<uint32_t> items_;
};

}  // namespace seamgrid::device
