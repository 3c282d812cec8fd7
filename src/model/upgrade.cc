#include "model/upgrade.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "model/limits.h"

namespace seamgrid {
namespace {

/// An edge apart from its weight and its place in edge order.
struct PlainEdge {
  DetectorIndex low;
  Far far;
  DetectorIndex high;
  bool is_likely;
  std::vector<uint64_t> observables;
  auto operator<=>(const PlainEdge&) const = default;
};

std::vector<PlainEdge> plain_edges(const Model& model, const RoundKind& kind) {
  std::vector<PlainEdge> edges;
  for (EdgeIndex index = 0; index < kind.edges.size(); index++) {
    const Edge& edge = kind.edges[index];
    const bool is_reversed = edge.far == Far::kSameRound && edge.to < edge.from;
    const std::span<const uint64_t> observables = model.observables(edge.observables);
    edges.push_back({is_reversed ? edge.to : edge.from,
                     edge.far,
                     is_reversed ? edge.from : edge.to,
                     std::ranges::binary_search(kind.likely_edges, index),
                     {observables.begin(), observables.end()}});
  }
  std::ranges::sort(edges);
  return edges;
}

bool has_same_observables(const Model& a, const Model& b) {
  return a.observable_count() == b.observable_count() &&
         std::ranges::equal(a.observables(a.constant_observables()), b.observables(b.constant_observables()));
}

/// A shot's edges and noise, apart from its rounds. The detectors are numbered over the shot.
struct WholeShot {
  explicit WholeShot(const Model& model) {
    const Round length = model.source_length();
    std::set<const RoundKind*> seen;
    for (Round round = 0; round < length; round++) {
      const RoundKind& kind = model.kind(round, length);
      for (PlainEdge& edge : plain_edges(model, kind)) {
        edge.low += model.first_detector(round, length);
        if (edge.far != Far::kBoundary) {
          edge.high += model.first_detector(round + (edge.far == Far::kNextRound ? 1 : 0), length);
          edge.far = Far::kSameRound;
        }
        edges.push_back(std::move(edge));
      }
      // A kind has the defect chances of the first round that uses it.
      if (seen.insert(&kind).second) std::ranges::copy(kind.defect_chances, std::back_inserter(chances));
      chances.resize(model.first_detector(round + 1, length), kUnknown);
    }
    std::ranges::sort(edges);
  }

  static constexpr float kUnknown = -1;
  std::vector<PlainEdge> edges;
  std::vector<float> chances;
};

}  // namespace

bool is_same_circuit_in_other_rounds(const Model& stored, const Model& compiled) {
  const auto detectors = [](const Model& model) {
    return model.first_detector(model.source_length(), model.source_length());
  };
  if (!has_same_observables(stored, compiled) || detectors(stored) != detectors(compiled) ||
      std::max({detectors(stored), stored.source_length(), compiled.source_length()}) >
          kMaxUnrolledDetectors) {
    return false;
  }
  const WholeShot old(stored);
  const WholeShot now(compiled);
  return old.edges == now.edges && std::ranges::equal(old.chances, now.chances, [](float a, float b) {
           return a == b || a == WholeShot::kUnknown || b == WholeShot::kUnknown;
         });
}

bool is_same_circuit(const Model& stored, const Model& compiled) {
  const Round length = stored.source_length();
  if (compiled.source_length() != length || !has_same_observables(stored, compiled)) return false;
  // These rounds show every pair of kinds that the two bodies bring together.
  const Folding& old = stored.folding();
  const Folding& now = compiled.folding();
  const Round first_rounds = std::max(old.head, now.head) + std::lcm<Round>(old.period, now.period);
  const Round last_rounds = std::max(old.tail, now.tail);

  std::set<std::pair<const RoundKind*, const RoundKind*>> compared;
  std::set<const RoundKind*> seen;
  for (Round round = 0; round < length; round++) {
    if (round == first_rounds) round = std::max(round, length - last_rounds);
    if (round == length) break;
    const RoundKind& a = stored.kind(round, length);
    const RoundKind& b = compiled.kind(round, length);
    if (!compared.emplace(&a, &b).second) continue;
    if (a.detectors != b.detectors || plain_edges(stored, a) != plain_edges(compiled, b)) return false;
    // A kind has the defect chances of the first round that uses it.
    const bool is_first_of_a = seen.insert(&a).second;
    const bool is_first_of_b = seen.insert(&b).second;
    if (is_first_of_a && is_first_of_b && !std::ranges::equal(a.defect_chances, b.defect_chances))
      return false;
  }
  return true;
}

}  // namespace seamgrid
