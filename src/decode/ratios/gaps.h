#pragma once

#include "decode/gap/gap.h"
#include "decode/ratios/clusters.h"

namespace seamgrid::ratios {

/// The gaps of a model of ratios (docs/gap.md). One for each thread.
class GapSearch {
 public:
  /// The model must outlive it.
  explicit GapSearch(const Model& model);

  /// Sets one for each observable, from the reaches that a shot has left.
  void find(const Clusters& clusters, std::span<Gap> gaps);

 private:
  /// An arc of an edge or of a rival.
  struct Way : Arc {
    uint32_t observables;
  };

  uint32_t detectors() const { return ways_.size() - 1; }
  bool flips(const Way& arc, uint32_t observable) const;
  void add_starts(uint32_t observable);
  /// The least slack of a cycle through `start` that flips the observable, or `bound` if that is less.
  Length search(const Clusters& clusters, DetectorIndex start, uint32_t observable, Length bound);

  const Model& model_;
  std::vector<std::vector<Way>> ways_;  ///< By detector, and last from the boundary.
  /// By observable. Each cycle that flips it passes one of these, which may be kBoundary.
  std::vector<std::vector<DetectorIndex>> starts_;
  /// By twice a detector, or the boundary after them, plus whether the path flips. kNever between searches.
  std::vector<Length> distances_;
  std::vector<uint32_t> reached_;
};

}  // namespace seamgrid::ratios
