#include "decode/reference/matching.h"

#include <deque>

#include "base/error.h"
#include "decode/matching/matcher.h"

namespace seamgrid::reference {
namespace {

/// A slab's graph in rows.
class SlabRows final : public matching::Graph {
 public:
  SlabRows(const SlabGraph& graph, const Weigh& weigh, const std::function<void()>& check_in)
      : graph_(graph),
        weigh_(weigh),
        check_in_(check_in),
        rows_(graph.boundary() + 1),
        owners_{graph.boundary()} {
    for (int64_t round = 0; round < graph.rounds(); round++) {
      for (const DetectorIndex detector : graph.kind(round).detector_of) {
        const Vertex v = graph.vertex(round, detector);
        rows_[v] = {static_cast<uint32_t>(owners_.size()),
                    static_cast<uint32_t>(graph.neighbours(v) / kInRow + 1)};
        owners_.resize(owners_.size() + rows_[v].rows, v);
      }
    }
  }

  matching::Vertex rows_of(Vertex v) const { return rows_[v]; }
  Vertex owner(uint32_t position) const { return owners_[position]; }
  Link link_named(uint32_t name) const {
    Link found{};
    for_each_link(name / 16,
                  [&](uint32_t lane, const Link& link) { found = lane == name % 16 ? link : found; });
    return found;
  }

  size_t positions() const override { return owners_.size(); }
  matching::Vertex vertex_at(uint32_t position) const override { return rows_[owner(position)]; }
  void read(std::span<const uint32_t> positions, matching::Row* rows) override {
    if (check_in_) check_in_();
    for (const uint32_t position : positions) {
      matching::Row& row = *rows++;
      row.steps = steps_.emplace_back().data();
      row.weights.fill(UINT8_MAX);
      for_each_link(position, [&](uint32_t lane, const Link& link) {
        steps_.back()[lane] =
            static_cast<int32_t>(16 * (rows_[link.other(owner(position))].position - position));
        row.weights[lane] = weigh_(link);
      });
    }
  }

 private:
  static constexpr uint32_t kInRow = 15;

  void for_each_link(uint32_t position, const std::function<void(uint32_t lane, const Link&)>& visit) const {
    const uint32_t row = position - vertex_at(position).position;
    for (uint32_t neighbour = 0; const Link& link : graph_.links(owner(position))) {
      if (link.weight == 0) continue;
      if (graph_.kind(link.round).edges[link.edge].far == Far::kBoundary) {
        if (row == 0) visit(matching::kBoundaryLane, link);
        continue;
      }
      if (neighbour / kInRow == row) visit(1 + neighbour % kInRow, link);
      neighbour++;
    }
  }

  const SlabGraph& graph_;
  const Weigh& weigh_;
  const std::function<void()>& check_in_;
  std::vector<matching::Vertex> rows_;  ///< By vertex. Their positions are in the rule's order.
  std::vector<Vertex> owners_;          ///< By position.
  std::deque<std::array<int32_t, 16>> steps_;
};

}  // namespace

std::optional<std::vector<SlabEdge>> match_half_pass(const SlabGraph& graph, const Weigh& weigh,
                                                     std::span<const Vertex> defects,
                                                     const std::function<void()>& check_in,
                                                     std::span<int64_t> reaches, bool has_free_edges) {
  SlabRows rows(graph, weigh, check_in);
  std::vector<matching::Vertex> in_order;
  for (const Vertex v : defects) in_order.push_back(rows.rows_of(v));
  std::ranges::sort(in_order, {}, &matching::Vertex::position);
  matching::Matcher matcher;
  const auto names = matcher.match(rows, InstructionSet::kPortable, in_order, has_free_edges);
  if (!names) return std::nullopt;

  std::map<std::pair<int64_t, EdgeIndex>, int64_t> weights;
  for (const uint32_t name : *names) {
    const Link link = rows.link_named(name);
    if (weights.erase(link.place()) == 0) weights[link.place()] = weigh(link);
  }
  std::vector<SlabEdge> result;
  int64_t total = 0;
  for (const auto& [place, weight] : weights) {
    total += weight;
    if (place.first >= 0) result.push_back({static_cast<uint32_t>(place.first), place.second});
  }
  SG_CHECK(2 * total == matcher.flood().sum_of_radii());
  if (!reaches.empty()) {
    matcher.flood().for_each_reach(kMaxWeight, [&](uint32_t position, matching::Length reach) {
      reaches[rows.owner(position)] = reach;
    });
  }
  return result;
}

}  // namespace seamgrid::reference
