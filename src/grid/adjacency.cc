#include "grid/adjacency.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace seamgrid {
namespace {

/// The pairs of kinds that consecutive rounds may have.
std::set<std::pair<uint32_t, uint32_t>> successions(const Model& model) {
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  const Folding& folding = model.folding();
  // One turn of the loop, and two, show every way to enter it, to repeat it and to leave it.
  const Round rest = folding.period == 0 ? 0 : (model.source_length() - folding.slots()) % folding.period;
  for (const Round length : {folding.slots() + rest, folding.slots() + rest + folding.period}) {
    for (Round round = 0; round + 1 < length; round++) {
      pairs.emplace(model.kind_index(round, length), model.kind_index(round + 1, length));
    }
  }
  return pairs;
}

}  // namespace

Adjacency::Adjacency(const Model& model) : model_(model), kinds_(model.kinds().size()) {
  for (const auto& [kind, next] : successions(model)) {
    kinds_[kind].after.push_back(next);
    kinds_[next].before.push_back(kind);
  }
  for (size_t kind = 0; kind < kinds_.size(); kind++) {
    first_site_.push_back(first_site_.back() + model.kinds()[kind].detectors);
    const std::span<const Edge> edges = model.kinds()[kind].edges.first(model.kinds()[kind].first_absent());
    std::vector<uint32_t>& first = kinds_[kind].first_arriving = {0};
    for (const Edge& edge : edges) {
      if (edge.far == Far::kBoundary) continue;
      const size_t list = list_of(edge.far, edge.to);
      if (first.size() < list + 2) first.resize(list + 2);
      first[list + 1]++;
    }
    std::partial_sum(first.begin(), first.end(), first.begin());
    kinds_[kind].arriving.resize(first.back());
    std::vector<uint32_t> next = first;
    for (EdgeIndex e = 0; e < edges.size(); e++) {
      if (edges[e].far != Far::kBoundary)
        kinds_[kind].arriving[next[list_of(edges[e].far, edges[e].to)]++] = e;
    }
  }
}

std::vector<std::vector<uint32_t>> Adjacency::kinds_around(uint32_t kind) const {
  const uint32_t reach = model_.backer_reach();
  std::vector<std::vector<uint32_t>> around(2 * size_t{reach} + 1, {kind});
  const auto next_to = [&](const std::vector<uint32_t>& kinds, std::vector<uint32_t> Kind::*way) {
    std::set<uint32_t> next;
    for (const uint32_t one : kinds) next.insert((kinds_[one].*way).begin(), (kinds_[one].*way).end());
    return std::vector(next.begin(), next.end());
  };
  for (uint32_t step = 1; step <= reach; step++) {
    around[reach + step] = next_to(around[reach + step - 1], &Kind::after);
    around[reach - step] = next_to(around[reach - step + 1], &Kind::before);
  }
  return around;
}

}  // namespace seamgrid
