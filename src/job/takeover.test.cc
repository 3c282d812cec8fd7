#include "job/takeover.h"

#include <gmock/gmock.h>

#include <deque>
#include <numeric>
#include <random>
#include <ranges>

#include "base/setting.testing.h"
#include "job/takeover_policy.h"
#include "runtime/simulated_loop.testing.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Policy = TakeoverPolicy;

constexpr RunTag kRun = 7;

/// Generators with the real rule, and a log in which the last bid of one that reaches a majority wins. The
/// cluster's simulator has the real log, and far fewer streams.
class Crews {
 public:
  struct Machine final : Share {
    Machine(Crews& crews, NodeId id) : crews(crews), id(id) {}

    void serve(NodeId, std::function<void()>) override {}
    void prepare(const StreamRecord& stream) override { untold.prepared.insert(stream.job_stream); }
    void bid(const StreamRecord& stream, std::optional<Time> last_progress) override {
      EXPECT_TRUE(held.emplace(stream.job_stream, crews.loop.now()).second);
      ++(last_progress ? crews.takeovers : crews.hand_overs);
      if (!last_progress) awaited.insert(stream.job_stream);
      if (crews.has_majority(id)) crews.owners[stream.job_stream] = id;
    }
    void pass(uint32_t stream, Blob baton) override {
      awaited.erase(stream);
      crews.spares_used += baton.size();
    }
    void release(uint32_t stream) override {
      if (held.erase(stream) != 0) untold.batons[stream];
    }
    Look look() override {
      const Time now = crews.loop.now();
      const bool has_majority = crews.has_majority(id);
      if (has_majority) {
        served_at = now;
        std::erase_if(held, [&](const auto& each) { return crews.owners[each.first] != id; });
      }
      Look look = std::exchange(untold, {});
      for (const auto& [stream, since] : held) {
        const Duration behind = std::min(delay + now - served_at, now - since);
        look.spells[stream] =
            awaited.contains(stream) ? Spell() : Spell{Spell::Stage::kFeeding, behind, behind};
      }
      return look;
    }
    void start(Time) override {}
    void let_go() override {}
    void on_progress(const JobProgress&) override {}
    bool lacks_counts(Time) const override { return false; }
    double least_age(uint32_t, Round) const override { return 0; }
    std::map<uint32_t, std::string> failures() const override { return {}; }
    uint32_t open_streams() const override { return 0; }

    Crews& crews;
    const NodeId id;
    std::optional<Takeover> takeover;  ///< Nothing while it is dead.
    std::map<uint32_t, Time> held;     ///< Each since then.
    std::set<uint32_t> awaited;
    Look untold;
    Time served_at;
    Duration delay{};  ///< Of its streams' commit points.
    bool is_loading = false;
    bool misses_ticks = false;
  };

  /// The streams' work differs a hundredfold.
  Crews(NodeId count, uint32_t stream_count, uint64_t seed = 1) : dice(seed), owners(stream_count, count) {
    for (uint32_t index = 0; index < stream_count; ++index) {
      StreamRecord& record =
          streams.emplace_back(StreamRecord{.id = 100 + index, .job_run = kRun, .job_stream = index});
      for (NodeId place = 0; place < count; ++place) record.replicas.push_back((index + place) % count);
      works.push_back(std::pow(100, std::uniform_real_distribution()(dice)));
      record.expected_microcores = uint32_t(1e6 * works.back());
    }
    for (NodeId id = 0; id < count; ++id) machines.emplace_back(*this, id);
    for (NodeId id = 0; id < count; ++id) start(id);
  }

