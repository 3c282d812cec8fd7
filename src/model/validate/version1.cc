#include <algorithm>

#include "model/validate/checks.h"

namespace seamgrid::validation {
namespace {

constexpr Weight kHeaviest = 32;

/// What a kind's edges and partners ask of the rounds beside it.
struct Needs {
  uint64_t next_detectors = 0;
  /// By edge of that round: a weight that the edge must be above, or 0.
  std::vector<std::pair<EdgeIndex, Weight>> previous_edges;
  std::vector<std::pair<EdgeIndex, Weight>> next_edges;
};

void check_lowers(const RoundKind& kind, EdgeIndex edge, Weight weight) {
  require(edge < kind.edges.size() && weight >= 1 && weight < kind.edges[edge].weight,
          "a partner fits no edge");
}

void check_edges(const RoundKind& kind, Needs& needs) {
  require(indexes(kind.version1.first_edge, kind.detectors, kind.edges.size()),
          "a round's edges are misnumbered");
  for (EdgeIndex index = 0; index < kind.edges.size(); index++) {
    const Edge& edge = kind.edges[index];
    require(kind.version1.first_edge[edge.from] <= index && index < kind.version1.first_edge[edge.from + 1],
            "an edge is listed under the wrong detector");
    require(edge.far != Far::kSameRound || edge.from < edge.to, "an edge's ends are out of order");
    require(edge.weight <= kHeaviest && edge.part == Part{}, "an edge's weight is out of range");
    if (index != 0) {
      const Edge& before = kind.edges[index - 1];
      require(std::tie(before.from, before.far, before.to) < std::tie(edge.from, edge.far, edge.to),
              "edges are out of order");
    }
    if (edge.far == Far::kNextRound)
      needs.next_detectors = std::max(needs.next_detectors, uint64_t{edge.to} + 1);
  }
}

void check_partners(const RoundKind& kind, Needs& needs) {
  require(indexes(kind.version1.first_partner, kind.edges.size(), kind.version1.partners.size()),
          "partners are misnumbered");
  for (const Partner& partner : kind.version1.partners) {
    require(partner.round_offset >= -1 && partner.round_offset <= 1 && partner.padding == 0,
            "a partner is too far away");
    if (partner.round_offset == 0) {
      check_lowers(kind, partner.edge, partner.weight);
    } else {
      (partner.round_offset < 0 ? needs.previous_edges : needs.next_edges)
          .emplace_back(partner.edge, partner.weight);
    }
  }
  // Distinct needs are at most kHeaviest for each edge, which bounds the work for each pair of kinds.
  for (auto* edges : {&needs.previous_edges, &needs.next_edges}) {
    std::ranges::sort(*edges);
    edges->erase(std::unique(edges->begin(), edges->end()), edges->end());
  }
}

void check_succession(const Model& model, std::span<const Needs> needs) {
  const std::span<const uint32_t> slots = model.slot_kinds();
  for (const auto& [earlier, later] : successive_kinds(model)) {
    require(needs[earlier].next_detectors <= model.kinds()[later].detectors,
            "an edge ends past the next round");
    for (const auto& [edge, weight] : needs[earlier].next_edges)
      check_lowers(model.kinds()[later], edge, weight);
    for (const auto& [edge, weight] : needs[later].previous_edges)
      check_lowers(model.kinds()[earlier], edge, weight);
  }
  const Needs& last = needs[slots.back()];
  require(needs[slots.front()].previous_edges.empty() && last.next_detectors == 0 && last.next_edges.empty(),
          "an edge or a partner lies outside the shot");
}

}  // namespace

void check_version_1(const Model& model) {
  std::vector<Needs> needs(model.kinds().size());
  for (size_t index = 0; index < needs.size(); index++) {
    check_edges(model.kinds()[index], needs[index]);
    check_partners(model.kinds()[index], needs[index]);
  }
  check_succession(model, needs);
}

}  // namespace seamgrid::validation
