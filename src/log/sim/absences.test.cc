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

  /// The others go back unnoticed, and are read past the node's end. Some of them are down when it returns,
  /// or have been replaced. It may have been paused or cut off, and the stream may have left it.
  void lose_rounds_and_witnesses() {
    const bool is_replaced = world_.chance(0.5);
    const ClusterInfo of_five = cluster_.info;
    if (!is_replaced) move({0, 1, 2, 3, 4});
    for (NodeId id = 3; is_replaced && id < 5; ++id) remove_machine(id);  // So that they are strangers to it.
    write(1, 100);
    const std::vector<Platter> backup = back_up_all();
    write(1 + world_.below(3), 100);
    const bool is_cut_off = world_.chance(0.4);
    go_away(is_cut_off);
    put_back_others(backup);
    write(8, 50);
    confirm();
    restart_others();
    if (is_replaced) {
      cluster_.info = of_five;
      for (Node& node : nodes_) node.run([&] { node.read_catalog(); });
      const bool both = world_.chance(0.5);
      const bool is_left_out = world_.chance(0.3);
      std::vector<NodeId> to = both ? std::vector<NodeId>{0, 3, 4} : std::vector<NodeId>{0, 2, 3};
      if (is_left_out) to.erase(to.begin());
      move(to);
      remove_machine(1);
      if (both) remove_machine(2);
      world_.cuts.clear();
      nodes_[0].start();
      world_.count(is_left_out ? "left out" : both ? "both replaced" : "one replaced");
    } else {
      for (const NodeId id : {1, 2}) nodes_[id].crash();
      world_.cuts.clear();
      nodes_[0].start();
      world_.run_for(10s);
      require(world_.run_until(1s, [&] { return nodes_[0].is_whole(); }), "a majority doesn't serve");
      require(world_.counters["journal copied aside"] != 0, "the rounds weren't set aside at once");
      if (world_.chance(0.5)) nodes_[0].crash();
      for (const NodeId id : {0, 1}) nodes_[id].start();
      world_.count("two down");
    }
    world_.run_for(10s);
    require(world_.counters["journal copied aside"] != 0, "the rounds weren't set aside");
    require(!nodes_[0].service->status().given_up.listed.empty(), "nothing names the stream");
  }

  /// The same with whole disks.
  void lose_only_witnesses() {
    const bool is_replaced = world_.chance(0.5);
    if (!is_replaced) move({0, 1, 2, 3, 4});
    write(1 + world_.below(3), 100);
    go_away(world_.chance(0.4));
    for (const NodeId id : kOthers) nodes_[id].crash();
    for (const NodeId id : kOthers) nodes_[id].start();
    write(8, 50);
    confirm();
    const size_t missing = world_.below(is_replaced ? 2 : 3);
    if (is_replaced && world_.chance(0.5))
      move(missing == 0 ? std::vector<NodeId>{1, 2, 3} : std::vector<NodeId>{2, 3});
    if (is_replaced && missing != 0) {
      if (cluster_.catalog.at(stream_).has(1)) move({0, 2, 3});
      remove_machine(1);
    }
    for (NodeId id = 1; id <= missing; ++id) nodes_[id].crash();
    world_.cuts.clear();
    nodes_[0].start();
    world_.run_for(10s);
    require(world_.run_until(1s, [&] { return nodes_[0].is_whole(); }), "the node doesn't catch up");
    if (missing <= (is_replaced ? 0 : 1))
      require(world_.counters["journal copied aside"] == 0,
              "rounds are set aside that whole disks vouch for");
    for (const NodeId id : cluster_.info.members) nodes_[id].start();
    world_.run_for(5s);
    require(nodes_[0].service->status().given_up.listed.empty(), "a loss is reported that never was");
    require(replay_copy(world_, nodes_[0].platter).node.doubts.empty(), "a doubt stays");
  }

  /// The node keeps its vote while the others go back, so they catch up through it once it exposes them.
  void lose_rounds_while_paused() {
    write(1, 100);
    const std::vector<Platter> backup = back_up_all();
    for (size_t left = world_.below(3); left != 0; --left) back_up_all();  // Its count is then ahead.
    write(1 + world_.below(3), 100);
    go_away(/*is_cut_off=*/true);
    put_back_others(backup);
    write(8, 50);
    confirm();
    if (world_.chance(0.7)) restart_others({1});
    world_.cuts.clear();
    world_.run_for(10s);
    const bool is_in_doubt = std::ranges::any_of(
        nodes_, [](const Node& node) { return !node.service->status().streams_in_doubt.empty(); });
    if (is_in_doubt) {
      for (Node& node : nodes_) node.run([&] { node.service->accept_losses({}); });
      // An operator is told that all is well from then on.
      const auto serves = [](const Node& node) { return node.service->status().streams_catching_up == 0; };
      require(world_.run_until(10s, [&] { return std::ranges::all_of(nodes_, serves); }), "no recovery");
      world_.count("in doubt");
    } else {
      require(!nodes_[0].service->status().given_up.listed.empty(), "nothing names the stream");
      world_.count("given up");
    }
    require(world_.counters["journal copied aside"] != 0, "the rounds weren't set aside");
  }

  /// The node crashes before it has saved that its last rounds were acknowledged, and the others go back to
  /// just before them. Nothing is read.
  void lose_tail() {
    move({0, 1, 2, 3, 4});
    write(1, 100);
    const std::vector<Platter> backup = back_up_all();
    {
      Producer producer(cluster_, stream_);
      require(producer.reaches(Writer::State::kOpen, 20s), "the stream doesn't open");
      world_.run_for(1s);
      require(!producer.offer(7, 100) && producer.reaches(Writer::State::kOpen), "no acknowledgement");
      world_.run_for(20ms);
      nodes_[0].crash();
    }
    const Replica saved = replay_copy(world_, nodes_[0].platter).replicas.at(stream_);
    if (saved.commit() == saved.end()) return;
    const bool is_lost = world_.chance(0.7);
    if (!is_lost) {
      for (const NodeId id : kOthers) nodes_[id].crash();
      for (const NodeId id : kOthers) nodes_[id].start();
    } else {
      put_back_others(backup);
    }
    for (int writers = 0; writers < 2; ++writers) write(world_.below(2), 50);
    restart_others();
    const bool is_left_out = world_.chance(0.5);
    if (is_left_out) move({1, 2, 3, 4});
    nodes_[0].start();
    world_.run_for(10s);
    if (!nodes_[0].service->status().streams_in_doubt.empty()) {
      require(is_lost && is_left_out, "the stream is in doubt");
      for (Node& node : nodes_) node.run([&] { node.service->accept_losses({{stream_, {0}}}); });
      world_.run_for(5s);
      require(replay_copy(world_, nodes_[1].platter).replicas.at(stream_).holds(saved.mark_at(saved.end())),
              "the stream isn't completed");
      return world_.count("completed");
    }
    require(nodes_[0].service->status().given_up.listed.empty() != is_lost, "the report is wrong");
    require((world_.counters["journal copied aside"] != 0) == is_lost, "the wrong rounds are set aside");
    world_.count(!is_lost ? "kept" : is_left_out ? "left out" : "still a replica");
  }

  /// The node hears that rounds are released before it can tell that they aren't its own. If it discarded
  /// those, their segments could be freed before it set them aside.
  void lose_rounds_and_hear_of_a_cursor() {
    move({0, 1, 2, 3, 4});
    write(1, 100);
    const std::vector<Platter> backup = back_up_all();
    write(1 + world_.below(3), 100);
    go_away(world_.chance(0.6));
    put_back_others(backup);
    const Mark read = write(8, 50);
    restart_others();
    const bool hears_consumer = nodes_[0].is_up() && world_.chance(0.7);
    if (hears_consumer) world_.cuts.erase({kFirstClient, 0});
    confirm(read);
    if (world_.chance(0.3)) move({1, 2, 3});
    const Replica kept = replay_copy(world_, nodes_[0].platter).replicas.at(stream_);
    require(kept.first() == 0, "the node has discarded rounds that nobody read");
    // It hears one peer long before it can tell what happened.
    for (const NodeId id : {2, 3, 4}) nodes_[id].paused_until = world_.now() + 3s;
    world_.cuts.clear();
    nodes_[0].start();
    const auto is_set_aside = [&] {
      if (world_.counters["journal copied aside"] != 0) return true;
      const Replica now = replay_copy(world_, nodes_[0].platter).replicas.at(stream_);
      require(now.first() == 0, "the node discards its rounds before it sets them aside");
      return false;
    };
    require(world_.run_until(10s, is_set_aside), "the rounds weren't set aside");
    world_.count(hears_consumer ? "heard the consumer" : "heard a peer");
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

  /// The same after a power loss, so that only what they committed before it shows that nothing is lost.
  void lose_only_disks_and_power() {
    move({0, 1, 2, 3, 4});
    write(1 + world_.below(3), 100);
    const bool is_cut_off = world_.chance(0.3);
    go_away(is_cut_off);
    write(1, 100);
    for (const NodeId id : kOthers) nodes_[id].crash();
    for (const NodeId id : kOthers) nodes_[id].start();
    write(8, 50);
    confirm();
    for (const NodeId id : kOthers) {
      nodes_[id].crash();
      put_back(id, Platter());
      catch_up(id);
    }
    if (!is_cut_off && world_.chance(0.3)) move({1, 2, 3});
    come_back();
    require(world_.counters["journal copied aside"] == 0, "a loss is reported that never was");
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

  void put_back_others(const std::vector<Platter>& backup) {
    for (const NodeId id : kOthers) nodes_[id].crash();
    world_.run_for(100ms);
    cluster_.checkers[stream_] = {};
    for (const NodeId id : kOthers) put_back(id, backup[id]);
  }

  /// In turn. With five replicas, their votes then no longer rest on disks that will prove old.
  void restart_others(const std::vector<NodeId>& ids = {1, 2, 3, 4}) {
    for (const NodeId id : ids) {
      nodes_[id].crash();
      nodes_[id].start();
      world_.run_for(5s);
    }
  }

  void remove_machine(NodeId id) {
    nodes_[id].crash();
    std::erase(cluster_.info.members, id);
    std::erase(cluster_.info.machines, id);
    for (Node& node : nodes_) node.run([&] { node.read_catalog(); });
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

  void confirm(const Mark& read = {}) {
    Consumer consumer(cluster_, stream_);
    require(consumer.saves(10s), "the cursor doesn't open");
    consumer.cursor_writer.note_read(read);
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

TEST(Simulation, NamesTheRoundsOfAReplicaWhosePeersWentBackAndAreDownOrGone) {
  Counters counters = play(&Absence::lose_rounds_and_witnesses);
  for (const char* way : {"two down", "one replaced", "both replaced", "left out"})
    EXPECT_GT(counters[way], 0U) << way;
}

TEST(Simulation, NamesNoStreamWhoseReplicasAreOnlyDownOrGone) { play(&Absence::lose_only_witnesses); }

TEST(Simulation, NamesTheRoundsOfAReplicaThroughWhichItsPeersCaughtUp) {
  Counters counters = play(&Absence::lose_rounds_while_paused);
  for (const char* way : {"in doubt", "given up"}) EXPECT_GT(counters[way], 0U) << way;
}

TEST(Simulation, NamesAnAcknowledgedTailOnlyIfItsPeersWentBack) {
  Counters counters = play(&Absence::lose_tail);
  for (const char* way : {"kept", "completed", "left out", "still a replica"})
    EXPECT_GT(counters[way], 0U) << way;
}

TEST(Simulation, DiscardsNoRoundsForAnotherHistorysCursor) {
  Counters counters = play(&Absence::lose_rounds_and_hear_of_a_cursor);
  for (const char* way : {"heard the consumer", "heard a peer"}) EXPECT_GT(counters[way], 0U) << way;
}

TEST(Simulation, NamesNoStreamWhoseReplicasLostTheirDisksOneAtATime) { play(&Absence::lose_only_disks); }

TEST(Simulation, NamesNoStreamWhoseReplicasLostPowerAndThenTheirDisksOneAtATime) {
  play(&Absence::lose_only_disks_and_power);
}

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