  void start(NodeId id) {
    Machine& machine = machines[id];
    machine.takeover.emplace(id, std::bind_front(&Crews::send, this, id), nullptr, loop.now());
    follow(id);
    for (const StreamRecord& stream : streams)
      machine.takeover->on_replica(stream.id, {.unused = 1h}, loop.now());
  }
  void follow(NodeId id) {
    Machine& machine = machines[id];
    machine.takeover->follow(streams, {{kRun, {machine.is_loading ? nullptr : &machine, has_started}}},
                             loop.now());
  }
  void kill(NodeId id, bool closes_links = true) {
    machines[id].takeover.reset();
    machines[id].held.clear();
    machines[id].awaited.clear();
    for (Machine& other : machines) {
      if (closes_links && other.takeover) other.takeover->on_down(id, loop.now());
    }
  }
  void cut(NodeId id, const std::vector<NodeId>& others) {
    for (const NodeId other : others) cuts.insert(std::minmax(id, other));
  }
  bool reaches(NodeId from, NodeId to) const {
    return machines[from].takeover && machines[to].takeover && !cuts.contains(std::minmax(from, to));
  }
  bool has_majority(NodeId id) const {
    return 2 * std::ranges::count_if(machines, [&](const Machine& to) { return reaches(id, to.id); }) >
           std::ssize(machines);
  }

  void run_for(Duration time) {
    for (const Time end = loop.now() + time; loop.now() < end; loop.run_for(Policy::kTick)) {
      for (Machine& machine : machines) {
        if (machine.takeover && !(machine.misses_ticks && dice() % 10 == 0))
          machine.takeover->tick(loop.now());
      }
    }
  }
  /// Returns the number of moves meanwhile.
  size_t moves_in(Duration time) {
    const size_t before = takeovers + hand_overs;
    run_for(time);
    return takeovers + hand_overs - before;
  }

  /// Of the mean machine's.
  double work_on(NodeId id) const {
    double own = 0;
    for (size_t stream = 0; stream < owners.size(); ++stream) own += owners[stream] == id ? works[stream] : 0;
    return own / std::reduce(works.begin(), works.end()) * double(machines.size());
  }
  size_t streams_on(NodeId id) const { return std::ranges::count(owners, id); }
  bool are_all_served() const {
    return std::ranges::all_of(streams, [&](const StreamRecord& stream) {
      const NodeId id = owners[stream.job_stream];
      return id < machines.size() && has_majority(id) && machines[id].held.contains(stream.job_stream) &&
             !machines[id].awaited.contains(stream.job_stream);
    });
  }
  size_t count(Health health) const {
    return std::ranges::count_if(
        machines, [&](const Machine& each) { return each.takeover && each.takeover->health() == health; });
  }

  SimulatedLoop loop;
  std::mt19937_64 dice;
  std::vector<StreamRecord> streams;
  std::vector<double> works;
  std::vector<NodeId> owners;
  std::deque<Machine> machines;
  std::set<std::pair<NodeId, NodeId>> cuts;
  double loss = 0;  ///< Of the steps of hand-overs.
  bool has_started = true;
  size_t takeovers = 0;
  size_t hand_overs = 0;
  size_t spares_used = 0;
  size_t streams_named = 0;  ///< In beats.

 private:
  void send(NodeId from, NodeId to, const TakeoverMail& mail) {
    if (const Beat* const beat = std::get_if<Beat>(&mail))
      streams_named += (beat->claims ? beat->claims->size() : 0) + beat->hold_ups.size() + beat->votes.size();
    if (!std::holds_alternative<Beat>(mail) && std::bernoulli_distribution(loss)(dice)) return;
    loop.post_after(1ms, [this, from, to, mail] {
      if (reaches(from, to)) machines[to].takeover->on_mail(from, mail, loop.now());
    });
  }
};

struct FiveMachines : testing::Test, Crews {
  FiveMachines() : Crews(5, 100) {
    run_for(20s);
    EXPECT_TRUE(are_all_served());
    EXPECT_EQ(takeovers, streams.size());
    takeovers = hand_overs = 0;
  }
};

TEST_F(FiveMachines, EvenOutTheirWorkAndThenRest) {
  for (NodeId id = 0; id < 5; ++id) EXPECT_NEAR(work_on(id), 1, Policy::kSlack);
  EXPECT_EQ(moves_in(30s), 0);
}

