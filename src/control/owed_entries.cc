#include "control/owed_entries.h"

namespace seamgrid {
namespace {

/// A writer may have left before it told anyone that a majority had answered.
uint64_t acknowledged_entries(std::vector<LogLengths> logs, size_t replicas) {
  const uint64_t committed = std::ranges::max(logs, {}, &LogLengths::committed).committed;
  if (logs.size() < majority_of(replicas)) return committed;
  std::ranges::sort(logs, std::greater(), &LogLengths::taken);
  return std::max(committed, logs[majority_of(replicas) - 1].taken);
}

}  // namespace

OwedEntries::OwedEntries(const ClusterStatus& status) {
  std::map<StreamId, std::vector<LogLengths>> logs;
  for (const auto& [id, node] : status.nodes) {
    if (!status.healthy(id)) continue;
    for (const StreamReport& stream : node.reply->report.streams) {
      if (stream.log && status.catalog.stream(stream.id)) logs[stream.id].push_back(*stream.log);
    }
  }
  for (auto& [id, lengths] : logs) {
    const std::vector<NodeId>& replicas = status.catalog.stream(id)->replicas;
    const uint64_t entries = acknowledged_entries(std::move(lengths), replicas.size());
    if (entries == 0) continue;
    for (const NodeId node : replicas) owed_[node][id] = entries;
  }
}

bool OwedEntries::are_saved_by(NodeId id, const NodeStatus& node) const {
  if (!owed_.contains(id)) return true;
  std::map<StreamId, uint64_t> lacked = owed_.at(id);
  for (const StreamReport& stream : node.report.streams) {
    const auto owed = lacked.find(stream.id);
    if (owed != lacked.end() && (!stream.log || stream.log->saved >= owed->second)) lacked.erase(owed);
  }
  // A catalog that has only the node's own streams says the same of one that has moved away.
  return std::ranges::all_of(lacked, [&](const auto& owed) { return node.catalog.deleted(owed.first); });
}

}  // namespace seamgrid
