#pragma once

#include "client/client.h"

namespace seamgrid {

/// The rounds in a shot, or kEndless. They are the model's, which need not be the passes of a circuit's loop.
struct ShotLength {
  /// A bare number is refused where it could count either.
  ShotLength(Round given) : rounds(given) {}  // NOLINT(google-explicit-constructor)
  /// A round may hold several passes, so two circuits may have as many rounds. Their `detectors` tell them
  /// apart.
  static ShotLength in_model_rounds(Round rounds, std::optional<uint64_t> detectors = {}) {
    ShotLength length(rounds);
    length.is_bare = false;
    length.detectors = detectors;
    return length;
  }
  /// That of the circuit which this model was compiled from.
  static ShotLength of(const Model& model) {
    const Round own = model.source_length();
    return in_model_rounds(own, model.first_detector(own, own));
  }

  Round rounds;
  bool is_bare = true;
  std::optional<uint64_t> detectors;
};

namespace device {

/// Throws that `Error`, unless the stream's last shot has this length. An earlier release may have taken it,
/// and what it stored must open. `cluster` may be null.
void refuse_unless_stored(Client* cluster, const StreamName& name, const Model& model, Round length,
                          const std::string& refusal);

/// Does that if the model's shots of this length may not be those that are meant. Its source's loop has
/// `in_pass` detectors in a pass, or 0 if that isn't known, and `after_loop` follow it. Stim folds an error
/// model's loop as it likes, so a circuit's counts for more.
void check_length_is_clear(Client* cluster, const StreamName& name, const Model& model,
                           const ShotLength& length, uint64_t in_pass, uint64_t after_loop, bool is_circuit);

}  // namespace device
}  // namespace seamgrid
