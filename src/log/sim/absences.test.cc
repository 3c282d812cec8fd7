// A node is away while the others go back and are recovered. Whatever they do before it returns, its
// acknowledged rounds are kept, or an operator is told of their stream. If nothing was lost, nobody is
// alarmed.

#include "base/setting.testing.h"
#include "log/sim/scenario.testing.h"
#include "log/storage/store.h"

namespace seamgrid::roundlog::sim {
namespace {

class Absence {
 public:
  explicit Absence(uint64_t seed) : cluster_(seed, {.nodes = 5}) {
    for (Node& node : nodes_) node.reads = false;
    world_.run_for(300ms);
    stream_ = cluster_.create_stream({0, 1, 2});
  }

  void lose_rounds() {
    write(world_.below(3), 100);
    const Placement backed_up = cluster_.catalog.at(stream_);
    std::vector<Platter> backup;
    for (Node& node : nodes_) node.crash();
    for (Node& node : nodes_) {
      backup.push_back(node.platter);
      node.start();
    }
    const NodeId away = world_.chance(0.5) ? 0 : 3;
    if (away == 3) move({1, 2, 3});
    const Mark acknowledged = write(1 + world_.below(3), 100);

    for (Node& node : nodes_) node.crash();
    world_.run_for(100ms);
    cluster_.checkers[stream_] = {};
    cluster_.catalog.at(stream_) = backed_up;
    for (NodeId id = 0; id < nodes_.size(); ++id) {
      if (id == away) continue;
      nodes_[id].platter = backup[id];
      nodes_[id].start();
    }
    const bool is_unnoticed = away == 0 && world_.chance(0.3);
    is_unnoticed ? world_.run_for(5s) : recover();
    move(!is_unnoticed && away == 0 && world_.chance(0.5) ? std::vector<NodeId>{0, 1, 2, 4}
                                                          : std::vector<NodeId>{1, 2, 4});
    for (const NodeId id : {1, 2}) {  // Their votes then no longer rest on disks that will prove old.
      if (world_.chance(0.2)) continue;
      nodes_[id].crash();
      nodes_[id].start();
      world_.run_for(5s);
    }
    write(world_.below(8), 50);
    const bool is_read = world_.chance(0.5);
    if (is_read) confirm();

    nodes_[away].start();
    world_.run_for(5s);
    const ServiceStatus status = nodes_[away].service->status();
    const bool is_named =
        !status.given_up.listed.empty() || std::ranges::any_of(nodes_, [](const Node& node) {
          return !node.service->status().streams_in_doubt.empty();
        });
    const Replica replica = replay_copy(world_, nodes_[1].platter).replicas.at(stream_);
    require(is_named || replica.holds(acknowledged),
            "acknowledged rounds are gone, and nothing names their stream");
    if (status.given_up.listed.empty()) return;
    require(world_.counters["journal copied aside"] != 0, "the rounds weren't set aside");
    world_.count(!contains(cluster_.catalog.at(stream_).replicas, away)
                     ? is_read ? "left out, and read" : "left out"
                     : "still a replica");
  }

  /// The node sees the recovery, or its rounds are still there to compare.
  void lose_nothing() {
    write(world_.below(3), 100);
    const bool misses_recovery = world_.chance(0.3);
    if (misses_recovery) nodes_[0].crash();
    recover();
    if (world_.chance(0.7)) nodes_[0].crash();
    write(world_.below(8), 50);
    if (world_.chance(0.7)) move({1, 2, 4});
    write(world_.below(8), 50);
    if (!misses_recovery) confirm();
    nodes_[0].start();
    world_.run_for(5s);
    require(world_.counters["journal copied aside"] == 0, "a loss is reported that never was");
    require(nodes_[0].service->view(stream_).has_value() == cluster_.catalog.at(stream_).has(0),
            "a copy stays");
  }

