#include "pool/planner.h"

#include <algorithm>
#include <numeric>

#include "grid/layout.h"

namespace seamgrid {
namespace {

/// Above this load, no window is split.
constexpr double kHeavyLoad = 0.4;
/// A model whose windows should be this many times quicker than kJobTarget isn't worth a layout.
constexpr int kSmallModelFactor = 4;

}  // namespace

Duration defect_cost(Rule rule) { return std::chrono::nanoseconds(rule == Rule::kPlain ? 50 : 100); }

Duration window_cost(const Model& model, Rule rule) {
  std::vector<double> by_kind;
  for (const RoundKind& kind : model.kinds()) {
    by_kind.push_back(std::accumulate(kind.defect_chances.begin(), kind.defect_chances.end(), 0.0));
  }
  const Windowing& windowing = model.windowing();
  const Round length = model.allows_length(kEndless) ? kEndless : model.source_length();
  Round rounds = windowing.core == 0 ? length : Round{windowing.core} + 2 * Round{windowing.buffer};
  if (length != kEndless) rounds = std::min(rounds, length);

  constexpr Round kMostSampled = 4096;
  const Round sampled = std::min(rounds, kMostSampled);
  double defects = 0;
  for (Round round = 0; round < sampled; round++) defects += by_kind[model.kind_index(round, length)];
  return from_seconds(to_seconds(defect_cost(rule)) * defects * static_cast<double>(rounds) /
                      static_cast<double>(std::max<Round>(sampled, 1)));
}

Planner::Planner(const Model& model) {
  if (window_cost(model, Rule::kCorrelated) * kSmallModelFactor > kJobTarget) split_ = best_shape(model, 2);
}

GridShape Planner::plan(Duration cost, const Spare& spare) const {
  const bool splits = cost > kJobTarget && spare.idle_units >= split_.units() && spare.load <= kHeavyLoad;
  return splits ? split_ : GridShape{};
}

GridShape plan_grid(const Model& model, Rule rule, uint32_t units) {
  return Planner(model).plan(window_cost(model, rule), {.idle_units = units});
}

}  // namespace seamgrid
