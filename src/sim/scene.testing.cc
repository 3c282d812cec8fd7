#include "sim/scene.testing.h"

#include "sim/audit.testing.h"

namespace seamgrid::simulator {
namespace {

using Stage = Stream::Stage;

constexpr Duration kSpreadLimit = 200s;
constexpr size_t kMostStreams = 5;
constexpr size_t kMostEtcdEntries = 1000;

JobOptions draw_job(World& dice) {
  JobOptions job{.streams = uint32_t(1 + dice.below(3)),
                 .unlogged = {1000 + dice.below(5000), 20 + dice.below(100)}};
  job.stream.model = dice.below(Shots::kModels);
  job.clocked_shots = job.streams * (600 + dice.below(1200)) / Shots::of_model(job.stream.model).length();
  return job;
}

}  // namespace

Scene::Scene(uint64_t seed, const ClusterOptions& options)
    : cluster(seed, options), job_(cluster, draw_job(world_)) {}

Verdict Scene::judge() {
  const Time start = world_.now();
  std::string violation;
  try {
    run();
  } catch (const std::exception& error) {
    violation = fmt::format("at {:.4f} s: {}", to_seconds(world_.now() - start), error.what());
  }
  return {violation, world_.counters, cluster.wires.digest(), world_.now() - start};
}

void Scene::begin() {
  watch_for_livelock();
  cluster.found();
  for (HostId host = kFirstClient; host < kFirstClient + 2; host++) {
    clients_.emplace_back(cluster, host);
    open_stream();
  }
}

std::vector<Stream*> Scene::streams_in(Stage first, Stage last) {
  std::vector<Stream*> found;
  for (Client& client : clients_) {
    for (Stream& stream : client.streams()) {
      if (stream.stage >= first && stream.stage <= last) found.push_back(&stream);
    }
  }
  return found;
}

void Scene::watch_for_livelock() {
  for (const auto& [node, host] : cluster.etcd.hosts) {
    require(!host.data || host.data->log.size() < kMostEtcdEntries, "etcd is written to without end");
  }
  world_.after(100ms, [this] { watch_for_livelock(); });
}

void Scene::open_stream() {
  clients_[world_.below(clients_.size())].open({.model = world_.below(Shots::kModels),
                                                .rule = world_.chance(0.5) ? Rule::kPlain : Rule::kCorrelated,
                                                .batch_rounds = uint32_t(5 + world_.below(30)),
                                                .batch_period = world_.between(30ms, 200ms),
                                                .confirm_period = world_.between(0s, 1s)});
}

void Scene::act_as_user() {
  const std::vector<Stream*> streams = streams_in(Stage::kOpening, Stage::kRunning);
  if (world_.below(kMostStreams) >= streams.size()) return open_stream();
  Stream& stream = *streams[world_.below(streams.size())];
  if (world_.chance(0.7)) {
    stream.closing = true;
  } else {
    world_.count("consumer gone");
    stream.is_read = false;
    world_.after(world_.between(0s, 3s), [&stream] { stream.is_read = true; });
  }
}

void Scene::await_progress(std::string_view when, const std::set<const Stream*>& excused) {
  std::map<const Stream*, Position> acknowledged;
  for (const Stream* stream : streams_in(Stage::kOpening, Stage::kDeleting)) {
    if (!excused.contains(stream)) acknowledged[stream] = stream->checker.acknowledged();
  }
  const auto all_have_progressed = [&] {
    std::erase_if(acknowledged, [](const auto& entry) {
      const auto& [stream, before] = entry;
      return stream->closing ? stream->stage == Stage::kDeleted : stream->checker.confirmed() > before;
    });
    return acknowledged.empty();
  };
  if (!world_.run_until(kProgressLimit, all_have_progressed)) {
    throw Violation(fmt::format("waited in vain for progress {}.{}{}", when, describe_waiting(acknowledged),
                                cluster.problems()));
  }
}

std::string Scene::describe_waiting(const std::map<const Stream*, Position>& waiting) {
  std::string text;
  for (const Stream* stream : streams_in(Stage::kOpening, Stage::kDeleting)) {
    const StreamChecker& checker = stream->checker;
    if (!waiting.contains(stream)) continue;
    text += fmt::format(
        " Waiting: {} (id {}), at stage {}{}, with {} rounds acknowledged, {} delivered and {} confirmed.",
        checker.name(), checker.record() ? checker.record()->id : 0, int(stream->stage),
        stream->closing ? " and closing" : "", checker.acknowledged().round, checker.delivered().round,
        checker.confirmed().round);
  }
  return text;
}

void Scene::settle() {
  cluster.await_health();
  cluster.await(kProgressLimit, "etcd to have its voters", [this] { return etcd_is_whole(cluster); });
  if (has_racks()) {
    cluster.await(kSpreadLimit, "the streams and voters to spread over the racks",
                  [this] { return streams_are_spread(cluster) && voters_are_spread(cluster); });
  }
  cluster.await_health();
  audit_catalogs(cluster, clients_);
  cluster.await(kProgressLimit, "the nodes to keep just the users' streams",
                [this] { return nodes_agree_with_users(cluster, clients_, !job_.is_over()); });
  for (Stream* stream : streams_in(Stage::kOpening, Stage::kDeleted)) {
    if (std::exchange(stream->refused_rounds, 0) != 0) world_.count("rounds refused");
  }
}

}  // namespace seamgrid::simulator
