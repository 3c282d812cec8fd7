// Estimates how long each shape takes over a window, as a share of one unit's time, and picks the quickest.

#include <algorithm>

#include "grid/cuts.h"
#include "grid/halo.h"

namespace seamgrid {
namespace {

constexpr uint32_t kMostStrips = 16;
/// Of one unit's time: unpacking the rounds, which each column repeats; and checking and packing the edges.
constexpr double kUnpacking = 0.05;
constexpr double kFinishing = 0.2;
/// If any edge is cut: what pieces and colder caches add to the kernel's time, and the cost of settling, in
/// defects.
constexpr double kPatchwork = 1.6;
constexpr double kDefectsToSettle = 2000;
constexpr double kDefectsToSettleWithSeam = 7000;
/// Handing out a box and taking its answer takes as long as decoding this many defects.
constexpr double kDefectsPerBox = 100;
/// Regrowing a seam's clusters for each cut through it, in rounds of the whole, for each square of their
/// spread.
constexpr double kSeamRepairRounds = 15;

double window_rounds(const Model& model) {
  const auto [core, buffer] = model.windowing();
  return core == 0 ? model.source_length() : core + 2 * Round{buffer};
}

std::vector<double> work_by_strips(const Axis& axis, uint32_t units) {
  std::vector<double> work{0};
  for (uint32_t strips = 1; strips <= std::min(units, kMostStrips); strips++)
    work.push_back(axis.cut(strips).most_work);
  return work;
}

}  // namespace

GridShape best_shape(const Model& model, uint32_t units) {
  const Adjacency adjacency(model);
  const Terrain terrain(adjacency);
  const std::vector<double> along_x =
      work_by_strips({adjacency, terrain, Axis::Along::kX, Cuts::kBalanced}, units);
  const std::vector<double> along_y =
      work_by_strips({adjacency, terrain, Axis::Along::kY, Cuts::kBalanced}, units);
  const uint32_t components = terrain.component.empty() ? 1 : std::ranges::max(terrain.component) + 1;
  const double rounds = window_rounds(model);
  const bool has_seam = terrain.seam_work > 0;
  const double settling = has_seam ? kDefectsToSettleWithSeam : kDefectsToSettle;

  const auto time = [&](const GridShape& shape) {
    const double halo = has_seam ? seam_halo_rounds(rounds / shape.t) : kHaloRounds;
    const double slice = std::min(1.0, 1.0 / shape.t + std::min(shape.t - 1, 2U) * halo / rounds);
    const bool cuts_edges = shape.units() > components || shape.units() != shape.x;
    const double growth = along_x[shape.x] * along_y[shape.y] * (cuts_edges ? 1 + kPatchwork : 1);
    const double overhead = kDefectsPerBox * (shape.units() - 1) + (cuts_edges ? settling : 0);
    // A cut across y crosses a seam that runs along y, as a cut in time does.
    const double seam_cuts = has_seam ? shape.y * shape.t - 1 : 0;
    const double repair = kSeamRepairRounds * terrain.spread * terrain.spread * seam_cuts / rounds;
    return (growth + kUnpacking) * slice + repair + kFinishing / shape.units() +
           overhead / (1 + terrain.defects_per_round * rounds);
  };
  GridShape best;
  for (uint32_t x = 1; x < along_x.size(); x++) {
    for (uint32_t y = 1; y < along_y.size(); y++) {
      for (uint32_t t = 1; x * y * t <= units && t <= rounds; t++) {
        if (time({x, y, t}) < time(best)) best = {x, y, t};
      }
    }
  }
  return best;
}

}  // namespace seamgrid
