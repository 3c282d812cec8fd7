#include "control/founding.h"

#include <algorithm>
#include <ranges>

#include "control/administration.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// Unlike `Administration::status`, it is content if no node answers.
ClusterStatus look(const Administration& cluster) {
  ClusterStatus status = gather_status(cluster.cluster(), cluster.client(), 2s, CatalogCopies::kNewest);
  status.overlook_reserves();
  return status;
}

void found(Administration& cluster) {
  cluster.wait_for("every node to be started with that file, and to serve", [&] {
    const ClusterStatus status = look(cluster);
    // Empty nodes don't know an administrator's certificate that has been renewed.
    if (std::ranges::any_of(status.nodes | std::views::values, &Answer<NodeStatus>::refused))
      cluster.seek_admission();
    order_founding(cluster.client(), status);
    return std::ranges::all_of(status.nodes | std::views::keys,
                               [&](NodeId id) { return status.healthy(id); });
  });
}

}  // namespace

void order_founding(const ControlClient& client, const ClusterStatus& status) {
  const auto is_blank = [](const Answer<NodeStatus>& node) {
    return node.reply && node.reply->etcd.is_blank();
  };
  if (!std::ranges::all_of(status.nodes | std::views::values, is_blank)) return;
  for (const auto& [id, node] : status.nodes) {
    const EtcdReport& report = node.reply->etcd;
    try {
      if (report.awaits_order)
        client.ask<bool>(status.catalog.members.at(id), FoundCluster{report.instance}, 2s);
    } catch (const Unavailable&) {
      return;  // The caller's next look shows whether it still waits.
    }
  }
}

bool init_cluster(const Path& cluster_file, Duration timeout) {
  Administration cluster = Administration::for_recovery(cluster_file);
  cluster.timeout = timeout;
  const bool runs = look(cluster).catalog.revision != 0;
  if (cluster.cluster().id.value_or(0) != 0) {
    if (runs) return false;
    throw Error(
        "{} has the `id` of a cluster that has been founded, and no node with its data answers; start its "
        "machines or restore a backup, or to start afresh delete that line from every copy of the file",
        cluster_file.string());
  }
  if (!runs) {
    if (!cluster.cluster().id) set_id_in_cluster_file(cluster_file, 0);
    found(cluster);
  }
  const Catalog catalog = cluster.change(NoChange{});
  if (catalog.version < ClusterVersion::k6) {
    throw Error("the cluster runs, but earlier releases can't read its id from {}; upgrade every node first",
                cluster_file.string());
  }
  set_id_in_cluster_file(cluster_file, catalog.identity);
  return true;
}

}  // namespace seamgrid
