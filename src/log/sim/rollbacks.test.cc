// Beyond the promises: most disks go back, or all do, unnoticed or not. Rounds may be lost, but the replicas
// must come to agree, and from then on the promises hold again, even against disks of the history given up.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/pack.h"
#include "base/setting.testing.h"
#include "log/sim/clients.testing.h"
#include "log/sim/simulation.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

struct Variant {
  bool uneven =
      false;  ///< Batches differ in length, and cursors lie anywhere and say whose rounds they follow.
  bool full = false;  ///< One node lags with a full disk when the others go back.
};

class Rollbacks {
 public:
  Rollbacks(uint64_t seed, bool trace, Variant variant)
      : cluster_(seed, {.nodes = seed % 3 == 0 ? 5U : 3U}),
        copies_(nodes_.size()),
        trace_(trace),
        uneven_(variant.uneven),
        full_(variant.full) {
    if (trace) spdlog::set_level(spdlog::level::info);
    for (Node& node : nodes_) node.reads = false;
    world_.run_for(300ms);
    stream_ = cluster_.create_stream(cluster_.info.members);
  }

  void play() {
    for (int episode = 0; episode < 2; ++episode) {
      work();
      lose_majority();
      forget_history();
      work();
      lose_minority();
    }
  }

  const Counters& counters() const { return world_.counters; }

 private:
  /// What the replicas must agree on.
  using Contents = std::tuple<Mark, Position, Progress>;

  void tell(std::string_view step) {
    if (!trace_) return;
    fmt::print("{:.2f} s: {}\n", to_seconds(world_.now().time_since_epoch()), step);
    print_disks(cluster_);
  }

  /// The checker knows of one history only. At all other times it holds the stream to every acknowledgement.
  void forget_history() { cluster_.checkers[stream_] = {}; }

  std::optional<Refused> offer(Producer& producer, uint32_t rounds) {
    const Mark before = producer.writer.end().mark;
    std::optional<Refused> refused = producer.offer(rounds, uneven_ ? 1 + world_.below(200) : 100);
    if (!refused) parents_[producer.writer.end().mark.hash] = before.hash;
    return refused;
  }

  /// A log that has skipped to its cursor may follow anything.
  bool may_follow(uint64_t end, uint64_t read) const {
    while (end != read && parents_.contains(end)) end = parents_.at(end);
    return end == read || end != 0;
  }

  /// Appends, and may move the cursor to the end. False if the stream doesn't serve within `limit`.
  bool use(Duration limit) {
    Producer producer(cluster_, stream_);
    if (!producer.reaches(Writer::State::kOpen, limit)) return false;
    const uint32_t rounds = uneven_ && world_.chance(0.3) ? 70 : 7;
    std::vector<Checkpoint> ends{producer.writer.end()};
    for (size_t left = world_.below(uneven_ && rounds == 7 ? 8 : 4); left != 0; --left) {
      std::ignore = offer(producer, rounds);
      ends.push_back(producer.writer.end());
    }
    if (!producer.reaches(Writer::State::kOpen, limit)) return false;
    if (world_.chance(0.5)) return true;
    std::optional<CursorWriter> consumer;
    const Endpoint client = cluster_.add_client(
        [&](NodeId from, const Reply& reply) { consumer->receive(from, reply, world_.now()); });
    consumer.emplace(cluster_.proposer_options(client, stream_), world_.now());
    const auto saves = [&] {
      return world_.run_until(limit, [&] { return consumer->tick(world_.now()), consumer->all_saved(); });
    };
    const Checkpoint read = uneven_ ? ends[world_.below(ends.size())] : Checkpoint{};
    const Position end = uneven_ ? read.position() : producer.writer.acknowledged();
    if (saves() && consumer->saved().progress.position < end) {
      consumer->note_read(read.mark);
      consumer->save({{end, end.round}, uneven_ ? Blob(pack(read.mark.hash)) : Blob()}, world_.now());
    }
    const bool saved = saves();
    cluster_.clients.erase(client);
    return saved;
  }

  void work() {
    for (size_t left = 1 + world_.below(4); left != 0; --left) {
      for (NodeId id = 0; id < nodes_.size(); ++id) {
        if (copies_[id].empty() || world_.chance(0.5)) copies_[id].push_back(nodes_[id].platter);
      }
      Node& away = nodes_[world_.below(nodes_.size())];
      if (world_.chance(0.3)) away.crash();
      require(use(10s), "a whole majority doesn't serve");
      away.start();
      if (world_.chance(0.5)) world_.run_for(world_.between(0s, world_.chance(0.5) ? 10ms : 1500ms));
    }
    require(world_.run_until(10s, [&] { return is_whole(); }), "a node doesn't catch up");
  }

  std::vector<NodeId> shuffled() {
    std::vector<NodeId> ids = cluster_.info.members;
    for (size_t i = 1; i < ids.size(); ++i) std::swap(ids[i], ids[world_.below(i + 1)]);
    return ids;
  }