  /// The others go back with no recovery, and the stream is read past the node's end before it returns.
  void lose_rounds_unnoticed() {
    if (world_.chance(0.5)) move({0, 1, 2, 3, 4});
    write(1, 100);
    std::vector<Platter> backup;
    for (Node& node : nodes_) node.crash();
    for (Node& node : nodes_) {
      backup.push_back(node.platter);
      node.start();
    }
    write(1 + world_.below(3), 100);
    for (Node& node : nodes_) node.crash();
    world_.run_for(100ms);
    cluster_.checkers[stream_] = {};
    for (NodeId id = 1; id < nodes_.size(); ++id) {
      nodes_[id].platter = backup[id];
      nodes_[id].start();
    }
    write(8, 50);
    confirm();
    for (const NodeId id : {1, 2, 3, 4}) {
      nodes_[id].crash();
      nodes_[id].start();
      world_.run_for(5s);
    }
    nodes_[0].start();
    world_.run_for(5s);
    if (!nodes_[0].service->status().streams_in_doubt.empty()) {
      for (Node& node : nodes_) node.run([&] { node.service->accept_losses({}); });
      world_.count("in doubt");
      world_.run_for(5s);
    } else {
      require(!nodes_[0].service->status().given_up.listed.empty(), "nothing names the stream");
      world_.count("given up");
    }
    require(world_.counters["journal copied aside"] != 0, "the rounds weren't set aside");
  }

  /// The same, but some or all of the others are found old, and catch up, before it returns. It may only
  /// have been cut off, the stream may move away from it, and it may restart on its way back.
  void lose_rounds_and_come_late() {
    move({0, 1, 2, 3, 4});
    write(1, 100);
    const std::vector<Platter> backup = back_up_all();
    write(1 + world_.below(3), 100);
    const bool is_cut_off = world_.chance(0.3);
    go_away(is_cut_off);
    for (const NodeId id : kOthers) nodes_[id].crash();
    world_.run_for(100ms);
    cluster_.checkers[stream_] = {};
    for (const NodeId id : kOthers) put_back(id, backup[id]);
    write(8, 50);
    confirm();
    const bool is_left_out = !is_cut_off && world_.chance(0.3);
    if (is_left_out) move({1, 2, 3});
    const size_t found_old = 2 + world_.below(3);
    for (const bool exposes : {false, true}) {
      for (const NodeId id : kOthers) {
        nodes_[id].crash();
        if (exposes && id > found_old)
          nodes_[id].start();
        else
          put_back(id, exposes ? backup[id] : nodes_[id].platter);
        catch_up(id);
      }
    }
    require(world_.counters["journal copied aside"] == 0, "an old disk reports a loss");

    if (!is_cut_off && world_.chance(0.5)) {
      nodes_[0].start();
      world_.run_for(world_.between(0s, 500ms));
      nodes_[0].crash();
    }
    come_back();
    require(!nodes_[0].service->status().given_up.listed.empty(), "nothing names the stream");
    require(world_.counters["journal copied aside"] != 0, "the rounds weren't set aside");
    world_.count(is_cut_off ? "cut off" : is_left_out ? "left out" : "restarted");
  }

  /// All the others lose their disks, but one at a time.
  void lose_only_disks() {
    move({0, 1, 2, 3, 4});
    write(1, 100);
    const std::vector<Platter> backup = back_up_all();
    write(1 + world_.below(3), 100);
    const bool is_cut_off = world_.chance(0.3);
    go_away(is_cut_off);
    write(8, 50);
    confirm();
    for (const NodeId id : kOthers) {
      nodes_[id].crash();
      put_back(id, world_.chance(0.5) ? backup[id] : Platter());
      catch_up(id);
    }
    if (!is_cut_off && world_.chance(0.3)) move({1, 2, 3});
    come_back();
    require(world_.counters["journal copied aside"] == 0, "a loss is reported that never was");
    require(world_.run_until(1s, [&] { return nodes_[0].is_whole(); }), "the node doesn't catch up");
  }

  /// The same for a stream that an earlier release opened, so that no replica knows a resumption.
  void lose_only_disks_after_upgrade() {
    move({0, 1, 2, 3, 4});
    write(1, 100);
    for (Node& node : nodes_) {
      node.crash();
      node.hears_resumptions = false;
      save_without(&Votes::resumption, node.platter);
      node.start();
      world_.run_for(5s);
    }
    for (Node& node : nodes_) node.hears_resumptions = true;
    nodes_[0].crash();
    write(8, 50);
    confirm();
    for (const NodeId id : kOthers) {
      nodes_[id].crash();
      put_back(id, Platter());
      catch_up(id);
    }
    come_back();
    require(world_.counters["journal copied aside"] == 0, "a loss is reported that never was");
  }