TEST_F(FiveMachines, SpreadAKilledOnesStreamsAtOnceWithOneBidForEach) {
  const size_t orphans = streams_on(2);
  kill(2);
  run_for(30ms);
  EXPECT_TRUE(are_all_served());
  EXPECT_EQ(takeovers, orphans);
  for (const NodeId id : {0, 1, 3, 4}) EXPECT_NEAR(work_on(id), 1.25, 0.25);
}

TEST_F(FiveMachines, GoOnFromTheSpareBatonsOfOneThatIsKilled) {
  const size_t orphans = streams_on(2);
  for (const auto& [stream, since] : machines[2].held)
    machines[2].untold.spare_batons[stream] = Blob(Bytes{1});
  run_for(2 * Policy::kBeat);
  kill(2);
  run_for(30ms);
  EXPECT_EQ(spares_used, orphans);
}

TEST_F(FiveMachines, ShunNoneOfThreeSurvivors) {
  kill(3);
  kill(4);
  run_for(20s);
  machines[2].delay = 40ms;
  EXPECT_EQ(moves_in(10s), 0);
}

TEST_F(FiveMachines, TakeTheStreamsOfTwoThatFallSilentWithOneBidForEach) {
  const size_t orphans = streams_on(2) + streams_on(3);
  kill(2, /*closes_links=*/false);
  kill(3, /*closes_links=*/false);
  run_for(Policy::kPatience + Policy::kBeat + 3 * Policy::kTick);
  EXPECT_TRUE(are_all_served());
  EXPECT_EQ(takeovers, orphans);
}

TEST_F(FiveMachines, MoveNothingForACutLink) {
  cut(0, {1});
  cut(2, {3, 4});
  EXPECT_EQ(moves_in(10s), 0);
}

TEST_F(FiveMachines, TakeTheStreamsOfOneThatOnlyAMinorityHears) {
  kill(4);
  run_for(1s);
  cut(0, {2, 3});
  run_for(600ms);
  EXPECT_TRUE(are_all_served());
  run_for(10s);
  EXPECT_EQ(streams_on(0), 0);
}

TEST_F(FiveMachines, LoseNoStreamToOneThatWasCutOff) {
  cut(0, {1, 2, 3, 4});
  run_for(5s);
  cuts.clear();
  takeovers = 0;
  run_for(30s);
  EXPECT_EQ(takeovers, 0);
  EXPECT_GT(work_on(0), 1 - Policy::kSlack);
}

TEST_F(FiveMachines, MoveNothingAfterAllHaveBeenStopped) {
  loop.run_for(3s);
  EXPECT_EQ(moves_in(20s), 0);
}

TEST_F(FiveMachines, GiveOneThatReturnsItsShareOnlyOnceItIsProvenAndAFewAtATime) {
  kill(2);
  run_for(5s);
  start(2);
  takeovers = 0;
  EXPECT_EQ(moves_in(Policy::kProbation.first), 0);
  for (int half_second = 0; half_second < 20; ++half_second) EXPECT_LE(moves_in(500ms), 6);
  EXPECT_GT(work_on(2), 1 - Policy::kSlack);
  EXPECT_EQ(takeovers, 0);
  EXPECT_EQ(moves_in(30s), 0);
}

TEST_F(FiveMachines, GiveItNothingUntilItsNodeIsWarm) {
  kill(2);
  run_for(1s);
  start(2);
  for (const bool is_cold : {true, false}) {
    for (const StreamRecord& stream : streams | std::views::take(10))
      machines[2].takeover->on_replica(stream.id, {.is_cold = is_cold}, loop.now());
    run_for(10s);
    EXPECT_EQ(streams_on(2) == 0, is_cold);
  }
}

TEST_F(FiveMachines, GiveHalfTheWorkToThoseThatAreHalfAsFast) {
  for (Machine& machine : machines)
    machine.takeover->on_node({.speed = (machine.id < 2 ? 5e6 : 1e7) * (1 + 0.03 * machine.id)});
  run_for(40s);
  for (NodeId id = 0; id < 5; ++id) EXPECT_NEAR(work_on(id) / (id < 2 ? 0.625 : 1.25), 1, 0.25);
  EXPECT_EQ(moves_in(60s), 0);
}

