#include "sweep/cluster_limits.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "control/administration.h"
#include "rounds/window_size.h"

namespace seamgrid {
namespace {

/// The most that one user's entries have open at once.
struct Peak {
  size_t streams = 0;
  uint64_t model_bytes = 0;
  uint64_t reserved_bytes = 0;  ///< What nodes set aside for their windows.
};

/// A stream is opened a little before its start, and deleted once its last tally is saved.
constexpr double kOverlapSeconds = 15;
/// It gives up its room as soon as it is closed.
constexpr double kRoomOverlapSeconds = 4;

uint64_t reserve_of(const PreparedEntry& prepared) {
  const Model& model = prepared.device->model;
  return kReservedWindows * coded_bytes(model, window_rounds(model));
}

/// The most that a point's streams can do together.
struct Pace {
  double start_s = INFINITY;
  double shots_per_s = 0;
};

std::map<std::string, Pace> paces_of(const std::vector<const PreparedEntry*>& entries) {
  std::map<std::string, Pace> paces;
  for (const PreparedEntry* prepared : entries) {
    const StreamEntry& entry = prepared->entry;
    Pace& pace = paces[prepared->point.strong_id];
    pace.start_s = std::min(pace.start_s, entry.start_s);
    pace.shots_per_s += entry.count * entry.rate.value_or(INFINITY) * std::max(entry.burst.factor, 1.0) /
                        static_cast<double>(std::max<Round>(prepared->shot_length, 1));
  }
  return paces;
}

/// In a directory that has none of its shots. Infinite if only the run's end stops it.
double earliest_end_s(const PreparedEntry& prepared, const Pace& pace) {
  const StreamEntry& entry = prepared.entry;
  const auto [max_shots, max_errors] = entry.stop_rules;
  // A shot has at most one error.
  const uint64_t shots = std::min(max_shots.value_or(UINT64_MAX), max_errors.value_or(UINT64_MAX));
  const double stop_s = entry.stop_s.value_or(INFINITY);
  if (shots == UINT64_MAX) return stop_s;
  return std::min(stop_s,
                  std::max(entry.start_s, pace.start_s + static_cast<double>(shots) / pace.shots_per_s));
}

/// Models differ early, so this reads far less of them than their ids would.
struct ByContent {
  bool operator()(const Blob& a, const Blob& b) const {
    return a.view().data() != b.view().data() && text_of(a.view()) < text_of(b.view());
  }
};

Peak peak_of(const std::vector<const PreparedEntry*>& entries, double overlap_s) {
  std::multimap<double, std::pair<const PreparedEntry*, int64_t>> changes;
  const std::map<std::string, Pace> paces = paces_of(entries);
  for (const PreparedEntry* prepared : entries) {
    const StreamEntry& entry = prepared->entry;
    changes.emplace(entry.start_s, std::pair(prepared, entry.count));
    changes.emplace(earliest_end_s(*prepared, paces.at(prepared->point.strong_id)) + overlap_s,
                    std::pair(prepared, -int64_t{entry.count}));
  }
  std::map<Blob, int64_t, ByContent> streams_of_model;
  Peak open;
  Peak peak;
  for (const auto& [time, change] : changes) {
    const PreparedEntry* const prepared = change.first;
    // A striped stream has a head too.
    const uint32_t substreams = prepared->entry.substreams.value_or(1);
    const int64_t streams = change.second * (substreams > 1 ? 1 + substreams : 1);
    const uint64_t bytes = prepared->device->model.bytes().size();
    int64_t& sharing = streams_of_model[prepared->device->model.bytes()];
    if (sharing == 0) open.model_bytes += bytes;
    sharing += streams;
    if (sharing == 0) open.model_bytes -= bytes;
    open.streams += streams;
    open.reserved_bytes += streams * reserve_of(*prepared);
    peak = {std::max(peak.streams, open.streams), std::max(peak.model_bytes, open.model_bytes),
            std::max(peak.reserved_bytes, open.reserved_bytes)};
  }
  return peak;
}

/// Throws `Error` if the windows that some node must hold at once pass the bound.
void check_room(const std::vector<const PreparedEntry*>& entries, double share_of_a_node, uint64_t bound,
                const std::string& whose, std::string_view limit) {
  auto bytes = static_cast<uint64_t>(
      share_of_a_node * static_cast<double>(peak_of(entries, kRoomOverlapSeconds).reserved_bytes));
  for (const PreparedEntry* prepared : entries) bytes = std::max(bytes, reserve_of(*prepared));
  if (bytes <= bound) return;
  throw Error(
      "no room for the streams' windows: {} would need {} unread_bytes, and may have {}. Use fewer streams "
      "or shorter windows, or raise {}",
      whose, bytes, bound, limit);
}

}  // namespace

void check_cluster_limits(std::vector<PreparedEntry> entries, std::optional<double> seconds,
                          const Path& cluster_file) {
  std::erase_if(entries, [&](const PreparedEntry& each) { return seconds && each.entry.start_s > *seconds; });
  for (const auto& [entry, device, shot_length, point] : entries) {
    if (entry.substreams > 1) Striping::of(device->model, shot_length, *entry.substreams);  // It may throw.
  }
  Limits limits;
  Catalog catalog;
  Caller caller{Caller::Role::kAdministrator, "default"};
  double share_of_a_node = 1;  // Of all streams, at least, on the fullest one.
  if (!cluster_file.empty()) {
    const Administration cluster(cluster_file);
    limits = cluster.cluster().limits;
    if (const double replicas = cluster.cluster().replicas; replicas != 0)
      share_of_a_node = std::min(1.0, replicas / static_cast<double>(cluster.cluster().nodes.size()));
    ClusterStatus status =
        gather_status(cluster.cluster(), cluster.client(), std::chrono::seconds(2), CatalogCopies::kNewest);
    try {
      status.check_any_answers();
      catalog = std::move(status.catalog);
      for (const auto& [id, node] : status.nodes) {
        if (node.reply && !node.reply->caller.user.empty()) caller = node.reply->caller;
      }
    } catch (const Error& error) {
      if (std::ranges::any_of(status.nodes, [](const auto& node) { return node.second.refused; })) throw;
      log_warning("the cluster is unreachable, so only its file's limits are checked: {}", error.what());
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
    const auto [wanted, model_bytes, reserved_bytes] = peak_of(own, kOverlapSeconds);
    if (model_bytes > own_limits.model_bytes) {
      throw Error(
          "user {}'s models take {} bytes, and the cluster keeps {} for them; split the workload, or raise "
          "the "
          "limit with `seamgrid user limit --model_mib`",
          user, model_bytes, own_limits.model_bytes);
    }
    if (wanted > allowed) {
      throw Error(
          "user {} would have {} streams at once, and the cluster allows {}; split the workload, or raise "
          "the limit of a cluster of your own with `seamgrid user limit`",
          user, wanted, allowed);
    }
    check_room(own, share_of_a_node, own_limits.bounds.unread_bytes, "user " + user,
               "the limit with `seamgrid user limit --unread_mib`");
    const size_t held = std::ranges::count_if(
        catalog.streams, [&user = user](const auto& stream) { return stream.second.user == user; });
    if (held + wanted > allowed)
      log_warning(
          "user {} may have {} streams and has {} now, so the workload's {} won't fit until some have gone",
          user, allowed, held, wanted);
  }
  std::vector<const PreparedEntry*> all;
  all.reserve(entries.size());
  for (const PreparedEntry& prepared : entries) all.push_back(&prepared);
  check_room(all, /*share_of_a_node=*/0, limits.stream.unread_bytes, "a stream", "`stream_unread_mib`");
  check_room(all, share_of_a_node, limits.node.unread_bytes, "a node", "`node_unread_mib`");
}

}  // namespace seamgrid
