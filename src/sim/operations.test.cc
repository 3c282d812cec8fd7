// Stories in which an operator changes machines while racks and power fail. See docs/internals/simulator.md.

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/setting.testing.h"
#include "control/promise.h"
#include "sim/audit.testing.h"
#include "sim/scene.testing.h"

namespace seamgrid::simulator {
namespace {

using Stage = Stream::Stage;
using Nodes = std::set<NodeId>;

bool has_majority(const std::vector<NodeId>& nodes, const Nodes& away) {
  return roundlog::is_majority(nodes, [&](NodeId id) { return !away.contains(id); });
}

ClusterOptions draw_cluster(uint64_t seed, bool tracing) {
  constexpr std::array<std::pair<NodeId, uint32_t>, 10> kShapes{
      {{3, 0}, {5, 3}, {4, 0}, {6, 3}, {5, 0}, {7, 3}, {4, 3}, {8, 5}, {7, 0}, {9, 0}}};
  World dice(~seed);
  ClusterOptions options{.tracing = tracing};
  std::tie(options.nodes, options.replicas) = kShapes[seed % kShapes.size()];
  if (options.nodes >= 7 && options.replicas != 0 && dice.chance(0.2)) options.nodes += 4;
  if (dice.chance(0.3)) options.network.most_delay = 5ms;
  if (dice.chance(0.4)) options.limits.replace_after_s = 2;
  return options;
}

class OperatorsStory : public Scene {
 public:
  explicit OperatorsStory(uint64_t seed, bool tracing = false) : Scene(seed, draw_cluster(seed, tracing)) {}

 private:
  void run() override {
    if (world_.chance(0.6)) draw_unequal_racks();
    begin();
    await_progress("at the start");
    const uint64_t acts = 2 + world_.below(2);
    const uint64_t job_act = world_.below(acts + 1);
    for (uint64_t act = 0; act < acts; act++) {
      if (act == job_act) job_.submit();
      constexpr std::array kActs{&OperatorsStory::drain, &OperatorsStory::replace,
                                 &OperatorsStory::stall_a_move, &OperatorsStory::lose_racks};
      if (act + 1 == acts && world_.chance(0.6)) {
        lose_all_power_and_some_machines();
      } else {
        (this->*kActs[world_.below(kActs.size() - (has_racks() ? 0 : 1))])();
      }
      heal();
    }
    cluster.await(kJobLimit, "the job to finish", [this] { return job_.is_over(); });
  }

  /// Each rack is about two thirds of the one before.
  void draw_unequal_racks() {
    std::map<std::string, size_t> sizes;
    for (Member& node : cluster.file.nodes) {
      size_t rack = 0;
      while (world_.chance(0.67)) rack++;
      sizes[node.rack = fmt::format("r{}", rack)]++;
    }
    const auto [least, most] = std::ranges::minmax(sizes | std::views::values);
    if (least != most) world_.count("unequal racks");
  }

  template <class T>
  T any_of(const std::vector<T>& some) {
    return some[world_.below(some.size())];
  }

  std::vector<NodeId> shuffled(std::vector<NodeId> nodes) {
    for (size_t i = 1; i < nodes.size(); i++) std::swap(nodes[i], nodes[world_.below(i + 1)]);
    return nodes;
  }

  std::vector<NodeId> at_work() {
    std::vector<NodeId> nodes;
    for (const auto& [id, member] : cluster.status().catalog.members) {
      if (!member.draining) nodes.push_back(id);
    }
    return nodes;
  }

  void make_room_for_a_drain() {
    if (at_work().size() > std::max<size_t>(cluster.file.replicas, kLeastReplicas)) return;
    cluster.add_machine({}, any_of(cluster.file.nodes).rack);
    settle();
  }

  void await_drain(NodeId id) {
    cluster.await(kJobLimit, "the drain", [&] {
      return std::ranges::none_of(cluster.change(DrainNode{id}).streams,
                                  [&](const auto& stream) { return stream.second.is_on(id); });
    });
  }

  /// Those that ran return within seconds.
  void lose_all_power() {
    world_.count("power loss on all");
    const Duration span = world_.between(1ms, 3s);
    calm_at_ = std::max(calm_at_, world_.now() + span);
    for (const NodeId id : cluster.nodes()) {
      Server& server = cluster.server(id);
      if (server.is_up()) world_.after(world_.between(1ms, span), [&server] { server.start(); });
      server.lose_power();
    }
    for (Client& client : clients_) {
      if (world_.chance(0.5)) continue;
      client.lose_power();
      world_.after(world_.between(1ms, span), [&client] { client.start(); });
    }
  }

  /// The command that follows meets it at any of its steps. Every machine returns.
  void perhaps_lose_all_power_soon() {
    if (!world_.chance(0.4)) return;
    const Duration delay = world_.between(0s, world_.chance(0.5) ? 500ms : 5s);
    calm_at_ = world_.now() + delay;
    world_.after(delay, [this] {
      world_.count("power loss beside a command");
      for (const NodeId id : cluster.nodes()) cluster.server(id).start();
      lose_all_power();
    });
  }

