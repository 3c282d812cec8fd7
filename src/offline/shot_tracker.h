#pragma once

#include <functional>
#include <vector>

#include "rounds/batch.h"

namespace seamgrid {

/// What a shot's corrections have come to, so far.
struct ShotTotal {
  std::vector<uint64_t> observables;  ///< As in `Model::observables`.
  bool failed = false;
};

/// The corrections of a batch that lie in one shot. A consumer may confirm `extent.end()`.
struct ShotPart {
  Extent extent;
  RoundsView edges;
  const ShotTotal& total;  ///< This part included.
};

/// Follows a stream's corrections shot by shot.
class ShotTracker {
 public:
  /// `total` is that of the shot under way, if the corrections start within one.
  explicit ShotTracker(Model model, ShotTotal total = {});

  /// Batches must come in order. Throws `Error` if one names an edge that the model lacks.
  void add(const CorrectionBatch& batch, const std::function<void(const ShotPart&)>& on_part);

 private:
  Model model_;
  ShotTotal total_;
  RoundLists edges_;
};

}  // namespace seamgrid