  /// The node is upgraded, and the stream is read past its end meanwhile. Returns whether it reports that.
  bool reports_after_upgrade(bool misses_recovery) {
    write(1, 100);
    if (misses_recovery) nodes_[0].crash();
    recover();
    nodes_[0].crash();
    save_without(&Votes::checked_after, nodes_[0].platter);
    write(3, 50);
    confirm();
    nodes_[0].start();
    world_.run_for(5s);
    require(nodes_[0].service->view(stream_)->committed == nodes_[1].service->view(stream_)->committed,
            "the node doesn't catch up");
    return !nodes_[0].service->status().given_up.listed.empty();
  }

  const Counters& counters() const { return world_.counters; }

 private:
  static constexpr std::array<NodeId, 4> kOthers{1, 2, 3, 4};

  std::vector<Platter> back_up_all() {
    std::vector<Platter> backup;
    for (Node& node : nodes_) node.crash();
    for (Node& node : nodes_) {
      backup.push_back(node.platter);
      node.start();
    }
    world_.run_for(1s);
    return backup;
  }

  void put_back(NodeId id, Platter platter) {
    nodes_[id].platter = std::move(platter);
    nodes_[id].start();
  }

  void catch_up(NodeId id) {
    world_.run_for(2s);
    require(world_.run_until(10s, [&] { return nodes_[id].is_whole(); }), "node {} doesn't catch up", id);
    nodes_[id].service->forget_old_disk();
    world_.run_for(1s);
  }

  void go_away(bool is_cut_off) {
    if (!is_cut_off) return nodes_[0].crash();
    for (const NodeId id : kOthers) world_.cuts.insert({{0, id}, {id, 0}});
    write(world_.below(2), 100);
    world_.cuts.emplace(kFirstClient, 0);
  }

  void come_back() {
    // It may hear of one peer's log before it hears of the others' disks.
    for (const NodeId id : {3, 4}) nodes_[id].paused_until = world_.now() + world_.between(0s, 600ms);
    world_.cuts.clear();
    nodes_[0].start();
    world_.run_for(10s);
  }

  /// As an earlier release would.
  void save_without(std::optional<uint64_t> Votes::*field, Platter& platter) {
    SimulatedDisk disk(world_, platter, [](const auto& action) { action(); });
    Store store(cluster_.options.service, disk, {[] {}, [](const std::string& /*reason*/) {}});
    Replica& replica = *store.find(stream_);
    replica.votes.*field = {};
    store.save_state(replica);
    store.flush();
    world_.run_for(1s);
  }

  Mark write(size_t shots, size_t bytes) {
    Producer producer(cluster_, stream_);
    require(producer.reaches(Writer::State::kOpen, 20s), "the stream doesn't open");
    for (; shots != 0; --shots) require(!producer.offer(7, bytes), "a shot is refused");
    require(producer.reaches(Writer::State::kOpen, 10s), "no acknowledgement");
    world_.run_for(1s);
    return producer.writer.end().mark;
  }

  void confirm() {
    Consumer consumer(cluster_, stream_);
    require(consumer.saves(10s), "the cursor doesn't open");
    const Position end = nodes_[1].service->view(stream_)->committed;
    const SavedCursor& saved = consumer.cursor_writer.saved();
    consumer.cursor_writer.save(cluster_.checkers.at(stream_).make_cursor(saved, {end, end.round}),
                                world_.now());
    require(consumer.saves(10s), "the cursor isn't saved");
    world_.run_for(1s);
  }

  void move(std::vector<NodeId> to) {
    cluster_.move_stream(stream_, std::move(to));
    require(world_.run_until(30s, [&] { return cluster_.catalog.at(stream_).moving_to.empty(); }), "no move");
    world_.run_for(1s);
  }

  void recover() {
    cluster_.info.recovered_until = cluster_.revision = 1000;
    for (Node& node : nodes_) node.run([&] { node.read_catalog(); });
    world_.run_for(5s);
  }

