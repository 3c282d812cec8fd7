#pragma once

#include <optional>

#include "model/windows/period_graph.h"

namespace seamgrid {

/// How many rounds two windows must share, so that a wrong string through all of them is as unlikely as a
/// logical error. docs/models.md has the formulas. Nothing if no walk between boundaries flips the
/// observable: its errors are then no rate, and any junction could add to them.
std::optional<double> needed_overlap(const PeriodGraph& graph);

/// The least that `needed_overlap` takes a logical error to cost. So over that many rounds, wrong strings
/// fade by a factor of e to this power or more.
constexpr double kLeastLogicalCost = 4;

}  // namespace seamgrid
