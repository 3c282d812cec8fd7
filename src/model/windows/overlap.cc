#include "model/windows/overlap.h"

#include <algorithm>
#include <queue>
#include <tuple>

#include "model/graph/buckets.h"
#include "model/portable_math.h"

namespace seamgrid {
namespace {

using Link = PeriodGraph::Link;

constexpr int kIterations = 1000;
/// Walks count each chance twice, so this is a rate of about 1e-15 a round.
constexpr double kNegligibleCost = 70;

/// The terms of sums over walks that never step straight back.
struct Walks {
  /// A link, from one of its ends.
  struct Step {
    double size;
    uint32_t to;
    bool crosses_rounds;
    bool flips;
  };
  /// A link, for sums over all.
  struct Term {
    double size;
    uint32_t u;
    uint32_t v;
  };

  explicit Walks(const PeriodGraph& graph_)
      : graph(graph_), diagonal(graph.detectors, 1), steps(graph.detectors, [&](const auto& add) {
          for (const Link& link : graph_.links) {
            add(link.u, Step{size_of(link), link.v, link.crosses_rounds, link.flips});
            add(link.v, Step{size_of(link), link.u, link.crosses_rounds, link.flips});
          }
        }) {
    for (const Link& link : graph.links) {
      (link.crosses_rounds ? in_time : in_space).push_back({2 * size_of(link), link.u, link.v});
      for (const uint32_t end : {link.u, link.v}) diagonal[end] += size_of(link) * link.chance;
    }
  }
  static double size_of(const Link& link) { return link.chance / (1 - link.chance * link.chance); }

