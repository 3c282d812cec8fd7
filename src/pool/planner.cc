#include "pool/planner.h"

#include <algorithm>
#include <cmath>

#include "grid/chain/chain.h"
#include "pool/schedule/policy.h"

namespace seamgrid {
namespace {

using namespace pool::policy;

// What a chain costs, in the time that one unit takes for a defect.
constexpr double kDefectsForEachBox = 90;  ///< Handing it out and taking its answer.
constexpr double kDefectsForTicks = 800;   ///< Waiting for neighbours, if time is cut.
constexpr double kSliceWork = 1.3;         ///< For each defect, if time is cut.
/// The work of a grid, and the most of one unit on a window that outgrows its cache.
constexpr double kGridWork = 1.2;
constexpr double kUncachedWork = 2.5;
/// Clusters span thinner slices too often, and each tick's news must then pass through several.
constexpr Round kLeastSliceRounds = 15;

/// From 1, if the units have cores whenever they want them, to 0.
double ease_of(const PoolLoad& pool) {
  const double shortage = std::min(pool.starved / kMostStarved, 1.0);
  return 1 - shortage * shortage;
}

/// How many boxes of this time the window makes, and fewer on a pool that is short of units or of cores.
double boxes_of(Duration box, Duration cost, const PoolLoad& pool) {
  return ease_of(pool) * to_seconds(cost) / to_seconds(std::max(box, std::min(pool.wait, kLongestBox)));
}

}  // namespace

Duration defect_cost(Rule rule) {
  // That of `ensemble` is for a noisy seam. Where few windows need trials, it takes a fifth of that.
  constexpr std::array<int, kRules.size()> kNanoseconds{30, 40, 70, 600, 400};
  return std::chrono::nanoseconds(kNanoseconds.at(static_cast<size_t>(rule)));
}

Duration defect_cost(const Model& model, Rule rule) {
  constexpr int kReferenceSlowness = 50;
  constexpr int kMatchingSlowness = 10;
  if (model.is_matched() && rule != Rule::kMatching) return defect_cost(rule) * kMatchingSlowness;
  return defect_cost(rule) * (model.suits_kernel() ? 1 : kReferenceSlowness);
}

Segment usual_segment(const Model& model) {
  const Round length = model.allows_length(kEndless) ? kEndless : model.source_length();
  const Segment first = segment_at(model.windowing(), length, 0);
  return first.end == length ? first : segment_at(model.windowing(), length, first.end);
}

WindowSize::WindowSize(const Model& model) {
  std::vector<double> by_kind;
  for (const RoundKind& kind : model.kinds()) by_kind.push_back(expected_defects(kind));
  constexpr Round kMostSampled = 4096;
  const Slab window = usual_segment(model).window;
  rounds = window.rounds();
  const Round sampled = std::min<Round>(window.rounds(), kMostSampled);
  for (Round round = window.begin; round < window.begin + sampled; round++) {
    const double stands_for = static_cast<double>(window.rounds()) / static_cast<double>(sampled);
    detectors += stands_for * model.kind(round, window.shot_length).detectors;
    defects += stands_for * by_kind[model.kind_index(round, window.shot_length)];
  }
}

Planner::Planner(const Model& model)
    : window_(model),
      most_slices_(!model.suits_grids()
                       ? 0
                       : std::clamp<Round>(
                             window_.rounds / std::max<Round>(kLeastSliceRounds, least_slice_rounds(model)),
                             1, kMaxGridUnits)),
      plain_has_two_chains_(has_independent_parts(model, Rule::kPlain)) {}

GridShape Planner::plan(Rule rule, Duration cost, const PoolLoad& pool) const {
  const double busyness = pool.busy_with_others / kBusyLoad;
  const double idleness = std::max(1 - busyness, 0.0);
  const Duration box = from_seconds(std::lerp(to_seconds(kIdleBox), to_seconds(kBusyBox), busyness));
  const double affordable =
      std::min<double>(1 + (kFullLoad / std::max(pool.busy, 1e-3) - 1) / kWorkPerBox, pool.units);
  const double spare = (kFullLoad - pool.busy) * pool.units;
  const double wanted = std::min(boxes_of(box, cost, pool),
                                 std::max<double>({std::round(idleness * affordable), spare, kNarrowGrid}));
  const GridShape needed = narrowest(rule, cost, pool);
  return wanted < needed.units() + 1
             ? needed
             : quickest(rule, cost, std::min(static_cast<uint32_t>(wanted), pool.units));
}

GridShape Planner::narrowest(Rule rule, Duration cost, const PoolLoad& pool) const {
  const double of_usual = std::min(to_seconds(cost) / to_seconds(window_.cost(rule) + Duration(1)), 1.0);
  const double by_size = ease_of(pool) * of_usual * window_.detectors / kMostBoxDetectors;
  const double boxes =
      std::max({boxes_of(kLongBox, cost, pool), by_size, to_seconds(cost) / to_seconds(kLongestBox)}) + 1;
  return quickest(rule, cost, static_cast<uint32_t>(std::min<double>(boxes, pool.units)));
}

bool Planner::outgrows_cache() const { return window_.detectors > kMostBoxDetectors; }

double Planner::relative_work(uint32_t units) const {
  if (units > 1) return kGridWork;
  return std::clamp(window_.detectors / kMostBoxDetectors, 1.0, kUncachedWork);
}

GridShape Planner::quickest(Rule rule, Duration cost, uint32_t units) const {
  return units > 1 ? quickest(rule, to_seconds(cost) / to_seconds(defect_cost(rule)), units) : GridShape{};
}

GridShape Planner::quickest(Rule rule, double defects, uint32_t units) const {
  const auto time = [&](const GridShape& shape) {
    const double work = defects / shape.units();
    return (shape.t == 1 ? work : kSliceWork * work + kDefectsForTicks) +
           kDefectsForEachBox * (shape.units() - 1);
  };
  GridShape best;
  if (!suits_grids(rule)) return best;
  // Parting the graph costs least, so it comes first.
  const uint32_t x = rule == Rule::kPlain && plain_has_two_chains_ && units > 1 ? 2 : 1;
  for (uint32_t t = 1; t <= most_slices_ && x * t <= units; t++) {
    if (time({x, 1, t}) < time(best)) best = {x, 1, t};
  }
  return best;
}

GridShape plan_grid(const Model& model, Rule rule, uint32_t units) {
  return Planner(model).plan(rule, window_cost(model, rule), {units});
}

}  // namespace seamgrid
