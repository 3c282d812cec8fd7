#pragma once

#include <string_view>
#include <vector>

#include "model/dem/observable_sets.h"
#include "model/noise.h"

namespace seamgrid {

/// The parsed text of a circuit's exact noise (python/seamgrid/_exact_noise.py), with its loops. Stim's
/// error model of a circuit without tags is such a text too, if it isn't decomposed.
struct NoiseText {
  /// Cases of which at most one happens. A group of one is an independent error.
  struct Group {
    uint32_t first_case;
    uint32_t cases;
    uint64_t shift;  ///< Of its targets, from the start of its block.
    /// Its earliest detector, from the start of its block. If it flips none, this is `shift`.
    uint64_t place;
  };
  struct Loop {
    uint32_t body;  ///< In `blocks`.
    uint64_t passes;
    uint64_t shift;  ///< Of its first pass, from the start of its block.
  };
  struct Block {
    std::vector<Group> groups;
    std::vector<Loop> loops;  ///< Each has a group somewhere inside.
    uint64_t shift = 0;       ///< Of one pass.
    /// The places of one pass's groups, those of inner loops included, are within these.
    uint64_t first_place = UINT64_MAX;
    uint64_t last_place = 0;
  };

  /// Throws `Error` if the text is malformed.
  explicit NoiseText(std::string_view text);

  std::vector<Block> blocks;  ///< The last is the whole text.
  RoundNoise cases{.first_target = {0}};
  ObservableSets observable_sets;
  uint32_t observable_count = 0;
};

}  // namespace seamgrid
