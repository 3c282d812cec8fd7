#include "sweep/cluster_limits.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/administration.h"

namespace seamgrid {
namespace {

/// The most streams that one user's entries have open at once.
size_t peak_streams(const std::vector<const StreamEntry*>& entries) {
  // A stream is opened a little before its start, and deleted once its last tally is saved.
  constexpr double kOverlapSeconds = 15;
  std::multimap<double, int64_t> changes;
  for (const StreamEntry* entry : entries) {
    changes.emplace(entry->start_s, entry->count);
    // Stop rules may be met at once.
    const bool has_rules = entry->stop_rules.max_shots || entry->stop_rules.max_errors;
    if (const std::optional<double> end = has_rules ? entry->start_s : entry->stop_s)
      changes.emplace(*end + kOverlapSeconds, -int64_t{entry->count});
  }
  int64_t open = 0;
  int64_t peak = 0;
  for (const auto& [time, change] : changes) peak = std::max(peak, open += change);
  return peak;
}

}  // namespace

void check_cluster_limits(const std::vector<PreparedEntry>& entries, const Path& cluster_file) {
  Limits limits;
  Catalog catalog;
  Caller caller{Caller::Role::kAdministrator, "default"};
  if (!cluster_file.empty()) {
    const Administration cluster(cluster_file);
    limits = cluster.cluster().limits;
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
  std::map<std::string, std::vector<const StreamEntry*>> by_user;
  for (const PreparedEntry& prepared : entries)
    by_user[prepared.entry.user.empty() ? caller.user : prepared.entry.user].push_back(&prepared.entry);
  for (const auto& [user, own] : by_user) {
    if (!caller.may_touch(user))
      throw Error(
          "the workload has streams of user {}, but you are {}; only an administrator may name another user",
          user, caller.user);
    const size_t allowed = catalog.limits_of(user, limits.user).streams;
    const size_t wanted = peak_streams(own);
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
