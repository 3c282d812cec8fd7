#include "sweep/results/leftovers.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/error.h"
#include "base/parallel.h"
#include "control/http.h"

namespace seamgrid {
namespace {

struct Leftover {
  size_t index = 0;  ///< In `Tallies::open_streams`.
  StreamName name;   ///< With its user spelt out.
  std::optional<StreamCount> count;
};

/// Finds the streams of ended runs that the cluster has, and sets `gone` for those that it surely hasn't.
std::vector<Leftover> find_leftovers(const ClusterSurvey& survey, const RunIdentity& own,
                                     const Tallies& tallies, std::vector<bool>& gone,
                                     bool& some_are_connected) {
  std::map<std::string, StreamName> by_name;  // A run's tag makes its names unique across users.
  for (const StreamName& stream : survey.streams) by_name[stream.name] = stream;
  std::set<std::pair<std::string, std::string>> visible;  // Runs, each with a user as its streams name them.
  for (const OpenStream& stream : tallies.open_streams) {
    if (by_name.contains(stream.name.name)) visible.emplace(stream.run, stream.name.user);
  }
  std::vector<Leftover> found;
  std::set<std::string> warned;
  for (size_t i = 0; i < tallies.open_streams.size(); ++i) {
    const OpenStream& stream = tallies.open_streams[i];
    const bool is_own = stream.run == own.tag;
    const RunIdentity& run = tallies.open_runs.at(stream.run).identity;
    if (run.cluster != own.cluster) continue;
    // A node may list the connection of a machine that lost power for a quarter of an hour.
    const bool has_ended = is_own || (own.lock != 0 && run.lock == own.lock);
    if (!has_ended && survey.clients.contains(stream.run)) {
      some_are_connected |= run.directory == own.directory;
      if (warned.insert(run.tag).second)
        spdlog::warn("a node still has a connection from run {}, so its streams are left for now",
                     run.number);
      continue;
    }
    if (const auto there = by_name.find(stream.name.name); there != by_name.end()) {
      if (run.directory == own.directory || run.directory == 0) {
        found.push_back({i, there->second});
      } else if (warned.insert(run.tag).second) {
        spdlog::warn(
            "these results are a copy, so the streams of run {}, such as {}, are left to the original; "
            "if that is gone, `seamgrid stream delete` frees them",
            run.number, stream.name.name);
      }
    } else {
      gone[i] = is_own || survey.sees_all_users || visible.contains({stream.run, stream.name.user});
    }
  }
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
      spdlog::warn("the stream {} is left for a later run: {}", leftovers[i].name.name, error.what());
    }
  });
  std::erase_if(leftovers, [](const Leftover& leftover) { return !leftover.count; });
}

}  // namespace

bool collect_leftovers(const StreamService& service, const RunIdentity& run, Recorder& recorder) {
  Tallies& tallies = recorder.tallies();
  std::vector<bool> gone;
  bool any_here = false;
  for (const OpenStream& stream : tallies.open_streams) {
    const std::string& cluster = tallies.open_runs.at(stream.run).identity.cluster;
    gone.push_back(cluster.empty());
    any_here |= !cluster.empty() && cluster == run.cluster;
  }
  std::vector<Leftover> leftovers;
  bool some_are_connected = false;
  if (any_here) leftovers = find_leftovers(service.survey(), run, tallies, gone, some_are_connected);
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
  return some_are_connected;
}

}  // namespace seamgrid
