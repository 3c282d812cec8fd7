#include "sweep/results/leftovers.h"

#include <set>

#include "base/error.h"
#include "base/log.h"
#include "base/parallel.h"
#include "control/http.h"

namespace seamgrid {
namespace {

struct Leftover {
  size_t index = 0;  ///< In `Tallies::open_streams`.
  StreamName name;   ///< With its user spelt out.
  std::optional<StreamCount> count;
};

void warn_of_unproven(const RunIdentity& run, size_t streams, bool is_connected) {
  log_warning(
      "nothing proves that run {} has ended, since it ran before a reboot, on another machine or from "
      "another "
      "copy of these results{}. Its streams ({} named sweep-{}-*) stay on the cluster, and count against "
      "their "
      "user's limits. If it has ended, run this sweep with `--ended {}`, which counts their last shots and "
      "deletes them",
      run.number, is_connected ? ", and a node still has a connection from it" : "", streams, run.tag,
      run.tag);
}

/// Finds the streams of ended runs that the cluster has, and sets `gone` for those that it surely hasn't.
std::vector<Leftover> find_leftovers(const ClusterSurvey& survey, const RunIdentity& own,
                                     const std::set<std::string>& ended, const Tallies& tallies,
                                     std::vector<bool>& gone) {
  std::map<std::string, StreamName> by_name;  // A run's tag makes its names unique across users.
  for (const StreamName& stream : survey.streams) by_name[stream.name] = stream;
  std::set<std::pair<std::string, std::string>> visible;  // Runs, each with a user as its streams name them.
  for (const OpenStream& stream : tallies.open_streams) {
    if (by_name.contains(stream.name.name)) visible.emplace(stream.run, stream.name.user);
  }
  std::vector<Leftover> found;
  std::map<std::string, size_t> unproven;  // How many streams each such run has.
  for (size_t i = 0; i < tallies.open_streams.size(); ++i) {
    const OpenStream& stream = tallies.open_streams[i];
    const RunIdentity& run = tallies.open_runs.at(stream.run).identity;
    if (run.cluster != own.cluster) continue;
    const bool is_own = run.tag == own.tag;
    const bool has_ended = is_own || (own.lock != 0 && run.lock == own.lock) || ended.contains(run.tag);
    const auto there = by_name.find(stream.name.name);
    if (there == by_name.end()) {
      const bool may_yet_open_it = !has_ended && survey.clients.contains(run.tag);
      gone[i] = !may_yet_open_it &&
                (is_own || survey.sees_all_users || visible.contains({run.tag, stream.name.user}));
    } else if (has_ended) {
      found.push_back({i, there->second});
    } else {
      ++unproven[run.tag];
    }
  }
  for (const auto& [tag, streams] : unproven)
    warn_of_unproven(tallies.open_runs.at(tag).identity, streams, survey.clients.contains(tag));
  return found;
}

/// An outage is thrown, since each other stream would wait for it in turn. Any other failure is one stream's.
void for_each_leftover(std::vector<Leftover>& leftovers, const std::function<void(Leftover&)>& step) {
  parallel_for(leftovers.size(), calls_at_once(leftovers.size()), [&](size_t i) {
    try {
      step(leftovers[i]);
    } catch (const Unavailable&) {
      throw;
    } catch (const Error& error) {
      leftovers[i].count.reset();
      log_warning("the stream {} is left for a later run: {}", leftovers[i].name.name, error.what());
    }
  });
  std::erase_if(leftovers, [](const Leftover& leftover) { return !leftover.count; });
}

}  // namespace

void collect_leftovers(const StreamService& service, const RunIdentity& run, Recorder& recorder,
                       const std::set<std::string>& ended) {
  Tallies& tallies = recorder.tallies();
  std::vector<bool> gone;
  bool any_here = false;
  for (const OpenStream& stream : tallies.open_streams) {
    const std::string& cluster = tallies.open_runs.at(stream.run).identity.cluster;
    gone.push_back(cluster.empty());
    any_here |= !cluster.empty() && cluster == run.cluster;
  }
  std::vector<Leftover> leftovers;
  if (any_here) leftovers = find_leftovers(service.survey(), run, ended, tallies, gone);
  for_each_leftover(leftovers, [&](Leftover& leftover) {
    leftover.count = StreamCount::in(service.open_consumer(leftover.name, {})->saved());
  });
  for (const Leftover& leftover : leftovers) {
    OpenStream& stream = tallies.open_streams[leftover.index];
    // A run in between, which couldn't collect these shots, has drawn others in their place.
    const bool was_passed = tallies.open_runs.at(stream.run).identity.number + 1 < run.number;
    if (!was_passed || !recorder.would_overshoot(stream, *leftover.count))
      recorder.count(stream, *leftover.count);
  }
  recorder.save();
  for_each_leftover(leftovers, [&](const Leftover& leftover) { service.delete_stream(leftover.name); });
  for (const Leftover& leftover : leftovers) gone[leftover.index] = true;
  tallies.forget(gone);
}

}  // namespace seamgrid
