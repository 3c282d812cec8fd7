#include "sim/story.testing.h"

#include <algorithm>

#include "sim/audit.testing.h"
#include "sim/faults.testing.h"
#include "sim/scene.testing.h"

namespace seamgrid::simulator {
namespace {

using Stage = Stream::Stage;

uint32_t draw_racks(World& dice, size_t nodes) { return 2 + dice.below(std::min<size_t>(nodes - 1, 6)); }

ClusterOptions draw_cluster(uint64_t seed) {
  constexpr std::array<std::pair<NodeId, uint32_t>, 8> kShapes{
      {{3, 0}, {5, 0}, {3, 0}, {4, 3}, {5, 0}, {7, 3}, {4, 0}, {10, 5}}};
  World dice(~seed);
  ClusterOptions options;
  std::tie(options.nodes, options.replicas) = kShapes[seed % kShapes.size()];
  if (dice.chance(0.3)) options.network.most_delay = 5ms;
  if (dice.chance(0.3)) options.network.buffer_bytes = 256;
  if (dice.chance(0.3)) options.limits.stream = {.undecoded_bytes = 2 << 10, .unread_bytes = 8 << 10};
  if (dice.chance(0.3)) options.limits.seal_after_s = 2;
  if (dice.chance(0.5)) options.log.cache_bytes = 2 << 10;
  options.units.count = 1 + dice.below(3);
  if (dice.chance(0.5)) options.limits.replace_after_s = 2;
  if (options.replicas == 5 && dice.chance(0.25)) options.nodes = 15;
  if ((options.replicas != 0 || options.nodes > kUsualVoters) && dice.chance(0.4))
    options.racks = draw_racks(dice, options.nodes);
  return options;
}

/// Of an earlier cluster with the same file, whose streams had the same ids.
std::vector<DiskImage> disks_of_another_cluster(uint64_t seed, const ClusterOptions& options) {
  Cluster other(~seed, {.nodes = options.nodes, .replicas = options.replicas, .log = options.log});
  other.etcd.last_id = 1'000'000;
  other.found();
  Client client(other, kFirstClient);
  for (int i = 0; i < 3; i++) {
    client.open({.model = 1, .batch_period = 50ms, .confirm_period = 100ms});
    other.world.run_for(200ms);
  }
  std::vector<DiskImage> disks;
  for (const NodeId node : other.nodes()) disks.push_back(other.server(node).image());
  return disks;
}

class Story : public Scene {
 public:
  Story(uint64_t seed, const ClusterOptions& options, std::vector<DiskImage> foreign_disks)
      : Scene(seed, options), faults_(cluster, clients_, std::move(foreign_disks)) {}

 private:
  void run() override {
    begin();
    if (has_racks()) audit_first_placements();
    if (cluster.file.jobs_are_thin || world_.chance(0.4)) job_.submit();
    suffer_passing_faults();
    if (world_.chance(0.3)) suffer_passing_faults();
    suffer_lasting_faults();
  }

  /// While all nodes are fit, a stream is spread from its start.
  void audit_first_placements() {
    cluster.await(kProgressLimit, "the first streams to open",
                  [this] { return streams_in(Stage::kOpening, Stage::kOpening).empty(); });
    for (const Stream* stream : streams_in(Stage::kRunning, Stage::kRunning)) {
      require(is_spread(cluster.file, stream->checker.record().value().replicas),
              "{} opens with copies that share a rack needlessly", stream->checker.name());
    }
  }

  /// By the cluster file and one restart, or by the operator's command. It may have had others.
  void give_racks() {
    const bool by_restart = !has_racks() && world_.chance(0.5);
    world_.count(has_racks() ? "racks changed" : "racks given");
    cluster.deal_to_racks(draw_racks(world_, cluster.file.nodes.size()));
    if (by_restart) {
      Server& server = cluster.server(cluster.file.nodes[world_.below(cluster.file.nodes.size())].id);
      server.kill();
      return server.start();
    }
    SetRacks racks;
    for (const Member& node : cluster.file.nodes) racks.racks[node.id] = node.rack;
    cluster.change(racks);
  }

