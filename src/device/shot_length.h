#pragma once

#include "client/client.h"

namespace seamgrid {

/// The rounds in a shot, or kEndless. They are the model's, which need not be the passes of a circuit's loop.
struct ShotLength {
  /// A bare number is refused where it could count either.
  ShotLength(Round given) : rounds(given) {}  // NOLINT(google-explicit-constructor)
  /// For the `source_length` of the longer circuit's model, say.
  static ShotLength in_model_rounds(Round rounds) {
    ShotLength length(rounds);
    length.is_bare = false;
    return length;
  }

  Round rounds;
  bool is_bare = true;
};

namespace device {

/// Throws that `Error`, unless the stream's last shot has this length. An earlier release may have taken it,
/// and what it stored must open. `cluster` may be null.
void refuse_unless_stored(Client* cluster, const StreamName& name, const Model& model, Round length,
                          const std::string& refusal);

/// For a bare length, and a loop with so many detectors in a pass: it does that unless a pass is one of the
/// model's rounds. Stim folds an error model's loop as it likes, so only a circuit's pass counts if it has
/// several.
void check_counts_passes(Client* cluster, const StreamName& name, const Model& model, Round length,
                         uint64_t in_pass, bool is_circuit);

}  // namespace device
}  // namespace seamgrid
