#pragma once

#include "client/client.h"

namespace seamgrid {

/// The rounds in a shot, or kEndless. They are the model's, which need not be the passes of a circuit's loop.
struct ShotLength {
  /// A bare number is refused unless the source's rounds can only be the model's (device/round_count.h).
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
  /// That of a circuit whose REPEAT block runs so many times. `model` is that of the circuit as it is. Throws
  /// `Error` if it has no shots of that length.
  static ShotLength of_passes(uint64_t passes, std::string_view circuit, const Model& model);

  Round rounds;
  bool is_bare = true;
  /// A `Device` takes a bare number only if its model has the edges of its circuit's noise. Set this if the
  /// model is known to have no perfect round that the circuit lacks.
  bool trusts_model = false;
  std::optional<uint64_t> detectors;
};

namespace device {

/// Throws that `Error`, unless the stream's last shot has this length. An earlier release may have taken it,
/// and what it stored must open. `cluster` may be null.
void refuse_unless_stored(Client* cluster, const StreamName& name, const Model& model, Round length,
                          const std::string& refusal);

/// Calls `refuse_unless_stored` if the model's shots of this length may not be those that are meant.
/// `find_doubt` gives the source's `doubt_about_rounds`.
void check_length_is_clear(Client* cluster, const StreamName& name, const Model& model,
                           const ShotLength& length, const std::function<std::string()>& find_doubt);

}  // namespace device
}  // namespace seamgrid
