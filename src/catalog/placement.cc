#include "catalog/placement.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/error.h"
#include "base/hash.h"
#include "catalog/placement_policy.h"

namespace seamgrid {
namespace {

using Policy = PlacementPolicy;

/// After an outage, all that have returned are doubted for a moment, by the client or for lack of a quorum.
enum class Fitness : uint8_t { kFit, kDoubted, kUnfit };

class Placer {
 public:
  Placer(const StreamRecord& stream, const PlanContext& context, const CatalogEdit& edit)
      : stream_(stream),
        context_(context),
        existing_(edit.catalog().counts()),
        created_(edit.created()),
        cells_(*edit.catalog(), context.cluster.replicas),
        silent_(context.silent) {
    for (const NearNode& node : context.near) {
      if (node.down) silent_.insert(node.id);
    }
    // A set of substreams has an edit to itself.
    for (const StreamRecord& sibling : stream.place ? edit.created_records() : std::vector<StreamRecord>()) {
      if (!sibling.replicas.empty()) siblings_.insert(sibling.replicas.front());
    }
  }

  const Cells& cells() const { return cells_; }
  Fitness fitness(NodeId id) const {
    if (!silent_.contains(id)) return Fitness::kFit;
    return context_.silent.contains(id) && !context_.without_quorum.contains(id) ? Fitness::kUnfit
                                                                                 : Fitness::kDoubted;
  }

  /// Nothing if no member takes streams.
  std::optional<NodeId> decoder() const {
    const std::optional<size_t> chosen = !siblings_.empty() ? cell_with_fewest_siblings()
                                         : has_work()       ? cell_with_least_work()
                                                            : cell_for_client();
    std::vector<NodeId> nodes;
    for (size_t cell = 0; cell < cells_.count(); cell++) {
      if (cell == chosen.value_or(cell)) nodes.insert(nodes.end(), cells_[cell].begin(), cells_[cell].end());
    }
    // Where its work is unknown, each model is spread by itself, since they differ in cost a hundredfold.
    sort_by(nodes, [&](NodeId id) {
      return std::tuple(
          fitness(id), siblings_.count(id), has_work() ? work_of(id) : 0,
          existing_.decoded_by(id, stream_.model_id) + created_.decoded_by(id, stream_.model_id),
          existing_.decoded_by(id) + created_.decoded_by(id), lot(id));
    });
    return nodes.empty() ? std::nullopt : std::optional(nodes.front());
  }

  /// All that take streams. Only the next cells stand in for one, so that few further links are needed.
  std::vector<NodeId> holders_around(size_t home) const {
    std::vector<NodeId> nodes;
    for (size_t cell = 0; cell < cells_.count(); cell++)
      nodes.insert(nodes.end(), cells_[cell].begin(), cells_[cell].end());
    sort_by(nodes, [&](NodeId id) {
      return std::tuple(fitness(id), cells_.distance(home, id), context_.cluster.replicas == 0 ? 0 : held(id),
                        lot(id));
    });
    return nodes;
  }

 private:
  template <class Key>
  static void sort_by(std::vector<NodeId>& nodes, const Key& key) {
    std::vector<std::pair<std::invoke_result_t<Key, NodeId>, NodeId>> keyed;
    keyed.reserve(nodes.size());
    for (const NodeId id : nodes) keyed.emplace_back(key(id), id);
    std::ranges::sort(keyed);
    std::ranges::transform(keyed, nodes.begin(), [](const auto& each) { return each.second; });
  }

  /// Nodes that place streams at the same moment see the same loads, so ties are broken by the stream's name.
  uint64_t lot(NodeId id) const { return checksum(bytes_of(stream_.name), id); }
  size_t held(NodeId id) const { return existing_.held_by(id) + created_.held_by(id); }

  bool has_work() const { return stream_.expected_microcores != 0; }
  uint64_t work_of(NodeId id) const { return existing_.work_of(id) + created_.work_of(id); }

  /// A cell's nodes share its decoding, so those that answer also have the work of those that don't.
  std::optional<size_t> cell_with_least_work() const {
    std::optional<std::pair<double, size_t>> best;
    for (size_t cell = 0; cell < cells_.count(); cell++) {
      double work = stream_.expected_microcores;
      size_t fit = 0;
      for (const NodeId id : cells_[cell]) {
        work += double(work_of(id));
        fit += silent_.contains(id) ? 0 : 1;
      }
      if (2 * fit <= cells_[cell].size()) continue;
      const std::pair choice(work / double(fit), cell);
      best = std::min(best.value_or(choice), choice);
    }
    return best ? std::optional(best->second) : std::nullopt;
  }

  /// Substreams should share neither a decoder nor the disks and links of a cell.
  std::optional<size_t> cell_with_fewest_siblings() const {
    std::optional<std::tuple<size_t, double, size_t>> best;
    for (size_t cell = 0; cell < cells_.count(); cell++) {
      if (streams_in(cell) == HUGE_VAL) continue;
      size_t siblings = 0;
      for (const NodeId id : cells_[cell]) siblings += siblings_.count(id);
      const std::tuple choice(siblings, streams_in(cell), cell);
      best = std::min(best.value_or(choice), choice);
    }
    return best ? std::optional(std::get<2>(*best)) : std::nullopt;
  }

