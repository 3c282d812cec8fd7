#include "device/program/plan.h"

#include <algorithm>
#include <optional>
#include <set>

#include "base/error.h"

namespace seamgrid::device {
namespace {

/// By two blocks: the blocks after the first, up to the second, that have the fewest rounds. Empty if none
/// do.
std::vector<std::vector<BlockPath>> shortest_ways(const BlockGraph& graph) {
  const size_t count = graph.next.size();
  std::vector ways(count, std::vector<BlockPath>(count));
  for (size_t from = 0; from < count; from++) {
    for (const char8_t to : graph.next[from]) ways[from][to] = to;
  }
  for (size_t via = 0; via < count; via++) {
    for (std::vector<BlockPath>& from : ways) {
      for (size_t to = 0; to < count && !from[via].empty(); to++) {
        const BlockPath way = from[via] + ways[via][to];
        if (!ways[via][to].empty() && (from[to].empty() || graph.rounds_in(way) < graph.rounds_in(from[to])))
          from[to] = way;
      }
    }
  }
  return ways;
}

/// Of `ways` from one block, the shortest to the shot's end.
BlockPath way_to_end(const BlockGraph& graph, std::span<const BlockPath> ways) {
  BlockPath best;
  for (const BlockPath& way : ways) {
    if (!way.empty() && graph.ends_shot(way.back()) &&
        (best.empty() || graph.rounds_in(way) < graph.rounds_in(best)))
      best = way;
  }
  return best;
}

struct ContextFinder {
  const BlockGraph& graph;
  Reach reach;
  std::set<BlockPath> paths;
  std::vector<Context> found;

  void extend_back(const Context& part) {
    if (part.round >= reach.before || part.path[0] == 0) extend_on(part);
    for (char8_t block = 0; part.round < reach.before && block < graph.next.size(); block++) {
      if (graph.next[block].find(part.path[0]) != BlockPath::npos)
        extend_back({block + part.path, part.round + graph.rounds[block]});
    }
  }

  void extend_on(const Context& part) {
    if (graph.rounds_in(part.path) <= part.round + reach.after && !graph.ends_shot(part.path.back())) {
      for (const char8_t block : graph.next[part.path.back()]) extend_on({part.path + block, part.round});
      return;
    }
    found.push_back(part);
    paths.insert(part.path);
    if (paths.size() <= kMaxContextPaths) return;
    throw Error(
        "its blocks can fill {} rounds in over {} ways, the limit. Make short blocks longer, or let fewer "
        "follow them",
        reach.before + 1 + reach.after, kMaxContextPaths);
  }
};

/// What to add to `shot` so that it ends in `path`.
std::optional<BlockPath> way_through(const BlockPath& shot, const BlockPath& path,
                                     std::span<const BlockPath> ways) {
  for (size_t shared = path.size(); shared != 0; shared--) {
    if (shot.ends_with(BlockPathView(path).substr(0, shared))) return path.substr(shared);
  }
  if (ways[path[0]].empty()) return std::nullopt;
  return ways[path[0]] + path.substr(1);
}

}  // namespace

uint64_t BlockGraph::rounds_in(BlockPathView path) const {
  uint64_t total = 0;
  for (const BlockId block : path) total += rounds[block];
  return total;
}

std::string BlockGraph::describe(BlockPathView path) const {
  std::string text;
  for (const BlockId block : path) text += fmt::format("{}\"{}\"", text.empty() ? "" : ", ", names[block]);
  return text;
}

void BlockGraph::check() const {
  const auto ways = shortest_ways(*this);
  for (size_t block = 0; block < next.size(); block++) {
    if (block != 0 && ways[0][block].empty())
      throw Error("no shot gets to block \"{}\" from the first, \"{}\"", names[block], names[0]);
    if (!ends_shot(block) && way_to_end(*this, ways[block]).empty())
      throw Error("no shot can end after block \"{}\": it must lead to one that nothing follows",
                  names[block]);
    if (!ways[block][block].empty() && rounds_in(ways[block][block]) == 0)
      throw Error("block \"{}\" can repeat without any detector in between", names[block]);
  }
  if (rounds[0] + rounds_in(way_to_end(*this, ways[0])) == 0)
    throw Error("a shot can end without any detector");
}

std::pair<Context, size_t> context_in(const BlockGraph& graph, Reach reach, BlockPathView path,
                                      uint64_t round) {
  size_t first = 0;
  for (; round >= uint64_t{reach.before} + graph.rounds[path[first]]; first++)
    round -= graph.rounds[path[first]];
  size_t end = first;
  for (uint64_t rounds = 0; end < path.size() && rounds <= round + reach.after; end++)
    rounds += graph.rounds[path[end]];
  return {{BlockPath(path.substr(first, end - first)), static_cast<uint32_t>(round)}, first};
}

std::vector<Context> all_contexts(const BlockGraph& graph, Reach reach) {
  ContextFinder finder{graph, reach};
  for (char8_t block = 0; block != graph.next.size(); block++) {
    for (uint32_t round = 0; round < graph.rounds[block]; round++) finder.extend_back({{block}, round});
  }
  return std::move(finder.found);
}

std::vector<BlockPath> plan_cover(const BlockGraph& graph, Reach reach) {
  const auto ways = shortest_ways(graph);
  std::set<BlockPath> starts;  // The paths that no shot starts with yet,
  std::set<BlockPath> others;  // and those that none has.
  for (const auto& [path, round] : all_contexts(graph, reach))
    (round < reach.before ? starts : others).insert(path);
  std::vector<BlockPath> shots;
  while (!starts.empty() || !others.empty()) {
    BlockPath& shot = shots.emplace_back(starts.empty() ? BlockPath(1, 0) : *starts.rbegin());
    while (true) {
      std::erase_if(others, [&](const BlockPath& path) { return shot.find(path) != BlockPath::npos; });
      if (graph.ends_shot(shot.back())) break;
      // The nearest path comes next, but those that end the shot come last.
      const auto cost = [&](const BlockPath& way) {
        return std::pair(graph.ends_shot(way.back()), graph.rounds_in(way));
      };
      std::optional<BlockPath> best;
      for (const BlockPath& path : others) {
        const std::optional<BlockPath> way = way_through(shot, path, ways[shot.back()]);
        if (way && (!best || cost(*way) < cost(*best))) best = way;
      }
      shot += best.value_or(way_to_end(graph, ways[shot.back()]));
    }
    std::erase_if(starts, [&](const BlockPath& path) { return shot.starts_with(path); });
  }
  return shots;
}

}  // namespace seamgrid::device