  void harm(size_t count) {
    for (const NodeId id : shuffled()) {
      if (count != 0 || world_.chance(0.7)) nodes_[id].crash();
      if (count == 0) continue;
      count--;
      nodes_[id].platter = world_.chance(0.15) ? Platter() : copies_[id][world_.below(copies_[id].size())];
    }
  }

  void come_back(bool with_clients) {
    tell("disks harmed");
    for (const NodeId id : shuffled()) {
      if (trace_ && !nodes_[id].is_up()) fmt::print("node {} starts\n", id);
      nodes_[id].start();
      world_.run_for(world_.between(0s, 1500ms));
      if (!with_clients || !world_.chance(0.7)) continue;
      forget_history();
      use(2s);
    }
    world_.run_for(2s);
    tell("all back");
  }

  void fill_a_disk() {
    const NodeId id = world_.below(nodes_.size());
    nodes_[id].disk_room = 0;
    world_.cuts.emplace(kFirstClient, id);
    for (size_t left = 1 + world_.below(3); left != 0; --left)
      require(use(10s), "a majority with room doesn't serve");
    world_.run_for(world_.between(0s, 3s));
  }

  void lose_majority() {
    if (full_) fill_a_disk();
    Producer steady(cluster_, stream_);
    require(steady.reaches(Writer::State::kOpen, 10s), "a whole cluster doesn't serve");
    const bool is_alone = world_.chance(0.3);
    steady.paused_until = is_alone ? Time() : Time::max();
    for (int i = 0; is_alone && i < 3; ++i)
      require(!offer(steady, 7) && steady.reaches(Writer::State::kOpen), "no ack");
    harm(nodes_.size() - world_.below((nodes_.size() + 1) / 2));
    world_.cuts.clear();
    for (Node& node : nodes_) node.disk_room = UINT64_MAX;
    come_back(!is_alone);
    for (int orders = 0; !is_whole(); ++orders) {
      require(orders < 10, "the replicas never agree");
      world_.count("losses accepted");
      for (Node& node : nodes_) node.run([&] { node.service->accept_losses(); });
      world_.run_for(500ms);
    }
    if (!is_alone) return;
    tell("whole again");
    if (steady.writer.state() == Writer::State::kOpen) std::ignore = offer(steady, 7);
    require(
        world_.run_until(10s, [&] { return steady.writer.all_acknowledged() || steady.writer.superseded(); }),
        "a producer waits for ever");
    if (steady.writer.found_loss()) world_.count("producer told of a loss");
  }

  void lose_minority() {
    const Contents before = agreed();
    harm(1 + world_.below(nodes_.size() / 2));
    come_back(false);
    require(world_.run_until(10s, [&] { return is_whole(); }), "a minority's old disks need an operator");
    require(agreed() == before, "a minority's old disks changed the stream");
  }

  bool is_whole() const { return std::ranges::all_of(nodes_, &Node::is_whole); }

  Contents agreed() {
    world_.run_for(uneven_ ? 4s : 2s);  // A cursor is passed on once its consumer has been silent for 2 s.
    tell("at rest");
    std::set<std::tuple<uint64_t, Position, Progress>> found;
    Contents contents;
    for (const Node& node : nodes_) {
      const Replayed disk = replay_copy(world_, node.platter);
      const Replica& replica = disk.replicas.at(stream_);
      const Checkpoint end = replica.checkpoint_at(replica.end());
      const Progress& cursor = replica.votes.cursor.cursor.progress;
      require(cursor.position <= end.position(), "the cursor is past the end");
      require(cursor.first_needed >= replica.start().position().round, "the cursor's rounds are discarded");
      const Blob& state = replica.votes.cursor.cursor.state;
      require(state.size() == 0 || may_follow(end.mark.hash, unpack<uint64_t>(state.view())),
              "the cursor is another history's");
      found.emplace(end.mark.hash, end.position(), cursor);
      contents = {end.mark, end.position(), cursor};
    }
    require(found.size() == 1, "the replicas differ at rest");
    return contents;
  }

  Cluster cluster_;
  World& world_ = cluster_.world;
  std::deque<Node>& nodes_ = cluster_.nodes;
  std::vector<std::vector<Platter>> copies_;
  const bool trace_;
  const bool uneven_;
  const bool full_;
  std::map<uint64_t, uint64_t> parents_;  ///< Of each mark's hash.
  StreamId stream_ = 0;
};

void play_seeds(Variant variant) {
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", 600);
  Counters counters;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    Rollbacks story(seed, seeds == 1, variant);
    try {
      story.play();
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.what();
    }
    for (const auto& [what, count] : story.counters()) counters[what] += count;
  }
  if (seeds == 1) return;
  for (const char* rare : {"losses accepted", "producer told of a loss"})
    EXPECT_GT(counters[rare], 0U) << rare;
}

TEST(Simulation, AgreesAgainAfterMostDisksGoBack) { play_seeds({}); }
TEST(Simulation, AgreesAgainAfterMostDisksGoBackWithUnevenBatches) { play_seeds({.uneven = true}); }
TEST(Simulation, AgreesAgainAfterMostDisksGoBackBesideAFullOne) {
  play_seeds({.uneven = true, .full = true});
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
