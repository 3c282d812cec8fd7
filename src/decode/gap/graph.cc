#include "decode/gap/graph.h"

#include <bit>
#include <set>

#include "base/disjoint_sets.h"
#include "base/error.h"
#include "decode/kernel/tables.h"
#include "decode/leaks.h"
#include "model/erasures.h"
#include "model/revised.h"

namespace seamgrid {
namespace {

class Builder {
 public:
  explicit Builder(GapGraph& graph) : graph_(graph) {
    for (const HalfPass& pass : graph.kernel_model.half_passes(graph.rule))
      guides_[index_of(pass.part)] = pass.guides;
  }

  void build() {
    number_vertices();
    add_rows();
    add_offers();
    add_stencils();
    add_starts();
  }

 private:
  struct Row {
    uint32_t vertex;
    std::array<uint32_t, kLanes> ends;
  };

  const RoundKind& kind(int64_t round) const { return model_.kind(round, graph_.shot_length); }
  bool has(Part part) const { return graph_.first_vertex[index_of(part)] != 0; }

  void number_vertices() {
    const kernel::Tables& tables = graph_.kernel_model.kernel_tables();
    for (int64_t r = 0; r < length_; r++)
      graph_.positions += tables.round(r, length_).layers * tables.layer_size();
    uint32_t vertices = 1;
    PartSet observed = model_.parts().observed;
    for (const RoundKind& each : model_.kinds()) {
      for (const Rival& rival : each.rivals) observed |= bit_of(each.edges[rival.edge].part);
    }
    for (const Part part : {Part::kFirst, Part::kSecond}) {
      if ((observed & bit_of(part)) == 0) continue;
      graph_.first_vertex[index_of(part)] = vertices;
      vertices += graph_.positions;
    }
    graph_.first_row.resize(vertices);
    vertex_of_.resize(length_);
    for (uint32_t r = 0, position = 0; r < length_; r++) {
      const kernel::RoundTables& round = tables.round(r, length_);
      for (const uint32_t site : std::span(tables.at<uint32_t>(round.sites), round.detectors)) {
        const uint32_t place = (site & ((1U << tables.site_bits) - 1)) >> 2;
        vertex_of_[r].push_back(graph_.first_vertex[site & 3] + position + place);
      }
      position += round.layers * tables.layer_size();
    }
  }

  void add_row(uint32_t vertex) {
    constexpr size_t kMaxRows = (size_t{1} << (32 - GapGraph::kOfferShift)) / kLanes;
    if (rows_.size() == kMaxRows)
      throw Error("gaps need shots of at most {} edges, counted in sixteens at each end", kMaxRows * kLanes);
    rows_.push_back({vertex});
    weights_.resize(weights_.size() + kLanes, GapGraph::kNoEdge);
    sets_.resize(weights_.size());
  }

  /// An edge, seen from one of its ends.
  struct Arc {
    uint32_t round;
    EdgeIndex edge;
    uint32_t end;  ///< 0 from `Edge::from`, or 1.
    uint32_t to;
    const Rival* rival;  ///< If set, it is this rival of the edge.
  };

  Weight weighed(Weight weight, Part part) const {
    return by_costs_ ? weight_by_costs(weight, takes_guided_shifts(guides_[index_of(part)])) : weight;
  }

  /// Returns the first of them.
  uint32_t add_rows(uint32_t vertex, std::span<const Arc> arcs) {
    const uint32_t first = arcs.empty() ? 0 : rows_.size();
    for (uint32_t i = 0; i < arcs.size(); i++) {
      if (i % kLanes == 0) add_row(vertex);
      const auto [round, e, end, to, rival] = arcs[i];
      const Edge& edge = kind(round).edges[e];
      const uint32_t slot = first * kLanes + i;
      rows_.back().ends[i % kLanes] = to;
      if (rival != nullptr) {
        weights_[slot] = weighed(rival->weight, edge.part);
        sets_[slot] = rival->observables;
        continue;
      }
      slots_[round][e][end] = slot;
      weights_[slot] = weighed(kind(round).start_weight(e, guides_[index_of(edge.part)]), edge.part);
      sets_[slot] = edge.observables;
    }
    return first;
  }

