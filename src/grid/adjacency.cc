#include "grid/adjacency.h"

#include <algorithm>
#include <numeric>

namespace seamgrid {

Adjacency::Adjacency(const Model& model)
    : model_(model), after_(model.kinds().size()), before_(model.kinds().size()) {
  for (const RoundKind& kind : model.kinds()) {
    first_site_.push_back(first_site_.back() + kind.detectors);
    arrivals_.push_back(find_arrivals(kind));
  }
  // Two turns of the loop show every way to enter it, to repeat it and to leave it.
  const Folding& folding = model.folding();
  const Round shortest = Round{folding.head} + folding.tail;
  for (Round length = shortest; length <= shortest + 2 * Round{folding.period}; length++) {
    if (length != kEndless && model.allows_length(length)) note_successions(length);
  }
  if (folding.period != 0) {
    const Round turn = folding.period;
    note_successions(shortest + 2 * turn + (std::max(model.source_length(), shortest) - shortest) % turn);
  }
}

void Adjacency::note_successions(Round shot_length) {
  for (Round round = 0; round + 1 < shot_length; round++) {
    const uint32_t kind = model_.kind_index(round, shot_length);
    const uint32_t next = model_.kind_index(round + 1, shot_length);
    if (std::ranges::find(after_[kind], next) != after_[kind].end()) continue;
    after_[kind].push_back(next);
    before_[next].push_back(kind);
  }
}

Adjacency::Arrivals Adjacency::find_arrivals(const RoundKind& kind) {
  Arrivals arrivals;
  for (const Edge& edge : kind.edges) {
    if (edge.far == Far::kBoundary) continue;
    const size_t list = list_of(edge.far, edge.to);
    if (arrivals.starts.size() < list + 2) arrivals.starts.resize(list + 2);
    arrivals.starts[list + 1]++;
  }
  std::partial_sum(arrivals.starts.begin(), arrivals.starts.end(), arrivals.starts.begin());
  arrivals.edges.resize(arrivals.starts.empty() ? 0 : arrivals.starts.back());
  std::vector<uint32_t> next = arrivals.starts;
  for (EdgeIndex e = 0; e < kind.edges.size(); e++) {
    const Edge& edge = kind.edges[e];
    if (edge.far != Far::kBoundary) arrivals.edges[next[list_of(edge.far, edge.to)]++] = e;
  }
  return arrivals;
}

}  // namespace seamgrid
