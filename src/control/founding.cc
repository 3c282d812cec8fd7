#include "control/founding.h"

#include <algorithm>
#include <ranges>

#include "control/administration.h"
#include "control/credentials.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// `machine add` makes one for each machine that comes, and no wipe of a node's directory removes them.
bool has_other_nodes_certificates(const ClusterFile& cluster) {
  const std::map<NodeId, Member> members = cluster.members();
  return std::ranges::any_of(std::views::iota(NodeId{0}, kMaxNodeId + 1), [&](NodeId id) {
    return !members.contains(id) && std::filesystem::exists(CredentialFiles{cluster.credentials}.node(id));
  });
}

/// Unlike `Administration::status`, it is content if no node answers.
ClusterStatus look(const Administration& cluster) {
  ClusterStatus status = gather_status(cluster.cluster(), cluster.client(), 2s, CatalogCopies::kNewest);
  status.overlook_reserves();
  return status;
}

/// The machines that are added later are drained until they serve.
bool have_all_founders_served(const Catalog& catalog) {
  const auto is_awaited = [](const Member& node) { return node.is_new && !node.draining; };
  return catalog.revision != 0 && std::ranges::none_of(catalog.members | std::views::values, is_awaited);
}

void found(Administration& cluster, const Path& file) {
  cluster.wait_for(
      fmt::format("every node to start with {} and serve, which `seamgrid status` shows", file.string()),
      [&] {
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

bool needs_order_to_found(const ClusterFile& cluster) {
  if (cluster.id) return true;
  if (cluster.credentials.empty() || cluster.nodes.size() >= kLeastReplicas) return false;
  return !std::ranges::all_of(cluster.nodes, is_loopback, &Member::host) ||
         has_other_nodes_certificates(cluster);
}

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
  const Catalog seen = look(cluster).catalog;
  const bool runs = seen.revision != 0;
  if (cluster.cluster().id.value_or(0) != 0) {
    if (runs) return false;
    throw Error(
        "{} has the `id` of a cluster that has been founded, and no node with its data answers; start its "
        "machines or restore a backup, or to start afresh delete that line from every copy of the file",
        cluster_file.string());
  }
  if (!runs && !cluster.cluster().id) set_id_in_cluster_file(cluster_file, 0);
  if (!have_all_founders_served(seen)) found(cluster, cluster_file);
  const Catalog catalog = cluster.change(NoChange{});
  if (catalog.version < ClusterVersion::k6) {
    throw Error("the cluster runs, but earlier releases can't read its id from {}; upgrade every node first",
                cluster_file.string());
  }
  set_id_in_cluster_file(cluster_file, catalog.identity);
  return true;
}

}  // namespace seamgrid
