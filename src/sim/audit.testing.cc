#include "sim/audit.testing.h"

#include <algorithm>
#include <ranges>

#include "control/etcd/membership_rules.h"

namespace seamgrid::simulator {
namespace {

std::map<std::string, const Stream*> streams_by_name(std::deque<Client>& clients) {
  std::map<std::string, const Stream*> streams;
  for (Client& client : clients) {
    for (const Stream& stream : client.streams()) streams[stream.checker.name()] = &stream;
  }
  return streams;
}

void audit_placement(const StreamRecord& stream, const Catalog& catalog, size_t copies) {
  for (const std::vector<NodeId>* nodes : {&stream.replicas, &stream.moving_to}) {
    if (nodes == &stream.moving_to && nodes->empty()) continue;
    const std::set<NodeId> distinct(nodes->begin(), nodes->end());
    require(distinct.size() == nodes->size() && distinct.size() >= copies, "{} is on {} different nodes",
            stream.name, distinct.size());
    for (const NodeId node : distinct)
      require(catalog.members.contains(node), "{} is on node {}, which is no member", stream.name, node);
  }
}

}  // namespace

void audit_catalogs(Cluster& cluster, std::deque<Client>& clients) {
  const auto streams = streams_by_name(clients);
  for (const NodeId node : cluster.nodes()) {
    const std::optional<NodeStatus> status = cluster.server(node).status();
    if (!status || status->catalog.identity != cluster.identity) continue;  // It may have a foreign disk.
    for (const auto& [name, stream] : streams) {
      const std::optional<StreamRecord>& record = stream->checker.record();
      require(!record || stream->stage >= Stream::Stage::kDeleting || !status->catalog.deleted(record->id),
              "node {} discards {}, which nobody deleted", node, name);
    }
    for (const auto& [id, record] : status->catalog.streams) {
      if (record.job_run == 0) {
        const std::optional<StreamRecord>& known = streams.at(record.name)->checker.record();
        require(!known || (known->id == id && known->token == record.token), "node {} has another {}", node,
                record.name);
      }
      audit_placement(record, status->catalog, std::max<size_t>(cluster.file.replicas, kLeastReplicas));
    }
  }
}

Catalog newest_catalog(Cluster& cluster) {
  Catalog newest;
  for (const NodeId node : cluster.nodes()) {
    std::optional<NodeStatus> status = cluster.server(node).status();
    if (status && status->catalog.revision > newest.revision) newest = std::move(status->catalog);
  }
  return newest;
}

namespace {

using Disks = std::map<NodeId, roundlog::Replayed>;

/// Each thin entry that no disk has released must have its bytes on a majority.
void audit_thin_entries(World& world, const StreamRecord& record, const Disks& disks) {
  std::map<uint64_t, std::vector<NodeId>> holders;  // By each entry's hash.
  std::map<uint64_t, Round> ends_of_thin;
  Round needed_from = 0;
  for (const auto& [node, disk] : disks) {
    const auto found = disk.replicas.find(record.id);
    if (found == disk.replicas.end()) continue;
    const roundlog::Replica& replica = found->second;
    needed_from =
        std::max({needed_from, replica.votes.released.first_needed, replica.start().position().round});
    for (roundlog::Index index = replica.first(); index < replica.end(); ++index) {
      const roundlog::Slot& slot = replica.slot(index);
      if (slot.omitted) {
        ends_of_thin[slot.hash] = slot.extent.end().round;
      } else {
        holders[slot.hash].push_back(node);
      }
    }
  }
  for (const auto& [hash, end] : ends_of_thin) {
    if (end <= needed_from) continue;
    world.count("thin entry audited");
    const std::vector<NodeId>& nodes = holders[hash];
    require(
        roundlog::is_majority(record.replicas, [&](NodeId node) { return roundlog::contains(nodes, node); }),
        "{}: the bytes before round {} are on only {} disks", record.name, end, nodes.size());
  }
}

}  // namespace

void audit_disks(Cluster& cluster, std::deque<Client>& clients) {
  const Catalog newest = newest_catalog(cluster);
  Disks disks;
  for (const NodeId node : cluster.nodes())
    disks[node] = roundlog::sim::replay_copy(cluster.world, cluster.server(node).image().journal);
  for (const auto& [id, record] : newest.streams) {
    if (record.is_thin && record.moving_to.empty()) audit_thin_entries(cluster.world, record, disks);
  }
  for (const auto& [name, stream] : streams_by_name(clients)) {
    const StreamRecord* const record = stream->stage == Stream::Stage::kRunning
                                           ? newest.stream(stream->checker.record().value().id)
                                           : nullptr;
    const Round acknowledged = stream->checker.acknowledged().round;
    if (record == nullptr || !record->moving_to.empty() || acknowledged == 0) continue;
    const auto holds = [&](NodeId node) {
      const auto found = disks[node].replicas.find(record->id);
      return found != disks[node].replicas.end() &&
             found->second.checkpoint_at(found->second.end()).position().round >= acknowledged;
    };
    require(roundlog::is_majority(record->replicas, holds),
            "{}: {} rounds were acknowledged, and only a minority of disks have them", name, acknowledged);
  }
}

bool etcd_is_whole(Cluster& cluster) {
  const sim::EtcdData* newest = nullptr;
  for (const NodeId node : cluster.nodes()) {
    const sim::EtcdHost& host = cluster.server(node).etcd();
    if (!host.running) continue;
    require(newest == nullptr || newest->cluster == host.data->cluster, "there are two clusters of etcd");
    if (newest == nullptr || host.data->applied > newest->applied) newest = &*host.data;
  }
  require(newest != nullptr, "no etcd runs");
  const auto members = newest->store.members | std::views::values;
  const size_t voters = std::ranges::count_if(members, [&](const EtcdMember& member) {
    return !member.learner &&
           std::ranges::count(cluster.file.nodes, member.peer_address, etcd_peer_address) != 0;
  });
  const size_t nodes = cluster.file.nodes.size();
  const Catalog catalog = newest_catalog(cluster);
  const size_t at_work = std::ranges::count_if(catalog.members | std::views::values, [&](const Member& node) {
    const auto is_held = [&](const auto& stream) { return stream.second.is_on(node.id); };
    return !node.draining || std::ranges::any_of(catalog.streams, is_held);
  });
  const bool all_vote = cluster.file.replicas == 0 && at_work >= kUsualVoters + 2;
  return voters == members.size() &&
         voters == (all_vote ? std::min(at_work, kMaxVoters) : std::min(nodes, kUsualVoters));
}

bool nodes_agree_with_users(Cluster& cluster, std::deque<Client>& clients, bool job_runs) {
  std::set<StreamId> running;
  for (const auto& [name, stream] : streams_by_name(clients)) {
    if (stream->stage == Stream::Stage::kRunning) running.insert(stream->checker.record().value().id);
  }
  return std::ranges::all_of(cluster.nodes(), [&](NodeId node) {
    const std::optional<NodeStatus> status = cluster.server(node).status();
    if (!status) return false;
    std::set<StreamId> listed;
    std::set<StreamId> placed;
    for (const auto& [id, record] : status->catalog.streams) {
      if (record.job_run == 0 || !job_runs) listed.insert(id);
      if (record.is_on(node)) placed.insert(id);
    }
    std::set<StreamId> held;
    for (const StreamReport& stream : status->report.streams) held.insert(stream.id);
    return listed == running && held == placed && status->report.unlisted_streams.empty();
  });
}

std::vector<NodeId> voters_of(Cluster& cluster) {
  const sim::EtcdData* newest = nullptr;
  for (const auto& [node, host] : cluster.etcd.hosts) {
    if (host.running && (newest == nullptr || host.data->applied > newest->applied)) newest = &*host.data;
  }
  std::vector<NodeId> voters;
  if (newest == nullptr) return voters;
  for (const Member& node : cluster.file.nodes) {
    for (const auto& [id, member] : newest->store.members) {
      if (!member.learner && member.peer_address == etcd_peer_address(node)) voters.push_back(node.id);
    }
  }
  return voters;
}

bool is_spread(const ClusterFile& file, const std::vector<NodeId>& nodes, const std::set<NodeId>& shunned) {
  const auto flaws_of = [&](uint32_t set) {
    size_t of_shunned = 0;
    size_t pairs = 0;
    for (size_t one = 0; one < file.nodes.size(); one++) {
      of_shunned += (set >> one & 1) != 0 && shunned.contains(file.nodes[one].id);
      if ((set >> one & 1) == 0 || file.nodes[one].rack.empty()) continue;
      for (size_t other = 0; other < one; other++)
        pairs += (set >> other & 1) != 0 && file.nodes[one].rack == file.nodes[other].rack;
    }
    return std::pair(of_shunned, pairs);
  };
  SG_CHECK(file.nodes.size() <= 20);
  uint32_t own = 0;
  for (const NodeId node : nodes)
    own |= 1U << (std::ranges::find(file.nodes, node, &Member::id) - file.nodes.begin());
  const auto flaws = flaws_of(own);
  for (uint32_t set = 0; flaws != flaws_of(0) && set < 1U << file.nodes.size(); set++) {
    if (std::popcount(set) == std::popcount(own) && flaws_of(set) < flaws) return false;
  }
  return true;
}

bool voters_are_spread(Cluster& cluster) {
  if (!etcd_is_whole(cluster)) return false;
  std::set<NodeId> drained;
  for (const auto& [id, member] : newest_catalog(cluster).members) {
    if (member.draining) drained.insert(id);
  }
  return is_spread(cluster.file, voters_of(cluster), drained);
}

bool streams_are_spread(Cluster& cluster) {
  const Catalog catalog = cluster.status().catalog;
  ClusterFile at_work = cluster.file;
  std::erase_if(at_work.nodes, [&](const Member& node) {
    return catalog.members.contains(node.id) && catalog.members.at(node.id).draining;
  });
  return std::ranges::all_of(catalog.streams, [&](const auto& entry) {
    return entry.second.moving_to.empty() && is_spread(at_work, entry.second.replicas);
  });
}

}  // namespace seamgrid::simulator