  Cluster cluster_;
  World& world_ = cluster_.world;
  std::deque<Node>& nodes_ = cluster_.nodes;
  StreamId stream_ = 0;
};

Counters play(void (Absence::*story)()) {
  Counters counters;
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 80); ++seed) {
    Absence absence(seed);
    try {
      (absence.*story)();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
    for (const auto& [what, count] : absence.counters()) counters[what] += count;
  }
  return counters;
}

TEST(Simulation, KeepsOrNamesTheRoundsOfANodeThatMissedARecovery) {
  Counters counters = play(&Absence::lose_rounds);
  for (const char* rare : {"left out", "left out, and read", "still a replica"})
    EXPECT_GT(counters[rare], 0U) << rare;
}

TEST(Simulation, NamesNoStreamThatLostNothingInARecovery) { play(&Absence::lose_nothing); }

TEST(Simulation, NamesTheRoundsOfAReplicaWhosePeersWentBackUnnoticed) {
  Counters counters = play(&Absence::lose_rounds_unnoticed);
  for (const char* way : {"in doubt", "given up"}) EXPECT_GT(counters[way], 0U) << way;
}

TEST(Simulation, NamesTheRoundsOfAReplicaThatReturnsAfterItsPeersCaughtUp) {
  Counters counters = play(&Absence::lose_rounds_and_come_late);
  for (const char* way : {"cut off", "left out", "restarted"}) EXPECT_GT(counters[way], 0U) << way;
}

TEST(Simulation, NamesNoStreamWhoseReplicasLostTheirDisksOneAtATime) { play(&Absence::lose_only_disks); }

TEST(Simulation, NamesNoEarlierReleasesStreamWhoseReplicasLostTheirDisksOneAtATime) {
  play(&Absence::lose_only_disks_after_upgrade);
}

TEST(Simulation, DoubtsAnEarlierReleasesJournalOnlyIfItMissedARecovery) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    EXPECT_FALSE(Absence(seed).reports_after_upgrade(/*misses_recovery=*/false)) << seed;
    EXPECT_TRUE(Absence(seed).reports_after_upgrade(/*misses_recovery=*/true)) << seed;
  }
}

/// The parameter is whether the other history's stream is on the same node.
struct SameId : Scenario, testing::WithParamInterface<bool> {
  SameId() : Scenario(4) {}
};

TEST_P(SameId, TheDisplacedStreamIsReportedUntilAnOperatorIsTold) {
  ASSERT_TRUE(append(7));
  producer.reset();
  for (Node& node : nodes) node.reads = false;
  Placement& placement = cluster.catalog.at(stream);
  const Token displaced = placement.token++;
  placement.replicas = {GetParam() ? 0U : 3U, 1, 2};
  const auto reported = [&] {
    world.run_for(1s);
    restart(0);
    world.run_for(1s);
    return nodes[0].service->status().given_up.listed;
  };
  restart(0);
  const std::vector<GivenUp::Stream> listed = reported();
  ASSERT_EQ(listed.size(), 1U);
  EXPECT_EQ(listed[0].token, displaced);
  EXPECT_EQ(world.counters["journal copied aside"], 1U);
  nodes[0].service->forget_given_up({{stream, placement.token}});
  EXPECT_EQ(reported().size(), 1U);
  nodes[0].service->forget_given_up({{stream, displaced}});
  EXPECT_EQ(reported().size(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Placed, SameId, testing::Bool());

struct LoneNode : Scenario {
  LoneNode() : Scenario(1, {0}) { nodes[0].notes_stamp = true; }
};

TEST_F(LoneNode, WaitsForAnOperatorIfItsJournalAloneGoesBack) {
  ASSERT_TRUE(append(7));
  const std::vector<Platter> backup = back_up();
  ASSERT_EQ(reopen(), 7U);
  ASSERT_TRUE(append(7));
  world.run_for(1s);
  restart(0);
  ASSERT_EQ(reopen(), 14U);
  restore(backup);
  EXPECT_EQ(reopen(3s), std::nullopt);
  restart(0);
  EXPECT_EQ(reopen(3s), std::nullopt);
  EXPECT_EQ(nodes[0].service->status().streams_in_doubt, std::vector{stream});
  accept_losses();
  EXPECT_EQ(reopen(), 7U);
  restart(0);
  EXPECT_EQ(reopen(), 7U);
}

using OnlyCopy = Scenario;

TEST_F(OnlyCopy, IsRecoveredFromADiskThatWasFullAtTheStart) {
  ASSERT_TRUE(append(7));
  producer.reset();
  world.run_for(1s);
  nodes[0].crash();
  for (const NodeId node : {1, 2}) restart_with(node, {});
  world.run_for(2s);
  EXPECT_EQ(nodes[1].service->status().awaited, (std::map<NodeId, StreamId>{{0, stream}}));
  nodes[0].disk_is_full = true;
  nodes[0].start();
  EXPECT_EQ(reopen(5s), std::nullopt);
  accept_losses();
  ASSERT_EQ(reopen(), 7U);
  ASSERT_TRUE(append(7));
  nodes[0].disk_is_full = false;
  restart(0);
  EXPECT_TRUE(levels(10s));
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
