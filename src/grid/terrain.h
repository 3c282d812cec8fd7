#pragma once

#include <vector>

#include "grid/adjacency.h"

namespace seamgrid {

/// Where a model's work lies, and where its large clusters form. These are estimates, fitted to surface
/// codes. They guide the cuts, and never change a correction.
struct Terrain {
  explicit Terrain(const Adjacency& adjacency);

  /// By site: its share of a window's work.
  std::vector<double> work;
  /// By site: whether it fires so much more than most that clusters nearly percolate there.
  std::vector<bool> on_seam;
  /// A cluster from a seam is e times less likely to get this many edges further into the bulk.
  double spread = 0;
};

}  // namespace seamgrid
