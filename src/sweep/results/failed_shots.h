#pragma once

#include "noise/sampler.h"
#include "rounds/samples/format.h"

namespace seamgrid {

/// Which shots with logical errors a run saves.
struct FailureSaving {
  size_t per_point = 0;
  std::string format = "dets";  ///< One of Stim's, and the files' extension.
  SG_FIELDS(per_point, format)

  Path path_in(const Path& results, const std::string& strong_id, uint32_t run) const;
  /// Throws `Error` if the format can't be used.
  SampleFormat sample_format() const;
};

/// All that it takes to draw a shot again.
struct FailedShot {
  NoiseKey key;
  Position start;
};

/// How much of one point's file is whole. A killed run may have written more.
struct FailedShotsFile {
  uint64_t shots = 0;
  uint64_t bytes = 0;

  /// Cuts off the rest. If the file has less, it warns once.
  void trim(const Path& path);
  /// Draws the shots again and adds them durably, each with its true observables appended: all, or none.
  void append(const Path& path, SampleFormat format, const SimulatedDevice& device, Round shot_length,
              std::span<const FailedShot> failed);
};

}  // namespace seamgrid
