#include "control/owed_entries.h"

namespace seamgrid {
namespace {

constexpr uint64_t kUnknown = UINT64_MAX;

/// Of one stream's whole replicas.
using Reports = std::map<NodeId, StreamReport>;

std::map<StreamId, Reports> reports_of_whole_replicas(const ClusterStatus& status) {
  std::map<StreamId, Reports> reports;
  std::set<NodeId> healthy;
  for (const auto& [id, node] : status.nodes) {
    if (status.healthy(id)) healthy.insert(id);
    if (!node.reply || node.reply->etcd.diverged || status.follows_a_fork(id)) continue;
    for (const StreamReport& stream : node.reply->report.streams) {
      const StreamRecord* const listed = status.catalog.stream(stream.id);
      const StreamRecord* const own = node.reply->catalog.stream(stream.id);
      const bool is_whole =
          listed && own && own->token == listed->token && stream.log && stream.log->is_whole;
      if (is_whole || healthy.contains(id)) reports[stream.id][id] = stream;
    }
  }
  for (const auto& [id, stream] : status.catalog.streams) {
    for (const NodeId node : stream.replicas) {
      if (healthy.contains(node)) reports[id].try_emplace(node);  // It has yet to hear of the stream.
    }
  }
  return reports;
}

/// The most that so many of these have reached.
uint64_t reached_by(size_t count, std::vector<uint64_t> values) {
  std::ranges::sort(values, std::greater());
  return values.size() < count ? 0 : values[count - 1];
}

/// A client may have left before it told anyone that a majority had answered. If `node` was one of those, it
/// has synced what it answered for. So it owes what the others may have had without it.
template <class Measure>
uint64_t reached_without(NodeId node, const StreamRecord& stream, const Reports& whole, Measure measure) {
  std::vector<uint64_t> values;
  for (const NodeId other : stream.replicas) {
    if (other == node) continue;
    values.push_back(whole.contains(other) ? measure(whole.at(other).log.value_or(LogLengths{})) : kUnknown);
  }
  return reached_by(majority_of(stream.replicas.size()), std::move(values));
}

}  // namespace

bool OwedEntries::Debt::is_paid_by(const StreamReport& stream) const {
  if (!stream.log) return stream.acknowledged >= rounds;
  return stream.log->saved >= entries && stream.log->cursor.value_or(cursor) >= cursor;
}

OwedEntries::OwedEntries(const ClusterStatus& status) {
  std::map<StreamId, Reports> reports = reports_of_whole_replicas(status);
  for (const auto& [id, stream] : status.catalog.streams) {
    const Reports& whole = reports[id];
    Debt known;
    for (const auto& [node, report] : whole) {
      known = {std::max(known.entries, report.log ? report.log->committed : 0),
               std::max(known.rounds, report.acknowledged)};
    }
    for (const NodeId node : stream.replicas) {
      const uint64_t tail = reached_without(node, stream, whole, std::mem_fn(&LogLengths::taken));
      const uint64_t cursor =
          reached_without(node, stream, whole, [](const LogLengths& log) { return log.cursor.value_or(0); });
      if (tail == kUnknown) unsure_.insert(node);
      const Debt debt = tail == kUnknown ? known : Debt{std::max(known.entries, tail), known.rounds, cursor};
      if (debt != Debt{}) owed_[node][id] = debt;
    }
  }
}

bool OwedEntries::are_saved_by(NodeId id, const NodeStatus& node) const {
  if (!owed_.contains(id)) return true;
  std::map<StreamId, Debt> lacked = owed_.at(id);
  for (const StreamReport& stream : node.report.streams) {
    const auto owed = lacked.find(stream.id);
    if (owed != lacked.end() && owed->second.is_paid_by(stream)) lacked.erase(owed);
  }
  // A catalog that has only the node's own streams says the same of one that has moved away.
  return std::ranges::all_of(lacked, [&](const auto& owed) { return node.catalog.deleted(owed.first); });
}

}  // namespace seamgrid
