#include "decode/kernel.h"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <unordered_map>

namespace seamgrid {
namespace {

constexpr uint32_t kBoundary = 0;

/// The tables are words: each kind's offset, then for each kind its edges listed by their upper end.
std::span<const uint32_t> incoming(const KernelModel& model, uint32_t kind, DetectorIndex to) {
  const auto* words = reinterpret_cast<const uint32_t*>(model.tables().view().data());
  const uint32_t* starts = words + words[kind];
  if (to >= starts[0]) return {};
  return {words + starts[1 + to], words + starts[2 + to]};
}

uint64_t key_of(uint32_t round, uint32_t index) { return uint64_t{round + 1} << 32 | index; }

struct Node {
  SlabVertex vertex;
  uint32_t owner;
  uint32_t parent;
  uint32_t reach = 0;
  bool odd = false;
  uint32_t degree = 0;
  uint32_t neighbours = 0;
  uint64_t edges = 0;
};

struct Filled {
  uint64_t edge;
  uint32_t node;
  uint64_t far;  ///< 0 for the boundary.
  uint32_t weight;
};

}  // namespace

KernelModel::KernelModel(Model model) : model_(std::move(model)) {
  std::vector<uint32_t> words(model_.kinds().size());
  for (size_t k = 0; k < model_.kinds().size(); k++) {
    const auto edges = model_.kinds()[k].edges;
    std::vector<std::vector<uint32_t>> lists;
    for (uint32_t e = 0; e < edges.size(); e++) {
      if (edges[e].far == Far::kBoundary) continue;
      lists.resize(std::max<size_t>(lists.size(), edges[e].to + 1));
      lists[edges[e].to].push_back(e);
    }
    words[k] = words.size();
    words.push_back(lists.size());
    uint32_t at = words.size() + lists.size() + 1;
    words.push_back(at);
    for (const auto& list : lists) words.push_back(at += list.size());
    for (const auto& list : lists) words.insert(words.end(), list.begin(), list.end());
  }
  const auto* bytes = reinterpret_cast<const uint8_t*>(words.data());
  tables_ = Blob(Bytes(bytes, bytes + 4 * words.size()));
}

KernelModel::KernelModel(Model model, Blob tables) : model_(std::move(model)), tables_(std::move(tables)) {}

struct Kernel::State {
  std::vector<Node> nodes;
  std::unordered_map<uint64_t, uint32_t> node_at;
  std::unordered_map<uint64_t, Weight> lowered;
  std::vector<std::pair<uint32_t, uint32_t>> touches;
  GrowLimits limits;
  Growth unused;

  uint32_t root(uint32_t n) {
    while (nodes[n].parent != n) n = nodes[n].parent = nodes[nodes[n].parent].parent;
    return n;
  }

  void join(uint32_t a, uint32_t b, uint64_t edge) {
    if (b != kBoundary) touches.emplace_back(a, b);
    const uint32_t low = std::min(root(a), root(b)), high = std::max(root(a), root(b));
    if (low == high) return;
    nodes[high].parent = low;
    nodes[low].odd = low != kBoundary && nodes[low].odd != nodes[high].odd;
    for (const uint32_t end : {a, b}) {
      nodes[end].degree++;
      nodes[end].neighbours ^= a ^ b ^ end;
      nodes[end].edges ^= edge;
    }
  }

  template <class Visit>
  void for_each_edge(const KernelModel& model, const Slab& slab, SlabVertex at, Visit visit) {
    const auto arc = [&](uint32_t round, EdgeIndex e, Weight weight, uint32_t far_round, DetectorIndex far) {
      const bool outside = far_round >= slab.rounds();
      if (weight == 0 || (outside && far != ~0U && slab.sides == Sides::kClosed)) return;
      if (const auto it = lowered.find(key_of(round, e)); it != lowered.end())
        weight = std::min(weight, it->second);
      visit(key_of(round, e), weight, outside ? 0 : key_of(far_round, far));
    };
    const uint32_t k = model.model().kind_index(slab.begin + at.round, slab.shot_length);
    const RoundKind& kind = model.model().kinds()[k];
    for (EdgeIndex e = kind.first_edge[at.detector]; e < kind.first_edge[at.detector + 1]; e++) {
      const Edge& edge = kind.edges[e];
      if (edge.far == Far::kBoundary) {
        arc(at.round, e, edge.weight, ~0U, ~0U);
      } else {
        arc(at.round, e, edge.weight, at.round + (edge.far == Far::kNextRound), edge.to);
      }
    }
    for (const EdgeIndex e : incoming(model, k, at.detector))
      if (kind.edges[e].far == Far::kSameRound)
        arc(at.round, e, kind.edges[e].weight, at.round, kind.edges[e].from);
    if (slab.begin + at.round == 0) return;
    const uint32_t before = model.model().kind_index(slab.begin + at.round - 1, slab.shot_length);
    const auto earlier = model.model().kinds()[before].edges;
    for (const EdgeIndex e : incoming(model, before, at.detector))
      if (earlier[e].far == Far::kNextRound)
        arc(at.round - 1, e, earlier[e].weight, at.round - 1, earlier[e].from);
  }

