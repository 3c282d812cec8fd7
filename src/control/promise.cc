#include "control/promise.h"

#include <algorithm>
#include <ranges>

#include "catalog/cells.h"

namespace seamgrid {
namespace {

/// How many racks may fail, whichever they are, and leave a majority of these.
size_t racks_to_spare(const Topology& topology, const std::vector<NodeId>& nodes) {
  std::map<NodeId, size_t> in_rack;
  for (const NodeId node : nodes) in_rack[topology.rack_of(node)]++;
  std::multiset<size_t, std::greater<>> counts;
  for (const auto& [rack, count] : in_rack) counts.insert(count);
  size_t left = nodes.size();
  size_t racks = 0;
  for (const size_t count : counts) {
    left -= count;
    if (left < majority_of(nodes.size())) break;
    racks++;
  }
  return racks;
}

size_t count_holders(const Catalog& catalog) {
  return std::ranges::count(catalog.members | std::views::values, false, &Member::draining);
}

size_t fewest_copies(const ClusterFile& cluster, const Catalog& catalog) {
  size_t copies = cluster.replicas == 0 ? count_holders(catalog) : cluster.replicas;
  for (const auto& [id, stream] : catalog.streams) copies = std::min(copies, stream.replicas.size());
  return copies;
}

/// Those that a new stream might get.
std::vector<NodeId> best_replicas(const Cells& cells, size_t copies) {
  std::vector<NodeId> nodes = cells[0];
  cells.topology().spread(nodes, copies);
  nodes.resize(std::min(nodes.size(), copies));
  return nodes;
}

std::string describe_spread(const ClusterFile& cluster, const ClusterStatus& status, size_t copies) {
  const Catalog& catalog = status.catalog;
  const Cells cells(catalog, cluster.replicas);
  const Topology& topology = cells.topology();
  if (topology.is_flat()) return {};
  const auto has_rack = [](const Member& member) { return !member.rack.empty(); };
  const char* const unit =
      std::ranges::any_of(catalog.members | std::views::values, has_rack) ? "rack" : "machine";
  const auto can_stop = [&](size_t spare, const char* what) {
    return spare == 0 ? fmt::format(" The loss of one {} can stop {}.", unit, what)
                      : fmt::format(" The loss of {} {}s can stop {}.", spare + 1, unit, what);
  };
  const RacksToSpare spare = racks_to_spare(cluster, status);
  std::string text = spare.streams == 0 ? can_stop(0, "a stream")
                                        : fmt::format(" Every stream survives the loss of any {} {}{}.",
                                                      spare.streams, unit, spare.streams == 1 ? "" : "s");
  if (spare.voters < spare.streams)
    text += can_stop(spare.voters, "the catalog, and so the opening of any producer or consumer");
  if (spare.members < spare.streams) text += can_stop(spare.members, "jobs, which need most nodes");
  const Crowding least = topology.of(best_replicas(cells, copies));
  const size_t crowded =
      std::ranges::count_if(catalog.streams | std::views::values, [&](const StreamRecord& stream) {
        return stream.replicas.size() == copies && topology.of(stream.replicas) > least;
      });
  return crowded == 0 ? text : text + fmt::format(" Streams that have yet to spread: {}.", crowded);
}

}  // namespace

RacksToSpare racks_to_spare(const ClusterFile& cluster, const ClusterStatus& status) {
  const Catalog& catalog = status.catalog;
  const Cells cells(catalog, cluster.replicas);
  const auto of = [&](const std::vector<NodeId>& nodes) { return racks_to_spare(cells.topology(), nodes); };
  const auto members = catalog.members | std::views::keys;
  RacksToSpare spare{.streams = of(best_replicas(cells, fewest_copies(cluster, catalog))),
                     .voters = catalog.most_voters / 2,
                     .members = of({members.begin(), members.end()})};
  for (const auto& [id, stream] : catalog.streams)
    spare.streams = std::min(spare.streams, of(stream.replicas));
  for (const auto& [id, node] : status.nodes) {
    if (node.reply && node.reply->etcd.serving && !node.reply->etcd.voters.empty())
      spare.voters = std::min(spare.voters, of(node.reply->etcd.voters));
  }
  return spare;
}

std::string describe_promise(const ClusterFile& cluster, const ClusterStatus& status) {
  const Catalog& catalog = status.catalog;
  const size_t holders = count_holders(catalog);
  const size_t copies = fewest_copies(cluster, catalog);
  const size_t spare = copies - std::min(copies, majority_of(copies));
  if (spare == 0) return "No node may fail: that takes at least three.";
  std::string promise =
      copies >= holders
          ? fmt::format("Every stream is on all {} nodes, and survives the failure of any {}.", copies, spare)
          : fmt::format(
                "Each stream is on {} of the {} nodes, and survives the failure of any {} of its own {}, "
                "not of any minority of the cluster.",
                copies, holders, spare, copies);
  promise += describe_spread(cluster, status, copies);
  if (catalog.members.size() > catalog.most_voters) {
    promise += fmt::format(" Opening a stream also needs {} of the catalog's {} voters.",
                           majority_of(catalog.most_voters), catalog.most_voters);
  }
  return promise;
}

}  // namespace seamgrid