TEST_F(FiveMachines, KeepLargeWindowsOffThoseThatAreUnsteadyButNotLate) {
  for (StreamRecord& stream : streams) stream.reserved_bytes = stream.job_stream % 7 == 0 ? 1000 : 100;
  for (NodeId id = 0; id < 5; ++id) follow(id);
  const auto large_on_unsteady = [&] {
    return std::ranges::count_if(streams, [&](const StreamRecord& stream) {
      return stream.reserved_bytes == 1000 && machines[owners[stream.job_stream]].misses_ticks;
    });
  };
  machines[1].misses_ticks = machines[2].misses_ticks = true;
  ASSERT_GT(large_on_unsteady(), 0);
  run_for(15s);
  EXPECT_EQ(large_on_unsteady(), 0);
  for (NodeId id = 0; id < 5; ++id) EXPECT_NEAR(work_on(id), 1, 0.2);
  EXPECT_EQ(moves_in(30s), 0);
  kill(0);
  run_for(100ms);
  EXPECT_EQ(large_on_unsteady(), 0);
}

TEST_F(FiveMachines, NameNoStreamInTheirBeatsWhileAllIsWell) {
  streams_named = 0;
  run_for(5s);
  EXPECT_EQ(streams_named, 0);
}

TEST_F(FiveMachines, GiveOneThatKeepsDyingEverFewerChances) {
  size_t chances = 0;
  for (int death = 0; death < 10; ++death) {
    kill(2);
    start(2);
    run_for(3 * Policy::kProbation.first);
    chances += streams_on(2) != 0 ? 1 : 0;
  }
  EXPECT_EQ(chances, 2);
}

TEST_F(FiveMachines, ShunOneThatIsLateAndTryItEverMoreSeldom) {
  machines[2].delay = 40ms;  // It seems well while it has no streams.
  run_for(1s);
  EXPECT_EQ(streams_on(2), 0);
  for (const NodeId id : {0, 1, 3, 4}) EXPECT_NEAR(work_on(id), 1.25, 0.25);
  run_for(120s);
  EXPECT_LE(moves_in(120s), 12);
  EXPECT_EQ(takeovers, 0);
}

TEST_F(FiveMachines, TryItNoMoreWhileItsWakeUpsAreDelayed) {
  machines[2].delay = 40ms;
  machines[2].misses_ticks = true;
  run_for(20s);
  EXPECT_EQ(moves_in(120s), 0);
  for (const NodeId id : {0, 1, 3, 4}) machines[id].delay = 22ms;
  EXPECT_EQ(moves_in(10s), 0) << "the others are only a little late";
  for (const NodeId id : {0, 1, 3, 4}) machines[id].delay = {};
  machines[2].delay = {};
  machines[2].misses_ticks = false;
  run_for(40s);
  EXPECT_GT(work_on(2), 0.75);
}

TEST_F(FiveMachines, ShunBothOfTwoThatAreLate) {
  machines[1].delay = machines[2].delay = 40ms;
  run_for(1s);
  EXPECT_EQ(count(Health::kShunned), 2);
  EXPECT_EQ(streams_on(1) + streams_on(2), 0);
  for (const NodeId id : {0, 3, 4}) EXPECT_NEAR(work_on(id), 1.67, 0.25);
}

TEST_F(FiveMachines, GiveThePlaceOfOneThatIsALittleLateToOneThatIsFarWorse) {
  machines[0].delay = 22ms;
  machines[1].delay = 25ms;
  run_for(2s);
  ASSERT_EQ(streams_on(0) + streams_on(1), 0);
  machines[4].delay = 60ms;
  run_for(1s);
  EXPECT_EQ(streams_on(4), 0);
  EXPECT_LE(count(Health::kShunned), 2);
}