  /// The machines of as many racks as may fail if the copies and voters are spread as they must be.
  std::vector<NodeId> racks_to_lose() {
    std::map<std::string, std::vector<NodeId>> racks;
    for (const Member& node : cluster.file.nodes) racks[node.rack].push_back(node.id);
    if (!has_racks() || racks.size() < kLeastReplicas || cluster.file.nodes.size() < 2 * kLeastReplicas)
      return {};
    std::vector<NodeId> lost;
    for (size_t left = cluster.file.replicas == 5 && racks.size() >= 5 ? 1 + world_.below(2) : 1; left != 0;
         left--) {
      const auto rack = racks.extract(std::next(racks.begin(), world_.below(racks.size())));
      std::ranges::copy(rack.mapped(), std::back_inserter(lost));
    }
    // A rack may have so many of the machines that it must hold a majority of the copies or voters.
    const size_t others = cluster.file.nodes.size() - lost.size();
    return others >= majority_of(kUsualVoters) ? lost : std::vector<NodeId>();
  }

  void change_machines() {
    const std::vector<NodeId> nodes = cluster.nodes();
    const NodeId chosen = nodes[world_.below(nodes.size())];
    const uint64_t kind = world_.below(3);
    if (kind == 0 && nodes.size() > std::max<size_t>(cluster.file.replicas, kLeastReplicas)) {
      world_.count("machine removed");
      cluster.remove_machine(chosen);
    } else {
      const std::string rack = has_racks() ? cluster.file.nodes[world_.below(nodes.size())].rack : "";
      cluster.add_machine(kind == 1 ? std::nullopt : std::optional(chosen), rack);
    }
  }

  void suffer_passing_faults() {
    const bool machines_change = world_.chance(0.3);
    machines_change ? world_.run_for(300ms) : faults_.allow_data_loss();
    const Duration span = world_.between(500ms, 4s);
    for (uint64_t left = 2 + world_.below(14); left != 0; left--) {
      world_.after(world_.between(0s, span), [this] { faults_.strike(); });
      if (world_.chance(0.7)) world_.after(world_.between(0s, span), [this] { act_as_user(); });
    }
    if (!job_.is_over() && world_.chance(0.5)) {
      world_.after(world_.between(0s, span),
                   [this, node = cluster.nodes()[world_.below(cluster.file.nodes.size())]] {
                     world_.count("generator crashed");
                     job_.crash_generator(node);
                   });
    }
    const Time last_strike = world_.now() + span;
    if (machines_change) change_machines();
    if (cluster.file.replicas != 0 && world_.chance(0.25)) give_racks();
    while (world_.now() <= std::max(last_strike, faults_.calm_at())) {
      world_.run_for(300ms);
      audit_catalogs(cluster, clients_);
    }
    faults_.forbid_data_loss();
    await_progress("after the faults");
    settle();
  }

  void suffer_lasting_faults() {
    if (const std::vector<NodeId> lost = racks_to_lose(); !lost.empty() && world_.chance(0.6)) {
      world_.count("racks lost for good");
      for (const NodeId id : lost) cluster.server(id).lose_power();
    } else {
      faults_.strike_for_good();
    }
    for (int audit = 0; audit < 3; audit++) {
      world_.run_for(world_.between(0s, 300ms));
      audit_disks(cluster, clients_);
    }
    open_stream();
    await_progress("from a healthy majority");
    for (Stream* stream : streams_in(Stage::kOpening, Stage::kRunning)) stream->closing |= world_.chance(0.8);
    await_progress("from a healthy majority, in closing");
    cluster.await(kJobLimit, "a healthy majority to finish the job", [this] { return job_.is_over(); });
    faults_.heal();
    settle();
  }

  Faults faults_;
};

Verdict tell(uint64_t seed, const ClusterOptions& options) {
  std::vector<DiskImage> foreign_disks;
  try {
    if (seed % 5 == 0) foreign_disks = disks_of_another_cluster(seed, options);
  } catch (const std::exception& error) {
    return {fmt::format("in an earlier cluster, without faults: {}", error.what())};
  }
  return Story(seed, options, std::move(foreign_disks)).judge();
}

}  // namespace

Verdict run_story(uint64_t seed, Bug bug, bool tracing) {
  ClusterOptions options = draw_cluster(seed);
  options.bug = bug;
  options.tracing = tracing;
  return tell(seed, options);
}

Verdict run_thin_story(uint64_t seed, bool tracing) {
  ClusterOptions options =
      draw_cluster(8 * seed + (seed % 3 == 0 ? 7 : 1));  // The shapes with five replicas.
  options.jobs_are_thin = true;
  options.tracing = tracing;
  return tell(seed, options);
}

}  // namespace seamgrid::simulator