  void await_calm() {
    while (world_.now() <= calm_at_) world_.run_for(100ms);
  }

  void drain() {
    make_room_for_a_drain();
    const NodeId id = any_of(at_work());
    world_.count("machine drained");
    if (world_.chance(0.3)) cluster.server(id).lose_power();
    perhaps_lose_all_power_soon();
    await_drain(id);
    await_calm();
    cluster.await(kProgressLimit, "the others to be whole", [&] {
      return std::ranges::all_of(
          cluster.nodes(), [&](NodeId other) { return other == id || cluster.problem_of(other).empty(); });
    });
    cluster.server(id).lose_power();
    await_progress("without a drained machine");
    if (world_.chance(0.3)) {
      world_.count("machine removed");
      cluster.remove_machine(id);
    } else if (world_.chance(0.3)) {
      world_.count("machine put back to work");
      cluster.server(id).start();
      cluster.await_health();
      cluster.move_streams(AdmitNode{id});
    }
  }

  void replace() {
    const std::vector<NodeId> nodes = shuffled(at_work());
    bool must_keep_vote = false;
    if (world_.chance(0.6)) {
      const bool is_other = world_.chance(0.5);
      must_keep_vote = is_other && cluster.nodes().size() < kUsualVoters;  // The newcomer is no spare.
      world_.count(is_other ? "replacement missed" : "dead machine replaced");
      cluster.server(nodes[is_other ? 1 : 0]).lose_power();
    }
    perhaps_lose_all_power_soon();
    cluster.add_machine(nodes[0], cluster.file.node(world_.chance(0.7) ? nodes[0] : any_of(nodes)).rack);
    await_calm();
    await_progress("after a replacement");
    if (must_keep_vote) {
      cluster.await(kProgressLimit, "the absent node to have kept its vote",
                    [&] { return std::ranges::count(voters_of(cluster), nodes[1]) != 0; });
    }
  }

  /// A stream's new replicas lose their majority at any moment of a move, while its old ones keep theirs.
  void stall_a_move() {
    make_room_for_a_drain();
    const StreamId id = any_of(streams_in(Stage::kRunning, Stage::kRunning))->checker.record().value().id;
    const StreamRecord before = cluster.change(NoChange{}).streams.at(id);
    const NodeId drained = any_of(before.replicas);
    const auto record = [&] {
      return cluster.server(drained).control().catalog->read(
          [&](const IndexedCatalog& catalog) { return catalog->stream(id) ? *catalog->stream(id) : before; });
    };
    const std::vector<NodeId> voters = voters_of(cluster);
    cluster.await(kProgressLimit, "a move to begin", [&] {
      cluster.server(drained).control().change({}, DrainNode{drained}, [](auto&&...) {});
      for (int step = 0; step < 500 && record().placement <= before.placement; step++) world_.run_for(1ms);
      return record().placement > before.placement;
    });
    const StreamRecord moving = record();
    world_.run_for(world_.between(0ms, world_.chance(0.7) ? 10ms : 300ms));
    std::vector<NodeId> order = shuffled(moving.moving_to);
    std::ranges::stable_partition(order, [&](NodeId node) { return !before.is_on(node); });
    Nodes away;
    for (const NodeId node : order) {
      if (!has_majority(moving.moving_to, away)) break;
      away.insert(node);
      if (!has_majority(moving.replicas, away) || !has_majority(voters, away)) away.erase(node);
    }
    log_info("nodes {} fail as stream {} moves to {}", away, id, moving.moving_to);
    for (const NodeId node : away) {
      Server& server = cluster.server(node);
      world_.chance(0.4)
          ? server.lose_power()
          : cluster.hold(Duration::max(), world_.chance(0.5) ? server.pause() : server.cut_off());
    }
    world_.run_for(1s);
    if (!record().moving_to.empty() && !has_majority(record().moving_to, away)) world_.count("move stuck");
    world_.run_for(world_.between(0s, 7s));
    if (world_.chance(0.6)) await_progress("though a move is stuck", streams_that_may_wait_for(away));
    if (world_.chance(0.3)) lose_all_power();
    heal();
    await_drain(drained);
  }

  /// One whose move has got far enough may yet end on such nodes, so this waits for moves to end either way.
  std::set<const Stream*> streams_that_may_wait_for(const Nodes& away) {
    std::set<const Stream*> excused;
    cluster.await(kProgressLimit, "stuck moves to be undone", [&] {
      const Catalog catalog = cluster.status().catalog;
      excused.clear();
      return std::ranges::all_of(streams_in(Stage::kRunning, Stage::kRunning), [&](const Stream* stream) {
        const StreamRecord& record = catalog.streams.at(stream->checker.record().value().id);
        if (!has_majority(record.replicas, away)) excused.insert(stream);
        return excused.contains(stream) || record.moving_to.empty() || has_majority(record.moving_to, away);
      });
    });
    return excused;
  }

