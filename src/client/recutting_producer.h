#pragma once

#include "client/client.h"

namespace seamgrid {

/// Whether both cut a shot of their own length into the same rounds.
bool has_same_rounds(const Model& one, const Model& other);

/// For a stream whose `stored` model has the detectors of the `given` one, in other rounds. The result counts
/// in the given model's rounds, and takes the batches that end where a round of both does. `watch` passes a
/// callback on, as `StreamOptions::on_acknowledged`. Throws `Error` if the stream ends within a given round.
std::unique_ptr<Producer> recut_producer(std::unique_ptr<Producer> producer, const Model& stored,
                                         const Model& given,
                                         const std::function<void(std::function<void(Round)>)>& watch,
                                         const std::function<void(Round)>& on_acknowledged);

}  // namespace seamgrid