TEST_F(FiveMachines, LetAShunnedOneInheritWhenItIsOneOfThreeSurvivors) {
  kill(4);
  machines[0].delay = 40ms;
  run_for(2s);
  ASSERT_EQ(streams_on(0), 0);
  machines[0].delay = {};
  kill(3);
  run_for(100ms);
  for (const NodeId id : {1, 2}) EXPECT_LT(work_on(id), 2.1) << "half of all is 2.5";
  EXPECT_EQ(count(Health::kShunned), 0);
}

/// One machine has room for half of an equal share, and each other for `room` of one. Streams fall behind by
/// what their machine lacks.
struct ShortOfRoom : FiveMachines {
  /// Returns the mean share of the work that was over 50 ms late.
  double late_in(Duration time, double room) {
    double late = 0;
    for (int step = 0; step < time / 100ms; ++step) {
      for (Machine& machine : machines) {
        const double lack = work_on(machine.id) / (machine.id == 0 ? 0.5 : room) - 1;
        machine.delay = std::clamp<Duration>(machine.delay + from_seconds(0.1 * lack), 0s, 2s);
        late += machine.delay > 50ms ? work_on(machine.id) / 5 / double(time / 100ms) : 0;
      }
      run_for(100ms);
    }
    return late;
  }
};

TEST_F(ShortOfRoom, FewStreamsMoveWhenAllAreOverloaded) {
  EXPECT_LE(late_in(300s, 1.1), 0.75);
  EXPECT_LE(takeovers, 100);
  EXPECT_LE(hand_overs, 250);
}

TEST_F(ShortOfRoom, OrWhenTheWeakMachineIsJustNeeded) {
  EXPECT_LE(late_in(300s, 1.24), 0.65);
  EXPECT_LE(takeovers, 140);
  EXPECT_LE(hand_overs, 600);
}

TEST_F(ShortOfRoom, NothingIsLateIfItIsNot) {
  EXPECT_LE(late_in(300s, 1.4), 0.01);
  EXPECT_LE(takeovers, 25);
}

TEST_F(FiveMachines, TakeWhatFallsFarBehindOnASecondOneToo) {
  machines[1].delay = machines[2].delay = 1h;
  run_for(1s);
  EXPECT_EQ(streams_on(1) + streams_on(2), 0);
  EXPECT_TRUE(are_all_served());
}

