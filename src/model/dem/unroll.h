#pragma once

#include <map>
#include <optional>

#include "model/dem/dem.h"

namespace seamgrid {

/// A loop of which only the first passes were unrolled.
struct ShortenedLoop {
  uint64_t omitted_passes;
  uint32_t shift;  ///< Detectors a pass.
  /// Detectors from `steady_begin` up to `steady_end` have just the errors that an endless loop would give.
  uint32_t steady_begin;
  uint32_t steady_end;
  Coordinates step;  ///< Of a pass.
};

/// A model without loops or shifts.
struct FlatDem {
  uint32_t detectors = 0;
  Mechanisms mechanisms;                 ///< Those with detectors.
  std::vector<Coordinates> coordinates;  ///< By detector. Later detectors may be missing.
  /// By set of observables: the chance that errors without detectors flip it, omitted passes included.
  std::map<uint32_t, double> undetectable;
  bool undetectable_grows_with_length = false;
  std::optional<ShortenedLoop> loop;
};

/// What becomes of a loop that shifts no detectors.
enum class StillLoops {
  kUnrolled,
  kMerged,  ///< It gives each error once, with the chance of an odd number of its passes.
};

/// Unrolls all loops, but at most `kept_passes` of the largest outer one. Throws `Error` past a limit.
FlatDem unroll(const Dem& dem, uint64_t kept_passes, StillLoops still_loops);

}  // namespace seamgrid
