#include "job/lead/queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "job/policy.h"

namespace seamgrid {

const JobRecord* next_to_start(const JobCatalog& catalog, double cores, uint64_t unread_room,
                               const HeldBytes& held, Waits* waits) {
  const auto note = [&](const JobRecord* job, const std::string& cause) {
    if (waits != nullptr) waits->try_emplace(job->id, cause);
  };
  const double share = catalog.share_of_streams;
  double taken = 0;
  uint64_t reserved = 0;
  std::map<std::string, double> taken_by;
  std::map<std::string, uint64_t> being_opened;
  std::map<std::string, uint64_t> reserved_by = held;
  std::vector<const JobRecord*> queued;
  for (const auto& [id, job] : catalog.jobs) {
    const JobRun& run = job.current();
    if (run.state == RunState::kQueued && !catalog.users.at(job.owner).revoked) queued.push_back(&job);
    if (!run.is_active()) continue;
    taken += run.cores;
    reserved += run.room.of_all(share);
    taken_by[job.owner] += run.cores / catalog.users.at(job.owner).weight;
    for (const auto& [user, streams] : run.streams) {
      being_opened[user] += run.state == RunState::kOpening ? streams : 0;
      reserved_by[user] += run.room.of_user(user, share);
    }
  }
  uint64_t held_by_all = 0;
  for (const auto& [user, bytes] : held) held_by_all += bytes;
  // One that is too large for a node starts when it is alone.
  const auto has_room = [&](const JobRun& run) {
    const uint64_t bytes = run.room.of_all(share);
    return reserved + held_by_all + bytes <= unread_room ||
           (reserved == 0 && (bytes == 0 || bytes > unread_room));
  };
  // A user's limits are nobody else's business.
  std::ranges::stable_sort(queued, {}, [](const JobRecord* job) { return job->current().submitted_ms; });
  std::set<std::string> waiting;
  for (const JobRecord* job : std::exchange(queued, {})) {
    const JobRun& run = job->current();
    bool may_start = true;
    for (const auto& [user, streams] : run.streams) {
      if (streams == 0) continue;
      const JobCatalog::Share& limits = catalog.users.at(user);
      const uint64_t bytes = run.room.of_user(user, share);
      const bool has_streams = streams + being_opened[user] <= limits.free_streams;
      const bool fits = has_streams && bytes + reserved_by[user] <= limits.unread_bytes;
      if (!fits)
        note(job, fmt::format("room within user {}'s limit on {}", user,
                              has_streams ? "unread_bytes" : "streams"));
      if (waiting.contains(user)) note(job, fmt::format("an earlier job of user {}", user));
      may_start = may_start && fits && !waiting.contains(user);
      // Unless a limit has been lowered so far that it never will.
      if (!fits && streams <= limits.streams && bytes <= limits.unread_bytes) waiting.insert(user);
    }
    if (may_start) queued.push_back(job);
  }
  std::ranges::stable_sort(queued, {}, [&](const JobRecord* job) { return taken_by[job->owner]; });
  // Once a run waits, no later one takes what it waits for.
  bool are_cores_awaited = false;
  bool is_room_awaited = false;
  for (const JobRecord* job : queued) {
    const JobRun& run = job->current();
    const bool has_cores =
        run.cores == 0 ||
        (!are_cores_awaited && (taken == 0 || taken + run.cores <= JobPolicy::kUsableShare * cores));
    const bool lacks_room = !run.room.users.empty() && (is_room_awaited || !has_room(run));
    if (has_cores && !lacks_room) return job;
    note(job, has_cores ? "room for its unread rounds on the nodes" : "cores, which other jobs' clocks need");
    // Streams that nobody reads may hold its room for ever, and no run's end would help it.
    if (const uint64_t bytes = run.room.of_all(share);
        lacks_room && bytes <= unread_room && held_by_all + bytes > unread_room)
      continue;
    are_cores_awaited |= run.cores != 0;
    is_room_awaited |= lacks_room;
  }
  return nullptr;
}

std::optional<std::string> why_it_never_fits(const JobCatalog& catalog, const JobRun& run) {
  // A drained machine may be put back.
  const auto holders =
      static_cast<double>(std::ranges::count(catalog.members | std::views::values, false, &Member::draining));
  const double share = catalog.share_of_streams * holders / static_cast<double>(catalog.members.size());
  for (const auto& [user, streams] : run.streams) {
    const JobCatalog::Share& limits = catalog.users.at(user);
    const auto over = [&, &user = user](uint64_t needed, const char* what, uint64_t limit) {
      return fmt::format("it needs {} {}, and user {} may now have {}; raise that limit, and extend the job",
                         needed, what, user, limit);
    };
    if (streams > limits.streams) return over(streams, "streams", limits.streams);
    if (const uint64_t bytes = run.room.of_user(user, share); bytes > limits.unread_bytes)
      return over(bytes, "unread_bytes", limits.unread_bytes);
  }
  return std::nullopt;
}

bool has_lost_its_room(const JobCatalog& catalog, const JobRun& run, const HeldBytes& held) {
  return std::ranges::any_of(held, [&](const auto& entry) {
    const std::string& user = entry.first;
    if (entry.second == 0 || !run.room.users.contains(user)) return false;
    uint64_t bytes = entry.second;
    for (const auto& [id, job] : catalog.jobs) {
      if (job.current().is_active()) bytes += job.current().room.of_user(user, catalog.share_of_streams);
    }
    return bytes > catalog.users.at(user).unread_bytes;
  });
}

bool has_lost_its_streams(const JobCatalog& catalog, const JobRun& run) {
  return std::ranges::any_of(run.streams, [&](const auto& entry) {
    const std::string& user = entry.first;
    uint64_t missing = 0;
    for (const auto& [id, job] : catalog.jobs) {
      const JobRun& each = job.current();
      if (each.state != RunState::kOpening || !each.streams.contains(user)) continue;
      missing +=
          std::min<uint64_t>(each.streams.at(user), each.stream_count() - catalog.stream_counts.at(each.tag));
    }
    return entry.second != 0 && missing > catalog.users.at(user).free_streams;
  });
}

}  // namespace seamgrid