TEST_F(FiveMachines, MoveNothingWhenAllAreLate) {
  for (const Duration delay : {30ms, 300ms, 30'000ms, 0ms}) {
    for (Machine& machine : machines) machine.delay = delay + delay * machine.id / 8;
    EXPECT_EQ(moves_in(20s), 0) << delay / 1ms << " ms";
  }
}

TEST_F(FiveMachines, HerdNothingWhenEachIsLateInTurn) {
  for (int turn = 0; turn < 40; ++turn) {
    machines[turn % 5].delay = 40ms;
    run_for(2s);
    machines[turn % 5].delay = {};
    for (NodeId id = 0; id < 5; ++id) EXPECT_LT(work_on(id), 1.8) << "turn " << turn;
  }
}

TEST_F(FiveMachines, LeaveAStreamToAClientThatClaimsNothing) {
  kill(2);
  machines[2].held.clear();
  run_for(1s);
  const StreamRecord& added = streams.emplace_back(
      StreamRecord{.id = 1, .replicas = {2, 0, 1, 3, 4}, .job_run = kRun, .job_stream = 100});
  works.push_back(0);
  owners.push_back(2);
  for (const NodeId id : {0, 1, 3, 4}) follow(id);
  for (int report = 0; report < 50; ++report) {
    for (const NodeId id : {0, 1, 3, 4}) machines[id].takeover->on_replica(added.id, {}, loop.now());
    run_for(Policy::kClientsSpeakEvery);
  }
  EXPECT_EQ(owners.back(), 2);
  run_for(2s);
  EXPECT_TRUE(are_all_served());
}

TEST_F(FiveMachines, LeaveAStreamThatIsDone) {
  const NodeId owner = owners[0];
  for (Machine& machine : machines)
    machine.takeover->on_replica(streams[0].id, {.is_done = true}, loop.now());
  machines[owner].held.erase(0);
  run_for(5s);
  EXPECT_EQ(takeovers, 0);
}

TEST_F(FiveMachines, FinishAStreamAgainWhoseLastCursorIsLost) {
  const NodeId owner = owners[0];
  machines[owner].takeover->on_replica(streams[0].id, {.is_done = true}, loop.now());
  machines[owner].held.erase(0);
  kill(owner);
  run_for(1s);
  EXPECT_TRUE(are_all_served());
}

TEST_F(FiveMachines, WaitForNoneThatIsStillLoading) {
  machines[1].is_loading = true;
  follow(1);
  run_for(2 * Policy::kBeat);
  const size_t orphans = streams_on(2);
  takeovers = 0;
  kill(2);
  run_for(30ms);
  EXPECT_GE(takeovers, orphans);
  EXPECT_EQ(streams_on(2), 0);
}

TEST_F(FiveMachines, LeaveStreamsThatAreCatchingUpWhereTheyAre) {
  for (Machine& machine : machines) machine.delay = 10s;
  run_for(10s);
  for (Machine& machine : machines) {  // Some catch up later than others.
    machine.delay = {};
    EXPECT_EQ(moves_in(400ms), 0);
  }
  EXPECT_EQ(moves_in(20s), 0);
}

TEST(Takeover, BeforeTheStartWaitsForAFirstReplicaThatIsLoading) {
  Crews crews(3, 3);
  crews.has_started = false;
  crews.machines[1].is_loading = true;
  for (NodeId id = 0; id < 3; ++id) crews.follow(id);
  crews.run_for(Policy::kTurnOfALoader);
  EXPECT_THAT(crews.owners, testing::ElementsAre(0, 3, 2));
  crews.run_for(1s);
  EXPECT_TRUE(crews.are_all_served());
}

TEST(Takeover, BeforeTheStartTakesNothingFromOneThatStalls) {
  Crews crews(3, 3);
  crews.has_started = false;
  for (NodeId id = 0; id < 3; ++id) crews.follow(id);
  crews.run_for(1s);
  crews.cut(0, {1, 2});
  EXPECT_EQ(crews.moves_in(Policy::kWhileOpening / 2), 0);
  EXPECT_EQ(crews.moves_in(2 * Policy::kWhileOpening), 1);
}

TEST(Takeover, EveryStreamIsServedAndAllComeToRestWhateverHappened) {
  for (uint64_t seed = 0; seed < setting("SEAMGRID_SEEDS", 10); ++seed) {
    const NodeId count = 3 + seed % 7;
    Crews crews(count, 4 * count, seed);
    crews.loss = 0.1;
    for (int fault = 0; fault < 20; ++fault) {
      const NodeId id = crews.dice() % count;
      const uint64_t kind = crews.dice() % 6;
      if (kind < 2) crews.machines[id].takeover ? crews.kill(id, kind == 0) : crews.start(id);
      if (kind == 2) crews.cut(id, {NodeId((id + 1 + crews.dice() % (count - 1)) % count)});
      if (kind == 3) crews.cuts.clear();
      if (kind > 3) crews.machines[id].delay = kind == 4 ? 1ms * int(crews.dice() % 1000) : 0ms;
      crews.run_for(10ms * int(crews.dice() % 150));
    }
    crews.cuts.clear();
    crews.loss = 0;
    for (NodeId id = 0; id < count; ++id) {
      crews.machines[id].delay = {};
      if (!crews.machines[id].takeover) crews.start(id);
    }
    crews.run_for(Policy::kPatience);
    for (int ticks = 0; ticks < 200 && !crews.are_all_served(); ++ticks) crews.run_for(Policy::kTick);
    EXPECT_TRUE(crews.are_all_served()) << "seed " << seed;
    crews.run_for(80s);
    EXPECT_EQ(crews.count(Health::kFit), count) << "seed " << seed;
    EXPECT_EQ(crews.moves_in(10s), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace seamgrid