  /// Round by round, so that rounds among the same kinds have their slots in the same places.
  void add_rows() {
    add_row(0);
    slots_.resize(length_);
    std::vector<std::vector<Arc>> by_detector(kind(0).detectors);
    for (uint32_t r = 0; r < length_; r++) {
      graph_.rounds.push_back({.first_row = static_cast<uint32_t>(rows_.size())});
      std::vector<std::vector<Arc>> of_next(r + 1 < length_ ? kind(r + 1).detectors : 0);
      std::vector<Arc> of_boundary;
      slots_[r].resize(kind(r).first_absent());
      const auto add_arcs = [&](EdgeIndex e, const Rival* rival) {
        const Edge& edge = kind(r).edges[e];
        if (!has(edge.part)) return;
        const bool is_next = edge.far == Far::kNextRound;
        const uint32_t to = edge.far == Far::kBoundary ? 0 : vertex_of_[r + (is_next ? 1 : 0)][edge.to];
        by_detector[edge.from].push_back({r, e, 0, to, rival});
        std::vector<Arc>& far = to == 0 ? of_boundary : (is_next ? of_next : by_detector)[edge.to];
        far.push_back({r, e, 1, vertex_of_[r][edge.from], rival});
      };
      for (EdgeIndex e = 0; e < kind(r).first_absent(); e++) add_arcs(e, nullptr);
      for (const Rival& rival : kind(r).rivals) {
        add_arcs(rival.edge, &rival);
        if (kind(r).edges[rival.edge].part == Part::kHeralds) graph_.herald_rivals.push_back({r, rival});
      }
      for (const DetectorIndex detector : kind(r).detector_of) {
        const uint32_t vertex = vertex_of_[r][detector];
        if (!by_detector[detector].empty())
          graph_.first_row[vertex] = add_rows(vertex, by_detector[detector]);
      }
      for (uint32_t row = add_rows(0, of_boundary); row != 0 && row < rows_.size(); row++)
        boundary_rows_.push_back(row);
      by_detector = std::move(of_next);
    }
  }

  void add_offers() {
    const int64_t reach =
        model_.backer_reach() + 1;  // Rows have edges from the round before, and to the next.
    for (int64_t r = 0; r < length_; r++) {
      std::vector<uint32_t> near;
      for (int64_t at = r - reach; at <= r + reach; at++)
        near.push_back(at >= 0 && at < length_ ? model_.kind_index(at, length_) : UINT32_MAX);
      const auto [place, is_new] = graph_.offers.try_emplace(std::move(near));
      if (is_new) place->second = offers_of(r);
      graph_.rounds[r].offers = &place->second;
    }
  }

  GapGraph::Offers offers_of(int64_t round) const {
    const RoundKind& own = kind(round);
    std::vector<std::vector<uint32_t>> by_backer(own.first_absent());
    const auto offer = [&](EdgeIndex backer, std::array<uint32_t, 2> slots, Weight weight) {
      for (const uint32_t slot : slots) {
        if (weight < weights_[slot])
          by_backer[backer].push_back(
              (slot - graph_.rounds[round].first_row * kLanes) << GapGraph::kOfferShift | weight);
      }
    };
    const int64_t reach = model_.backer_reach();
    for (int64_t at = std::max<int64_t>(round - reach, 0); at <= std::min(round + reach, length_ - 1); at++) {
      for (EdgeIndex e = 0; e < kind(at).first_absent(); e++) {
        const Part part = kind(at).edges[e].part;
        if (!has(part)) continue;
        if (at == round) offer(e, slots_[at][e], 0);
        for (const Backer& backer : kind(at).backers_of(e)) {
          if (at + backer.round_offset == round &&
              (guides_[index_of(part)] & bit_of(own.edges[backer.edge].part)) != 0)
            offer(backer.edge, slots_[at][e], weighed(offer_of(model_, backer, own), part));
        }
      }
    }
    GapGraph::Offers all{.first = {0}};
    for (const std::vector<uint32_t>& some : by_backer) {
      all.offers.insert(all.offers.end(), some.begin(), some.end());
      all.first.push_back(all.offers.size());
    }
    all.first.resize(own.edges.size() + 1, all.offers.size());
    for (EdgeIndex e = 0; e < own.first_absent() && has_erasures(model_); e++) {
      by_backer[e].clear();
      if (has(own.edges[e].part)) offer(e, slots_[round][e], 0);
      all.offers.insert(all.offers.end(), by_backer[e].begin(), by_backer[e].end());
      all.first.push_back(all.offers.size());
    }
    all.offers.resize(all.offers.size() + 2 * kLanes);
    return all;
  }

