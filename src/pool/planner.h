#pragma once

#include "base/clock.h"
#include "decode/rule.h"
#include "grid/shape.h"

namespace seamgrid {

/// A job should take one unit about this long: less wastes wake-ups, and more adds lag.
constexpr Duration kJobTarget = std::chrono::milliseconds(1);

/// A first guess at what one defect in a window costs a unit, all steps included. Streams then measure it.
Duration defect_cost(Rule rule);

/// The expected time for one unit to decode the model's longest usual window.
Duration window_cost(const Model& model, Rule rule);

/// What a pool has to spare.
struct Spare {
  uint32_t idle_units = 0;
  double load = 0;  ///< The share of the units' recent time that unsplit windows would have taken.
};

/// Picks the grid for each window of one model. Splitting shortens a window but adds work, so it stops under
/// load. It splits in two, which on a surface code parts X from Z and cuts no edge: further cuts add far more
/// work than they save time.
class Planner {
 public:
  explicit Planner(const Model& model);

  /// `cost` is the window's time on one unit.
  GridShape plan(Duration cost, const Spare& spare) const;
  /// The only shape that it gives besides one unit, if any.
  const GridShape& split() const { return split_; }

 private:
  GridShape split_;
};

/// The grid that an idle pool of `units` gives the model's longest usual window.
GridShape plan_grid(const Model& model, Rule rule, uint32_t units);

}  // namespace seamgrid
