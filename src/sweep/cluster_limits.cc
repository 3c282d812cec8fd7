#include "sweep/cluster_limits.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/administration.h"

namespace seamgrid {
namespace {

/// The most that one user's entries have open at once.
struct Peak {
  size_t streams = 0;
  uint64_t model_bytes = 0;
};

Peak peak_of(const std::vector<const PreparedEntry*>& entries) {
  // A stream is opened a little before its start, and deleted once its last tally is saved.
  constexpr double kOverlapSeconds = 15;
  std::multimap<double, std::pair<const PreparedEntry*, int64_t>> changes;
  std::map<const Device*, std::string> model_ids;
  for (const PreparedEntry* prepared : entries) {
    const StreamEntry& entry = prepared->entry;
    changes.emplace(entry.start_s, std::pair(prepared, entry.count));
    // Stop rules may be met at once.
    const bool has_rules = entry.stop_rules.max_shots || entry.stop_rules.max_errors;
    if (const std::optional<double> end = has_rules ? entry.start_s : entry.stop_s)
      changes.emplace(*end + kOverlapSeconds, std::pair(prepared, -int64_t{entry.count}));
    if (std::string& id = model_ids[prepared->device.get()]; id.empty()) id = prepared->device->model.id();
  }
  std::map<std::string, int64_t> streams_of_model;
  Peak open;
  Peak peak;
  for (const auto& [time, change] : changes) {
    const auto [prepared, streams] = change;
    const uint64_t bytes = prepared->device->model.bytes().size();
    int64_t& sharing = streams_of_model[model_ids.at(prepared->device.get())];
    if (sharing == 0) open.model_bytes += bytes;
    sharing += streams;
    if (sharing == 0) open.model_bytes -= bytes;
    open.streams += streams;
    peak = {std::max(peak.streams, open.streams), std::max(peak.model_bytes, open.model_bytes)};
  }
  return peak;
}

}  // namespace

void check_cluster_limits(const std::vector<PreparedEntry>& entries, const Path& cluster_file) {
  Limits limits;
  Catalog catalog;
  Caller caller{Caller::Role::kAdministrator, "default"};
  double share_of_a_node = 1;  // Of all streams, at least, on the fullest one.
  if (!cluster_file.empty()) {
    const Administration cluster(cluster_file);
    limits = cluster.cluster().limits;
    if (const double replicas = cluster.cluster().replicas; replicas != 0)
      share_of_a_node = std::min(1.0, replicas / static_cast<double>(cluster.cluster().nodes.size()));
    try {
      ClusterStatus status = cluster.status();
      catalog = std::move(status.catalog);
      for (const auto& [id, node] : status.nodes) {
        if (node.reply && !node.reply->caller.user.empty()) caller = node.reply->caller;
      }
    } catch (const Error& error) {
      spdlog::warn("the cluster is unreachable, so only its file's limits are checked: {}", error.what());
    }
  }
  std::map<std::string, std::vector<const PreparedEntry*>> by_user;
  for (const PreparedEntry& prepared : entries)
    by_user[prepared.entry.user.empty() ? caller.user : prepared.entry.user].push_back(&prepared);
  for (const auto& [user, own] : by_user) {
    if (!caller.may_touch(user))
      throw Error(
          "the workload has streams of user {}, but you are {}; only an administrator may name another user",
          user, caller.user);
    const UserLimits own_limits = catalog.limits_of(user, limits.user);
    const size_t allowed = own_limits.streams;
    const auto [wanted, model_bytes] = peak_of(own);
    if (share_of_a_node * static_cast<double>(model_bytes) > static_cast<double>(own_limits.model_bytes)) {
      throw Error(
          "user {}'s models take {} bytes, and a node keeps {} for them; split the workload, or raise the "
          "limit with `seamgrid user limit --model_mib`",
          user, model_bytes, own_limits.model_bytes);
    }
    if (wanted > allowed) {
      throw Error(
          "user {} would have {} streams at once, and the cluster allows {}; split the workload, or raise "
          "the limit of a cluster of your own with `seamgrid user limit`",
          user, wanted, allowed);
    }
    const size_t held = std::ranges::count_if(
        catalog.streams, [&user = user](const auto& stream) { return stream.second.user == user; });
    if (held + wanted > allowed)
      spdlog::warn(
          "user {} may have {} streams and has {} now, so the workload's {} won't fit until some have gone",
          user, allowed, held, wanted);
  }
}

}  // namespace seamgrid