  void for_each_observable(uint32_t set, const auto& visit) const {
    const std::span<const uint64_t> words = model_.observables(set);
    for (size_t word = 0; word < words.size(); word++) {
      for (uint64_t left = words[word]; left != 0; left &= left - 1)
        visit(64 * word + std::countr_zero(left));
    }
  }

  void add_stencils() {
    std::map<std::array<uint32_t, kLanes>, uint32_t> known_flips;
    std::map<GapGraph::Stencil, uint32_t> known;
    for (size_t row = 0; row < rows_.size(); row++) {
      const auto& [vertex, ends] = rows_[row];
      GapGraph::Stencil stencil{.goes_on =
                                    vertex != 0 && row + 1 < rows_.size() && rows_[row + 1].vertex == vertex};
      std::ranges::transform(ends, stencil.steps.begin(), [&, from = vertex](uint32_t to) {
        return to == 0 ? GapGraph::kToBoundary : to - from;
      });
      std::copy_n(&weights_[row * kLanes], kLanes, stencil.weights.begin());
      std::array<uint32_t, kLanes> sets{};
      std::copy_n(&sets_[row * kLanes], kLanes, sets.begin());
      const auto [flips, are_new] = known_flips.try_emplace(sets, graph_.flipping_lanes.size());
      stencil.flips = flips->second;
      if (are_new) add_flipping_lanes(sets);
      const auto [place, is_new] = known.try_emplace(stencil, graph_.stencils.size());
      if (is_new) graph_.stencils.push_back(stencil);
      graph_.stencil_of.push_back(place->second);
    }
  }

  void add_flipping_lanes(const std::array<uint32_t, kLanes>& sets) {
    std::vector<uint16_t>& lanes = graph_.flipping_lanes;
    const size_t first = lanes.size();
    lanes.resize(first + model_.observable_count());
    for (uint32_t lane = 0; lane < kLanes; lane++)
      for_each_observable(sets[lane], [&](uint32_t observable) { lanes[first + observable] |= 1 << lane; });
  }

  /// Calls `visit(slot, other end)` for each edge of a vertex.
  void for_each_edge(uint32_t vertex, const auto& visit) const {
    for (uint32_t row = graph_.first_row[vertex]; row < rows_.size() && rows_[row].vertex == vertex; row++) {
      for (uint32_t slot = row * kLanes; slot < (row + 1) * kLanes; slot++) {
        if (weights_[slot] != GapGraph::kNoEdge) visit(slot, rows_[row].ends[slot % kLanes]);
      }
    }
  }

