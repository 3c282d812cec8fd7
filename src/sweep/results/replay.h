#pragma once

#include "sweep/ranges/range_decoder.h"

namespace seamgrid {

/// With the run's key, all that it takes to draw and decode again the first failed shots of one of its
/// points.
struct Replay {
  Blob device;  ///< Its `stored_form`, which jobs' plans keep from changing.
  Rule rule = kDefaultRule;
  Round shot_length = 1;
  std::vector<uint64_t> shots;
  SG_FIELDS(device, rule, shot_length, shots)

  static Path path_in(const Path& results, const std::string& strong_id, uint32_t run);
  /// One without shots if there is no such file.
  static Replay read(const Path& path);
  void write(const Path& path) const;

  /// Throws `Error` if it makes no sense.
  ShotSource source(const NoiseKey& key) const;
};

}  // namespace seamgrid
