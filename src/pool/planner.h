#pragma once

#include "base/clock.h"
#include "decode/schedule.h"
#include "grid/shape.h"

namespace seamgrid {

/// A first guess at what one defect in a window costs a unit, all steps included. Streams then measure it.
Duration defect_cost(Rule rule);
/// The same for any model: one of version 1 has no kernel.
Duration defect_cost(const Model& model, Rule rule);

/// The segment with the model's longest usual window.
Segment usual_segment(const Model& model);

/// What to expect of that window.
struct WindowSize {
  explicit WindowSize(const Model& model);

  /// On one unit.
  Duration cost(Rule rule) const { return from_seconds(to_seconds(defect_cost(rule)) * defects); }

  double detectors = 0;
  double defects = 0;
  Round rounds = 0;
};

inline Duration window_cost(const Model& model, Rule rule) { return WindowSize(model).cost(rule); }

/// The pool that a window is planned for.
struct PoolLoad {
  uint32_t units = 1;
  double busy = 0;              ///< The share of their time, lately.
  double busy_with_others = 0;  ///< The part of that which other streams took.
  double starved = 0;  ///< The share of their work's time in which they, or their neighbours, had no core.
  /// What a new order would wait for a unit. A box that is shorter gains the window little, and its cut
  /// delays all that follow. So grids that stall, as on a machine short of cores, make the next ones
  /// narrower.
  Duration wait{};
};

/// Picks the grid for each window of one model. All its grids are chains.
class Planner {
 public:
  explicit Planner(const Model& model);

  /// For the service. `cost` is the window's time on one unit. Cuts add work, so a grid is wide on an idle
  /// pool, and narrow on a busy one.
  GridShape plan(Rule rule, Duration cost, const PoolLoad& pool) const;
  /// The fewest units that finish the window in good time, and within their caches.
  GridShape narrowest(Rule rule, Duration cost, const PoolLoad& pool) const;
  /// The quickest grid of at most `units` for a window with so many defects, whatever work that takes.
  GridShape quickest(Rule rule, double defects, uint32_t units) const;
  GridShape quickest(Rule rule, Duration cost, uint32_t units) const;

  bool outgrows_cache() const;
  /// The CPU time of a usual window on so many units, over its `cost`.
  double relative_work(uint32_t units) const;

  const WindowSize& window() const { return window_; }

 private:
  WindowSize window_;
  uint32_t most_slices_;  ///< 0 if only the reference decodes the model.
  bool plain_has_two_chains_;
};

/// The grid that an idle pool of `units` gives the model's longest usual window.
GridShape plan_grid(const Model& model, Rule rule, uint32_t units);

}  // namespace seamgrid