  void flood(const KernelModel& model, const Slab& slab, uint32_t defects) {
    std::vector<uint32_t> active;
    std::vector<Filled> filled;
    uint32_t fenced = nodes.size();
    for (uint32_t tick = 0; tick < limits.max_ticks; tick++) {
      active.clear();
      filled.clear();
      for (uint32_t n = 1; n < nodes.size(); n++) {
        if (!nodes[root(n)].odd) continue;
        if (nodes[n].reach < kMaxWeight) active.push_back(n);
      }
      if (active.empty()) return;
      for (const uint32_t n : active) nodes[n].reach++;
      for (const uint32_t n : active) {
        for_each_edge(model, slab, nodes[n].vertex, [&](uint64_t edge, Weight weight, uint64_t far) {
          const auto it = node_at.find(far);
          const uint32_t other = it == node_at.end() ? 0 : nodes[it->second].reach;
          if (nodes[n].reach + other >= weight) filled.push_back({edge, n, far, weight});
        });
      }
      std::ranges::sort(filled, std::greater{}, [&](const Filled& f) { return nodes[f.node].vertex; });
      for (const Filled& f : filled) {
        if (f.far == 0 || !node_at.emplace(f.far, nodes.size()).second) continue;
        const uint32_t fresh = nodes.size();
        nodes.push_back({{uint32_t(f.far >> 32) - 1, uint32_t(f.far)}, nodes[f.node].owner, fresh});
        join(f.node, fresh, f.edge);
      }
      std::ranges::sort(filled, {}, [&](const Filled& f) {
        const bool direct = f.far != 0 && f.node <= defects && node_at[f.far] <= defects;
        return std::pair(direct ? f.weight : 255, f.edge);
      });
      for (const Filled& f : filled) join(f.node, f.far == 0 ? kBoundary : node_at[f.far], f.edge);
      for (; fenced < nodes.size() && !limits.inside.empty(); fenced++) {
        const SlabVertex at = nodes[fenced].vertex;
        const uint32_t kind = model.model().kind_index(slab.begin + at.round, slab.shot_length);
        if (limits.inside[kind][at.detector] == 0) join(fenced, kBoundary, 0);
      }
    }
  }

  bool run(const KernelModel& model, const Slab& slab, RoundsView defects, std::vector<SlabEdge>& edges,
           Growth& growth) {
    nodes.assign(1, Node{});
    node_at.clear();
    edges.clear();
    for (uint32_t r = 0; r < defects.rounds(); r++) {
      for (const DetectorIndex d : defects[r]) {
        const uint32_t n = nodes.size();
        node_at[key_of(r, d)] = n;
        nodes.push_back({{r, d}, n - 1, n, 0, true});
      }
    }
    const uint32_t count = nodes.size() - 1;
    touches.clear();
    flood(model, slab, count);
    growth.unfinished.clear();
    for (uint32_t n = 1; n <= count; n++)
      if (root(n) == n && nodes[n].odd) growth.unfinished.push_back(n - 1);

    growth.cluster.clear();
    growth.reach.clear();
    growth.reached.clear();
    growth.edge_owner.clear();
    for (uint32_t n = 0; n < nodes.size(); n++) {
      nodes[n].odd = n <= count;
      nodes[n].parent = n;
    }
    for (uint32_t start = 1; start < nodes.size(); start++) {
      for (uint32_t n = start; n != kBoundary && nodes[n].degree == 1; n = nodes[n].neighbours) {
        Node& leaf = nodes[n];
        Node& stem = nodes[leaf.neighbours];
        leaf.degree--;
        stem.degree--;
        stem.neighbours ^= n;
        stem.edges ^= leaf.edges;
        stem.odd ^= leaf.odd;
        if (!leaf.odd || leaf.edges >> 32 == 0) continue;
        edges.push_back({uint32_t(leaf.edges >> 32) - 1, uint32_t(leaf.edges)});
        growth.edge_owner.push_back(leaf.owner);
      }
    }
    for (const auto& [a, b] : touches) {
      const uint32_t low = std::min(root(a), root(b)), high = std::max(root(a), root(b));
      nodes[high].parent = low;
    }
    for (uint32_t n = 1; n < nodes.size(); n++) {
      if (n > count) {
        growth.reached.push_back({nodes[n].vertex, nodes[n].owner, nodes[n].reach});
      } else {
        growth.cluster.push_back(nodes[root(n)].owner);
        growth.reach.push_back(nodes[n].reach);
      }
    }
    return growth.unfinished.empty();
  }

  void lower(SlabEdge edge, Weight weight) {
    Weight& least = lowered.emplace(key_of(edge.round, edge.edge), weight).first->second;
    least = std::min(least, weight);
  }
};

Kernel::Kernel() : state_(std::make_unique<State>()) {}
Kernel::~Kernel() = default;

void lower_partners(const Model& model, const Slab& slab, std::span<const SlabEdge> edges,
                    std::vector<LoweredEdge>& lowered) {
  for (const SlabEdge& edge : edges) {
    const RoundKind& kind = model.kind(slab.begin + edge.round, slab.shot_length);
    for (uint32_t p = kind.first_partner[edge.edge]; p < kind.first_partner[edge.edge + 1]; p++) {
      const Partner& partner = kind.partners[p];
      const uint32_t round = edge.round + partner.round_offset;
      if (round < slab.rounds()) lowered.push_back({{round, partner.edge}, partner.weight});
    }
  }
}

bool Kernel::decode(const KernelModel& model, Rule rule, const Slab& slab, RoundsView defects,
                    std::vector<SlabEdge>& edges) {
  if (!grow(model, slab, defects, {}, edges, state_->unused)) return false;
  if (rule == Rule::kPlain) return true;
  std::vector<LoweredEdge> lowered;
  lower_partners(model.model(), slab, edges, lowered);
  return grow(model, slab, defects, lowered, edges, state_->unused);
}

bool Kernel::grow(const KernelModel& model, const Slab& slab, RoundsView defects,
                  std::span<const LoweredEdge> lowered, std::vector<SlabEdge>& edges, Growth& growth,
                  const GrowLimits& limits) {
  state_->limits = limits;
  state_->lowered.clear();
  for (const LoweredEdge& edge : lowered) state_->lower(edge.edge, edge.weight);
  return state_->run(model, slab, defects, edges, growth);
}

}  // namespace seamgrid
