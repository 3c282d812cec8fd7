#include "offline/detector_pairs.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/error.h"

namespace seamgrid {
namespace {

/// For an edge of a round of this kind, whose first detector is `start`.
DetectorPair pair_of(const Edge& edge, const RoundKind& kind, int64_t start) {
  const int64_t from = start + edge.from;
  if (edge.far == Far::kBoundary) return {from, -1};
  const int64_t to = start + (edge.far == Far::kSameRound ? 0 : kind.detectors) + edge.to;
  return {std::min(from, to), std::max(from, to)};
}

}  // namespace

void append_detector_pairs(const Model& model, Round shot_length, Round first, RoundsView corrections,
                           std::vector<DetectorPair>& pairs) {
  int64_t start = model.first_detector(first, shot_length);
  for (size_t round = 0; round < corrections.rounds(); round++) {
    const RoundKind& kind = model.kind(first + round, shot_length);
    const size_t earlier = pairs.size();
    for (const EdgeIndex index : corrections[round]) pairs.push_back(pair_of(kind.edges[index], kind, start));
    std::sort(pairs.begin() + earlier, pairs.end());
    start += kind.detectors;
  }
}

std::vector<const Edge*> find_edges(const Model& model, Round shot_length,
                                    std::span<const DetectorPair> pairs) {
  constexpr Round kLongestShot = Round{1} << 40;
  const auto rounds = std::views::iota(Round{0}, shot_length == kEndless ? kLongestShot : shot_length);
  // For each kind of round, the rows that want each pair, counted from the round's first detector.
  std::map<uint32_t, std::multimap<DetectorPair, size_t>> wanted;
  for (size_t row = 0; row < pairs.size(); row++) {
    auto [low, high] = pairs[row];
    if (low == -1 || (high >= 0 && high < low)) std::swap(low, high);
    const auto round = std::ranges::partition_point(rounds, [&, detector = uint64_t(low)](Round at) {
      return model.first_detector(at + 1, shot_length) <= detector;
    });
    if (round == rounds.end() || high < -1) continue;
    const int64_t start = model.first_detector(*round, shot_length);
    wanted[model.kind_index(*round, shot_length)].emplace(
        DetectorPair{low - start, high < 0 ? -1 : high - start}, row);
  }
  std::vector<const Edge*> found(pairs.size());
  for (const auto& [index, rows] : wanted) {
    const RoundKind& kind = model.kinds()[index];
    for (const Edge& edge : kind.edges) {
      for (auto [at, end] = rows.equal_range(pair_of(edge, kind, 0)); at != end; ++at)
        found[at->second] = &edge;
    }
  }
  if (const auto missing = std::ranges::find(found, nullptr); missing != found.end()) {
    const DetectorPair& pair = pairs[missing - found.begin()];
    throw Error("the model has no edge between detectors {} and {}", pair.low, pair.high);
  }
  return found;
}

}  // namespace seamgrid