  /// The mean over its nodes that answer.
  double streams_in(size_t cell) const {
    double streams = 0;
    size_t nodes = 0;
    for (const NodeId id : cells_[cell]) {
      if (silent_.contains(id)) continue;
      streams += double(held(id));
      nodes++;
    }
    return 2 * nodes > cells_[cell].size() ? streams / double(nodes) : HUGE_VAL;
  }

  /// The mean over its nodes, if the client reaches most of them.
  std::optional<double> reported_load(size_t cell) const {
    double load = 0;
    size_t nodes = 0;
    for (const NearNode& node : context_.near) {
      if (silent_.contains(node.id) || !std::ranges::binary_search(cells_[cell], node.id)) continue;
      load += node.load > 0 ? std::min(node.load, 2.0) : 0;
      nodes++;
    }
    return 2 * nodes > cells_[cell].size() ? std::optional(load / double(nodes)) : std::nullopt;
  }

  /// The least loaded of the client's cells, unless another has far fewer streams.
  std::optional<size_t> cell_for_client() const {
    if (cells_.count() == 1) return std::nullopt;
    using Choice = std::tuple<double, uint64_t, size_t>;
    std::optional<Choice> own;
    std::optional<Choice> other;
    for (size_t cell = 0; cell < cells_.count(); cell++) {
      const std::optional<double> load = reported_load(cell);
      const Choice choice(load.value_or(0) + Policy::kLoadOfStream * streams_in(cell),
                          lot(cells_[cell].front()), cell);
      std::optional<Choice>& best = load ? own : other;
      best = std::min(best.value_or(choice), choice);
    }
    if (!own) return std::nullopt;
    const size_t cell = std::get<2>(*own);
    if (!other) return cell;
    const double fewest = streams_in(std::get<2>(*other));
    const double tolerated = *reported_load(cell) >= Policy::kHighLoad
                                 ? fewest
                                 : Policy::kToleratedRatio * fewest + Policy::kToleratedStreams;
    return streams_in(cell) > tolerated ? std::get<2>(*other) : cell;
  }

  const StreamRecord& stream_;
  const PlanContext& context_;
  const StreamCounts& existing_;
  const StreamCounts& created_;
  const Cells cells_;
  std::set<NodeId> silent_;
  std::multiset<NodeId> siblings_;  ///< The decoders of the other substreams of its set, so far.
};

}  // namespace

void require_news(const std::vector<NodeId>& chosen, const PlanContext& context) {
  const auto is_unknown = [&](NodeId id) {
    return context.asked && !context.asked->contains(id) && !context.silent.contains(id);
  };
  if (std::ranges::none_of(chosen, is_unknown)) return;
  NoNews wanted{{chosen.begin(), chosen.end()}};
  for (const NearNode& node : context.near) {
    if (!node.down) wanted.nodes.insert(node.id);  // The next choice may well fall on these.
  }
  std::erase_if(wanted.nodes, std::not_fn(is_unknown));
  throw std::move(wanted);
}

std::vector<NodeId> choose_replicas(const StreamRecord& stream, const PlanContext& context,
                                    const CatalogEdit& edit) {
  const Placer placer(stream, context, edit);
  const std::optional<NodeId> decoder = placer.decoder();
  if (!decoder) return {};
  std::vector<NodeId> replicas = placer.holders_around(placer.cells().index_of(*decoder));
  const auto first = std::ranges::find(replicas, *decoder);
  std::rotate(replicas.begin(), first, first + 1);
  if (const size_t copies = context.cluster.replicas; copies != 0 && replicas.size() > copies) {
    // A copy that shares a rack is better than one that is down. It moves once it can.
    const Topology& topology = placer.cells().topology();
    const bool all_are_fit = placer.fitness(replicas.back()) == Fitness::kFit;
    size_t kept = 1;
    for (const Fitness worst : {Fitness::kFit, Fitness::kDoubted, Fitness::kUnfit}) {
      const size_t usable =
          std::ranges::count_if(replicas, [&](NodeId id) { return placer.fitness(id) <= worst; });
      topology.spread(std::span(replicas).first(usable), copies, kept);
      kept = std::max(kept, usable);
    }
    replicas.resize(copies);
    SG_CHECK(!all_are_fit || topology.of(replicas) == placer.cells().least_crowding());
    require_news(replicas, context);
  }
  return replicas;
}

std::vector<NodeId> best_spares(const StreamRecord& stream, NodeId leaving, const PlanContext& context,
                                const CatalogEdit& edit) {
  const Placer placer(stream, context, edit);
  const Cells& cells = placer.cells();
  const NodeId central = std::ranges::max(stream.replicas, {}, [&](NodeId node) {
    return std::ranges::count(stream.replicas, cells.index_of(node),
                              [&](NodeId id) { return cells.index_of(id); });
  });
  std::vector<NodeId> spares = placer.holders_around(cells.index_of(central));
  std::erase_if(spares, [&](NodeId node) { return stream.is_on(node); });
  if (spares.empty()) return spares;
  std::vector<NodeId> staying = stream.replicas;
  std::erase(staying, leaving);
  const auto drawback = [&](NodeId node) {
    return std::pair(placer.fitness(node), cells.topology().added_by(node, staying));
  };
  const auto least = drawback(std::ranges::min(spares, {}, drawback));
  std::erase_if(spares, [&](NodeId node) { return drawback(node) != least; });
  return spares;
}

}  // namespace seamgrid
