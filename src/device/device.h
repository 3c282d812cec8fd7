#pragma once

#include "device/shot_length.h"
#include "device/stream.h"

namespace seamgrid {

/// Some of a device's next measurements.
struct Measurements {
  ByteView bits;  ///< A byte each, 0 or 1, in the circuit's order.
  /// Likewise: all the circuit's, for each shot whose first measurement is among those. If empty, they are 0.
  ByteView sweep_bits;
  /// If it is set, a piece that was lost or repeated on its way is noticed.
  std::optional<DevicePosition> at;
  /// For each of `bits`, if the readout is soft: the chance that it is wrong, from 0 to ½.
  std::span<const float> flip_probabilities;
};

/// Raw measurements in, and corrected observables out. See docs/device.md.
class Device final : public DeviceStream {
 public:
  /// `circuit` is the text of a Stim circuit, and `model` has its detectors and observables. Shots are as
  /// long as the circuit's, unless `rounds_per_shot` is set, which may be kEndless, or
  /// `ShotLength::of_passes`. The circuit's noise matters only to a bare number.
  ///
  /// For soft readout (docs/soft-input.md), `soft_dem` is the text that `model` was compiled from. Each
  /// piece's probabilities then replace the circuit's own readout noise. The windows are widened for leaks,
  /// unless it `keeps_windows`.
  Device(std::string_view circuit, const Model& model, const DeviceOptions& options = {},
         std::optional<ShotLength> rounds_per_shot = {}, std::optional<std::string_view> soft_dem = {},
         bool keeps_windows = false);

  /// Takes any number of measurements, which may run on into later shots. It takes none if it throws `Error`
  /// for them, or if the stream has no room within `timeout`. In process it never waits.
  [[nodiscard]] std::optional<Refusal> append_measurements(const Measurements& piece,
                                                           Duration timeout = kNoTimeout);
  /// The same, for just the rest of the shot. That fixes an endless shot's length.
  [[nodiscard]] std::optional<Refusal> end_shot(const Measurements& rest = {}, Duration timeout = kNoTimeout);

  uint32_t sweep_bits() const;
  /// Throws `Error` unless the next measurements can come in rows of this width: whole shots, or rounds.
  void check_row_width(uint64_t width) const;
};

}  // namespace seamgrid
