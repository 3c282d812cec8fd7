#pragma once

#include <memory>
#include <span>

#include "decode/kernel.h"

namespace seamgrid {

/// Decodes shots on the calling thread, window by window, to the edges of `reference_shot`. It checks each
/// correction against its defects.
class ShotDecoder {
 public:
  /// `model` must outlive the decoder.
  ShotDecoder(const KernelModel& model, Rule rule);
  ~ShotDecoder();

  // If `defects` has other than `shot_length` rounds, the shot was sealed. Both return false if no
  // correction explains the shot.

  /// Replaces `corrections`.
  bool decode(Round shot_length, RoundsView defects, RoundLists& corrections);
  /// Replaces `observables` with those that the corrections flip.
  bool predict(Round shot_length, RoundsView defects, std::span<uint64_t> observables);

  /// How many whole shots `predict_together` should get. If it is 1, use `predict`.
  size_t shots_together(Round shot_length) const;
  /// `predict` for whole shots, one after another in both arguments. They share the kernel's strides, which
  /// small shots would leave nearly empty. Returns false if any has no correction, and may if one needs the
  /// last resort: then use `predict`.
  bool predict_together(Round shot_length, RoundsView shots, std::span<uint64_t> observables);

  /// Whether shots of this length are small enough for `predict_flat`.
  bool takes_flat(Round shot_length);
  /// `predict_together`, given one list for each shot: its detectors' numbers in the shot.
  bool predict_flat(Round shot_length, RoundsView shots, std::span<uint64_t> observables);

  Kernel& kernel();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace seamgrid