  const PeriodGraph& graph;
  std::vector<double> diagonal;  ///< By detector.
  Buckets<Step> steps;           ///< By detector, in the links' order, which fixes each sum's rounding.
  std::vector<Term> in_space;
  std::vector<Term> in_time;
};

/// By power iteration.
SlowestMode slowest_mode(const Walks& walks) {
  const PeriodGraph& graph = walks.graph;
  std::vector<double> shape(graph.detectors, 1);
  std::vector<double> next(graph.detectors);
  const auto sum_of = [&](const std::vector<Walks::Term>& terms) {
    double sum = 0;
    for (const Walks::Term& term : terms) sum += term.size * shape[term.u] * shape[term.v];
    return sum;
  };
  SlowestMode mode;
  for (int iteration = 0; iteration < kIterations; iteration++) {
    double norm = 0;
    double squares = 0;
    double fourths = 0;
    for (uint32_t v = 0; v < graph.detectors; v++) {
      const double square = shape[v] * shape[v];
      norm += walks.diagonal[v] * square;
      squares += square;
      fourths += square * square;
    }
    mode = {sum_of(walks.in_space) / norm, sum_of(walks.in_time) / norm,
            squares * squares / fourths / graph.rounds};

    const std::array<double, 2> stretches{1, mode.stretch()};
    const double length = std::sqrt(squares);
    for (uint32_t v = 0; v < graph.detectors; v++) {
      double sum = 0;
      for (const Walks::Step& step : walks.steps[v])
        sum += step.size * stretches[step.crosses_rounds] * shape[step.to];
      next[v] = std::max((shape[v] + sum / walks.diagonal[v]) / length, 1e-60);
    }
    shape.swap(next);
  }
  return mode;
}

double decay_of(const SlowestMode& mode) {
  const double stretch = mode.stretch();
  return logarithm(stretch + std::sqrt(stretch * stretch - 1));
}

/// Walks overcount on a seam near its threshold, and may not fade at all. A strip of finite width still does.
double least_decay(const PeriodGraph& graph, const SlowestMode& mode) {
  double likeliest = 1e-30;
  for (const Link& link : graph.links) {
    if (link.crosses_rounds) likeliest = std::max(likeliest, link.chance);
  }
  const double growth = std::max(1.0, mode.in_space + mode.in_time);
  return -logarithm(likeliest) * std::min(1.0, 2 / mode.width) *
         exponential(-0.6 * mode.width * logarithm(growth));
}

/// The sum, for one round, of the walks between boundaries that flip the observable.
double logical_walks(const Walks& walks, double damping) {
  const PeriodGraph& graph = walks.graph;
  std::vector<double> to_boundary(graph.exits.size());  // Numbered as `exits` is.
  std::vector<double> next(to_boundary.size());
  for (int iteration = 0; iteration < kIterations; iteration++) {
    for (size_t v = 0; v < graph.detectors; v++) {
      double even = graph.exits[2 * v];
      double odd = graph.exits[2 * v + 1];
      for (const Walks::Step& step : walks.steps[v]) {
        const size_t to = 2 * size_t{step.to} + step.flips;
        even += step.size * to_boundary[to];
        odd += step.size * to_boundary[to ^ 1];
      }
      const auto damped = [&](double sum) {
        return sum > 0 ? std::max(sum / (damping * walks.diagonal[v]), 1e-200) : 0;
      };
      next[2 * v] = damped(even);
      next[2 * v + 1] = damped(odd);
    }
    if (next == to_boundary) break;
    to_boundary.swap(next);
  }
  double total = 0;
  for (size_t i = 0; i < to_boundary.size(); i++) total += to_boundary[i] * graph.exits[i ^ 1] / 2;
  return total / graph.rounds;
}

enum class Reach { kOwnRound, kAllRounds };

/// The least costs to the boundary, numbered as `exits` is.
std::vector<double> boundary_costs(const PeriodGraph& graph, Reach reach) {
  std::vector<std::vector<const Link*>> around(graph.detectors);
  for (const Link& link : graph.links) {
    if (reach == Reach::kOwnRound && link.crosses_rounds) continue;
    for (const uint32_t end : {link.u, link.v}) around[end].push_back(&link);
  }
  using Entry = std::pair<double, uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> nearest;
  for (uint32_t i = 0; i < graph.exits.size(); i++) {
    if (graph.exits[i] > 0) nearest.emplace(-logarithm(std::min(graph.exits[i], 0.9999)), i);
  }
  std::vector<double> costs(graph.exits.size(), INFINITY);
  while (!nearest.empty()) {
    const auto [cost, i] = nearest.top();
    nearest.pop();
    if (costs[i] != INFINITY) continue;
    costs[i] = cost;
    for (const Link* link : around[i / 2]) {
      const uint32_t other = link->u ^ link->v ^ (i / 2);
      nearest.emplace(cost - logarithm(link->chance), 2 * other + ((i % 2) ^ link->flips));
    }
  }
  return costs;
}

/// From 1 to 2. It is above 1 if a junction, which keeps to its round, would send some detector to one
/// boundary though the other is near by way of other rounds.
double junction_bias(const PeriodGraph& graph) {
  const std::vector<double> anyhow = boundary_costs(graph, Reach::kAllRounds);
  const std::vector<double> in_round = boundary_costs(graph, Reach::kOwnRound);
  double logical = INFINITY;
  double wrong = INFINITY;
  for (size_t even = 0; even < anyhow.size(); even += 2) {
    logical = std::min(logical, anyhow[even] + anyhow[even + 1]);
    wrong = std::min(wrong, anyhow[even + (in_round[even] < in_round[even + 1])]);
  }
  return std::max(1.0, 2 - 2 * wrong / logical);
}

}  // namespace

Fading find_fading(const PeriodGraph& graph) {
  const std::vector<double> costs = boundary_costs(graph, Reach::kOwnRound);
  double deepest = 0;
  for (size_t even = 0; even < costs.size(); even += 2)
    deepest = std::max(deepest, std::min(costs[even], costs[even + 1]));
  const SlowestMode mode = slowest_mode(Walks(graph));
  return {std::max(decay_of(mode), least_decay(graph, mode)),
          std::clamp(2 * deepest, kLeastLogicalCost, kNegligibleCost)};
}

std::optional<double> OverlapFinder::needed_overlap(const PeriodGraph& graph) {
  if (graph.detectors == 0) return std::nullopt;
  const Walks walks(graph);
  const auto unflipped = [](const Link& link) {
    return std::tuple(link.u, link.v, link.chance, link.crosses_rounds);
  };
  if (graph.detectors != latest_.detectors || graph.rounds != latest_.rounds ||
      !std::ranges::equal(graph.links, latest_.links, {}, unflipped, unflipped)) {
    latest_ = graph;
    mode_ = slowest_mode(walks);
  }
  const SlowestMode& mode = mode_;
  const double decay = decay_of(mode);
  const double floor = least_decay(graph, mode);
  const double floor_stretch = (exponential(floor) + exponential(-floor)) / 2;
  const double rate = logical_walks(walks, std::max(1.0, mode.in_space + floor_stretch * mode.in_time));
  if (!(rate > 0)) return std::nullopt;
  const double cost = std::max(-logarithm(std::min(rate, 1.0)), kLeastLogicalCost);
  return junction_bias(graph) * std::min(cost / decay, std::min(cost, kNegligibleCost) / floor);
}

}  // namespace seamgrid