  void add_starts() {
    const uint32_t vertices = graph_.first_row.size();
    DisjointSets components(vertices);  // Without the boundary.
    for (uint32_t v = 1; v < vertices; v++)
      for_each_edge(v, [&](uint32_t, uint32_t to) { components.join(v, to == 0 ? v : to); });
    std::map<uint32_t, std::set<uint32_t>> observables_in;
    for (uint32_t v = 1; v < vertices; v++) {
      for_each_edge(v, [&](uint32_t slot, uint32_t) {
        for_each_observable(
            sets_[slot], [&](uint32_t observable) { observables_in[components.root(v)].insert(observable); });
      });
    }
    graph_.starts.resize(model_.observable_count());
    sides_.assign(vertices, kNoSide);
    for (const auto& [root, observables] : observables_in) {
      for (const uint32_t observable : observables) add_inner_starts(root, observable);
    }
    for (const uint32_t row : boundary_rows_) {
      for (const uint32_t to : rows_[row].ends) {
        for (const uint32_t observable : observables_in[components.root(to)]) {
          std::vector<uint32_t>& rows = graph_.starts[observable].boundary_rows;
          if (rows.empty() || rows.back() != row) rows.push_back(row);
        }
      }
    }
  }

  /// A spanning tree puts each vertex of a component on a side of the observable. A cycle within the
  /// component flips it only if one of its edges disagrees with those sides.
  void add_inner_starts(uint32_t root, uint32_t observable) {
    std::vector<uint32_t> tree{root};
    std::array<bool, 2> has_boundary_on{};
    GapGraph::Starts& starts = graph_.starts[observable];
    sides_[root] = 0;
    for (size_t next = 0; next < tree.size(); next++) {
      const uint32_t v = tree[next];
      bool disagrees = false;
      for_each_edge(v, [&](uint32_t slot, uint32_t to) {
        const uint8_t side =
            sides_[v] ^ (model_.observables(sets_[slot])[observable / 64] >> observable % 64 & 1);
        if (to == 0) {
          has_boundary_on[side] = true;
          return;
        }
        if (sides_[to] == kNoSide) {
          sides_[to] = side;
          tree.push_back(to);
        }
        disagrees |= sides_[to] != side && v < to;
      });
      if (disagrees) starts.vertices.push_back(v);
    }
    starts.has_cycle |= !starts.vertices.empty() || (has_boundary_on[0] && has_boundary_on[1]);
    for (const uint32_t v : tree) sides_[v] = kNoSide;
  }

  static constexpr uint8_t kNoSide = 2;

  GapGraph& graph_;
  const Model& model_ = graph_.kernel_model.model();
  const int64_t length_ = static_cast<int64_t>(graph_.shot_length);
  std::array<PartSet, kPartCount> guides_{};                 ///< By part: those of its last half-pass.
  std::vector<std::vector<uint32_t>> vertex_of_;             ///< By round and detector.
  std::vector<std::vector<std::array<uint32_t, 2>>> slots_;  ///< By round, edge and end.
  std::vector<Row> rows_;
  const bool by_costs_ = matches_by_costs(model_, graph_.rule);
  std::vector<Weight> weights_;  ///< By slot.
  std::vector<uint32_t> sets_;   ///< By slot, for `Model::observables`.
  std::vector<uint32_t> boundary_rows_;
  std::vector<uint8_t> sides_;  ///< By vertex.
};

}  // namespace

void check_has_gaps(const Model& model, Round shot_length) {
  if (shot_length == kEndless) throw Error("an endless shot has no gap: give the shots a length");
  if (model.version() == 1) throw Error("a model of version 1 has no gaps: compile it again");
  if (model.version() == kRevisedVersion && model.steering() != Steering::kNone)
    throw Error("a model for soft input has no gaps");
  if (shot_length > kMaxGapDetectors || model.first_detector(shot_length, shot_length) > kMaxGapDetectors) {
    throw Error("gaps need shots of at most {} detectors and rounds, but these have {} in {} rounds",
                kMaxGapDetectors, model.first_detector(shot_length, shot_length), shot_length);
  }
}

GapGraph::GapGraph(KernelModel its_model, Rule its_rule, Round length)
    : kernel_model(std::move(its_model)), rule(its_rule), shot_length(length) {
  check_has_gaps(kernel_model.model(), shot_length);
  if (kernel_model.model().suits_kernel()) Builder(*this).build();
}

}  // namespace seamgrid