  /// As many as `status` says that streams survive. What else it promises for so many must hold too.
  void lose_racks() {
    const RacksToSpare spare = racks_to_spare(cluster.file, cluster.status());
    if (spare.streams == 0) return replace();
    std::set<std::string> racks;
    for (const NodeId id : shuffled(cluster.nodes())) {
      if (racks.size() < spare.streams) racks.insert(cluster.file.node(id).rack);
    }
    log_info("racks {} fail", racks);
    world_.count("racks lost");
    for (const Member& node : cluster.file.nodes) {
      if (racks.contains(node.rack)) cluster.server(node.id).lose_power();
    }
    if (racks.size() <= spare.voters) open_stream();
    await_progress("without the racks that `status` could spare");
    if (racks.size() <= std::min(spare.voters, spare.members))
      cluster.await(kJobLimit, "the other racks to finish the job", [this] { return job_.is_over(); });
  }

  /// No more return than docs/operations.md asks for.
  void lose_all_power_and_some_machines() {
    world_.run_for(3s);
    const Catalog catalog = cluster.status().catalog;
    const Cells cells(catalog, cluster.file.replicas);
    const std::vector<NodeId> voters = voters_of(cluster);
    Nodes away;
    const auto can_resume = [&](NodeId voter) {
      std::vector<NodeId> cell = cells.neighbours_of(voter);
      std::erase_if(cell, [&](NodeId id) { return id != voter && catalog.members.at(id).draining; });
      const size_t back = std::ranges::count_if(cell, [&](NodeId id) { return !away.contains(id); });
      return !away.contains(voter) && 2 * back >= cell.size();
    };
    const auto can_go_on = [&](const StreamRecord& stream) {
      return has_majority(stream.replicas, away) &&
             (stream.moving_to.empty() || has_majority(stream.moving_to, away));
    };
    for (const NodeId id : shuffled(cluster.nodes())) {
      away.insert(id);
      if (!has_majority(cluster.nodes(), away) || !roundlog::is_majority(voters, can_resume) ||
          !std::ranges::all_of(catalog.streams | std::views::values, can_go_on))
        away.erase(id);
    }
    log_info("nodes {} won't return; the voters are {}", away, voters);
    world_.count("power loss from which some don't return");
    for (const NodeId id : away) cluster.server(id).lose_power();
    lose_all_power();
    await_calm();
    open_stream();
    await_progress("from those that returned");
    cluster.await(kJobLimit, "those that returned to finish the job", [this] { return job_.is_over(); });
  }

  void heal() {
    await_calm();
    audit_catalogs(cluster, clients_);
    cluster.release_faults();
    for (const NodeId id : cluster.nodes()) cluster.server(id).start();
    await_progress("once all are back");
    settle();
    audit_disks(cluster, clients_);
    for (const auto& [id, node] : cluster.status().nodes)
      require(!node.reply || node.reply->report.given_up_streams.empty(), "node {} reports a loss", id);
  }

  Time calm_at_;
};

/// SEAMGRID_FIRST_SEED and SEAMGRID_SEEDS choose others. A single seed prints its story.
TEST(Operations, KeepEveryPromise) {
  constexpr uint64_t kQuickSeeds = 12;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", kQuickSeeds);
  Counters counters;
  for (uint64_t seed = first; seed < first + seeds; seed++) {
    if (seeds > kQuickSeeds) fmt::print(stderr, "seed {}\r", seed);
    const Verdict verdict = OperatorsStory(seed, seeds == 1).judge();
    if (!verdict.violation.empty()) ADD_FAILURE() << "seed " << seed << ", " << verdict.violation;
    for (const auto& [what, count] : verdict.counters) counters[what] += count;
  }
  for (const auto& [what, count] : counters) fmt::print("{:>10} {}\n", count, what);
  if (seeds >= 100) {
    EXPECT_GT(counters["move stuck"], 0);
  }
  if (seeds < kQuickSeeds) return;
  for (const char* usual :
       {"job counted", "machine drained", "machine replaced", "power loss on all", "unequal racks"})
    EXPECT_GT(counters[usual], 0) << usual;
}

/// Their new streams went to the machines that were off.
TEST(Operations, OpenAStreamOnThoseThatReturnFromAPowerLoss) {
  for (const uint64_t seed : {5, 41, 45}) EXPECT_EQ(OperatorsStory(seed).judge().violation, "") << seed;
}

TEST(Operations, KeepADrainedMachinesVoteUntilItsStreamsHaveMoved) {
  for (const uint64_t seed : {2369, 3619, 5719, 7188, 9759, 9879})
    EXPECT_EQ(OperatorsStory(seed).judge().violation, "") << seed;
}

TEST(Operations, KeepItThoughAnEarlierDrainHasJustBeenUndone) {
  EXPECT_EQ(OperatorsStory(7988).judge().violation, "");
}

TEST(Operations, TakeNoJournalForAMixtureOfTwo) {
  for (const uint64_t seed : {439, 1948, 4539, 4714})
    EXPECT_EQ(OperatorsStory(seed).judge().violation, "") << seed;
}

}  // namespace
}  // namespace seamgrid::simulator
