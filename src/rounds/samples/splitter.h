#pragma once

#include "base/bytes.h"
#include "model/model.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// Turns packed detector bits into each round's defects. It keeps its memory between calls.
class RoundSplitter {
 public:
  /// `bits` holds `count` rounds of one shot, from round `first`, and perhaps more bits after them. The view
  /// lasts until the next call.
  RoundsView split(const Model& model, Round shot_length, Round first, Round count, ByteView bits);

 private:
  /// Its items only grow, and run on past the last round, so that they need no clearing.
  RoundLists lists_;
};

/// The detectors in a shot of the model's source length. Throws `Error` if it is too large to hold whole.
uint64_t whole_shot_detectors(const Model& model);

}  // namespace seamgrid
