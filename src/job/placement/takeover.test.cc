#include "job/placement/takeover.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <ranges>

#include "base/setting.testing.h"
#include "job/placement/crews.testing.h"

namespace seamgrid::toy {
namespace {

struct FiveMachines : testing::Test, Crews {
  FiveMachines() : Crews(5, 100, setting("SEAMGRID_FIRST_SEED", 1)) {
    run_for(20s);
    EXPECT_TRUE(are_all_served());
    EXPECT_EQ(takeovers, streams.size());
    takeovers = hand_overs = 0;
  }

  /// Every replica keeps getting new rounds.
  void commit_for(Duration time) {
    for (Round committed = 1; committed <= Round(time / Policy::kClientsSpeakEvery); ++committed) {
      for (Machine& machine : machines) {
        for (const StreamRecord& stream : streams)
          machine.takeover->on_replica(stream.id, {committed}, loop.now());
      }
      run_for(Policy::kClientsSpeakEvery);
    }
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

TEST_F(FiveMachines, PassThemOnWhenAnHeirHasDied) {
  const std::map<uint32_t, Time> spared = machines[2].held;
  for (const auto& [stream, since] : machines[2].held)
    machines[2].untold.spare_batons[stream] = Blob(Bytes{1});
  run_for(2 * Policy::kBeat);
  kill(3);
  run_for(2 * Policy::kNameHeirsEvery);
  const size_t orphans =
      std::ranges::count_if(spared, [&](const auto& each) { return owners[each.first] == 2; });
  kill(2);
  run_for(30ms);
  EXPECT_EQ(spares_used, orphans);
}

TEST_F(FiveMachines, HaveThemTooWhenTheHeirDiesAtOnce) {
  const size_t orphans = streams_on(2);
  for (const auto& [stream, since] : machines[2].held)
    machines[2].untold.spare_batons[stream] = Blob(Bytes{1});
  run_for(2 * Policy::kBeat);
  kill(2);
  kill(3);
  run_for(30ms);
  EXPECT_EQ(spares_used, orphans);
}

TEST_F(FiveMachines, WaitLongerForOneThatHasLatelyStalled) {
  machines[2].stopped_in_100_ms = 60ms;
  run_for(300ms);
  machines[2].stopped_in_100_ms = 100ms;
  run_for(Policy::kSilence);
  machines[2].stopped_in_100_ms = {};
  run_for(Policy::kPatience);
  EXPECT_EQ(takeovers, 0);
}

TEST_F(FiveMachines, TakeNoSlowStreamFromOneWhoseOtherRoundsStillCome) {
  const StreamId fast = streams[machines[2].held.begin()->first].id;
  machines[2].stopped_in_100_ms = 100ms;
  for (Round committed = 1; committed <= 18; ++committed) {
    for (const NodeId id : {0, 1, 3, 4}) machines[id].takeover->on_replica(fast, {committed}, loop.now());
    run_for(10ms);
  }
  EXPECT_EQ(takeovers, 0);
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
  run_for(Policy::kSilence + Policy::kBeat + 3 * Policy::kTick);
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

TEST_F(FiveMachines, AreAllFitAfterEachHasStartedAgain) {
  for (NodeId id = 0; id < 5; ++id) {
    kill(id);
    start(id);
    run_for(2 * Policy::kProving);
    EXPECT_EQ(count(Health::kFit), 5);
  }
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
  for (const Machine& machine : machines) EXPECT_EQ(machine.takeover->is_slow(), machine.id < 2);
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

/// Four have room for the work of five, and three are strained by it.
struct BusyMachines : FiveMachines {
  /// Machine 1 is late for a moment every five seconds, if it has streams. Returns its least work.
  double least_work_with_hiccups(Duration time) {
    double least = HUGE_VAL;
    for (int step = 0; step < time / 100ms; ++step) {
      for (Machine& machine : machines) {
        if (machine.takeover) machine.takeover->on_node({.busy = 0.23 * work_on(machine.id)});
      }
      machines[1].delay = step % 50 >= 48 ? 45ms : 0ms;
      run_for(100ms);
      least = std::min(least, work_on(1));
    }
    return least;
  }
};

TEST_F(BusyMachines, GiveOneWithHiccupsASmallerShareOnceItIsMissed) {
  EXPECT_EQ(least_work_with_hiccups(90s), 0);
  ASSERT_EQ(streams_on(1), 0);
  kill(4);
  least_work_with_hiccups(5s);
  takeovers = hand_overs = 0;
  EXPECT_GT(least_work_with_hiccups(120s), 0.5);
  EXPECT_LT(work_on(1), 1);
  EXPECT_LE(takeovers + hand_overs, streams.size());
}

TEST_F(BusyMachines, ShunOneThatStuttersAllTheSame) {
  kill(4);
  least_work_with_hiccups(2s);
  machines[0].stopped_in_100_ms = 40ms;
  least_work_with_hiccups(2s);
  for (int look = 0; look < 10; ++look) {
    EXPECT_EQ(streams_on(0), 0);
    least_work_with_hiccups(5s);
  }
}

/// One is dead, and the others' units are a third busy.
struct FourFullMachines : FiveMachines {
  FourFullMachines() {
    kill(4);
    least_work_of(0, 10s);
  }

  double least_work_of(NodeId id, Duration time) {
    double least = HUGE_VAL;
    for (int step = 0; step < time / 100ms; ++step) {
      for (Machine& machine : machines) {
        if (machine.takeover) machine.takeover->on_node({.busy = 0.27 * work_on(machine.id)});
      }
      run_for(100ms);
      least = std::min(least, work_on(id));
    }
    return least;
  }
};

TEST_F(FourFullMachines, EmptyOneWhoseStreamsAreLateOnlyOnceASmallerShareHasFailed) {
  machines[0].delay = 26ms;
  EXPECT_GT(least_work_of(0, 3s), 0.75);
  EXPECT_EQ(least_work_of(0, 4s), 0);
}

TEST_F(FourFullMachines, EmptyOneThatIsHopelessAtOnce) {
  machines[0].delay = 60ms;
  EXPECT_EQ(least_work_of(0, 1500ms), 0);
}

TEST_F(FourFullMachines, GiveWorkToOneThatReturnsAsSoonAsItIsFit) {
  start(4);
  least_work_of(4, Policy::kProving + 2s);
  EXPECT_GT(work_on(4), 0.4);
}

TEST_F(FiveMachines, AreFilledOnlySoFarForTwoThatAreHopeless) {
  constexpr double kEven = 0.36;  // Three would be 60% busy.
  machines[0].delay = machines[1].delay = 60ms;
  for (int step = 0; step < 600; ++step) {
    for (Machine& machine : machines) machine.takeover->on_node({.busy = kEven * work_on(machine.id)});
    if (step == 200) takeovers = hand_overs = 0;
    run_for(100ms);
  }
  for (const NodeId id : {0, 1}) EXPECT_LT(work_on(id), 0.7);
  EXPECT_LE(kEven * (5 - work_on(0) - work_on(1)) / 3, Policy::kFull * (1 + Policy::kSlack));
  EXPECT_EQ(takeovers + hand_overs, 0);
}

TEST_F(FiveMachines, StillRelieveAHopelessOneAfterAnOverload) {
  machines[0].delay = 1h;
  run_for(2s);
  for (const NodeId id : {1, 2, 3, 4}) machines[id].delay = 200ms;
  run_for(3s);
  for (const NodeId id : {1, 2, 3, 4}) machines[id].delay = {};
  run_for(60s);
  EXPECT_LT(work_on(0), 0.6);
}

TEST_F(FiveMachines, MoveNothingForALatenessThatEndedBeforeTheyCouldHelp) {
  kill(4);
  machines[0].delay = 60ms;
  run_for(2s);
  machines[0].delay = {};
  run_for(2s);
  machines[1].delay = 22ms;
  run_for(1500ms);
  machines[1].delay = {};
  for (int step = 0; step < 100; ++step) {
    run_for(100ms);
    EXPECT_GT(work_on(1), 1);
  }
}

TEST_F(FiveMachines, GiveNothingToOneThatReturnsOnACrowdedHost) {
  kill(2);
  run_for(1s);
  start(2);
  machines[2].misses_ticks = true;
  run_for(30s);
  EXPECT_EQ(streams_on(2), 0);
  machines[2].misses_ticks = false;
  run_for(30s);
  EXPECT_GT(work_on(2), 0.75);
}

TEST_F(FiveMachines, ShunNoThirdThatOnlyStallsALittle) {
  machines[0].stopped_in_100_ms = machines[1].stopped_in_100_ms = 40ms;
  run_for(3s);
  machines[2].stopped_in_100_ms = 30ms;
  for (const NodeId id : {2, 3, 4}) machines[id].delay = id == 2 ? 26ms : 22500us;
  for (int turn = 0; turn < 20; ++turn) {
    for (const NodeId id : {3, 4}) machines[id].stopped_in_100_ms = turn % 4 == 0 ? 30ms : 0ms;
    run_for(400ms);
    EXPECT_EQ(count(Health::kShunned), 2);
  }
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

TEST_F(FiveMachines, LeaveNothingToOneThatStuttersWhenAnotherOfFourPauses) {
  kill(4);
  machines[0].stopped_in_100_ms = 40ms;
  run_for(5s);
  for (int pause = 0; pause < 3; ++pause) {
    for (const Duration stopped : {100ms, 0ms, 0ms, 0ms}) {
      machines[1].stopped_in_100_ms = stopped;
      run_for(500ms);
      EXPECT_EQ(streams_on(0), 0);
      EXPECT_EQ(machines[0].takeover->health(), Health::kShunned);
    }
  }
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
    fmt::print("{:.1f}% late; {} takeovers and {} hand-overs\n", 100 * late, takeovers, hand_overs);
    return late;
  }
};

TEST_F(ShortOfRoom, FewStreamsMoveWhenAllAreOverloaded) {
  EXPECT_LE(late_in(300s, 1.1), 0.25);
  EXPECT_LE(takeovers, 25);
  EXPECT_LE(hand_overs, 50);
}

TEST_F(ShortOfRoom, OrWhenTheWeakMachineIsJustNeeded) {
  EXPECT_LE(late_in(300s, 1.24), 0.25);
  EXPECT_LE(takeovers, 25);
  EXPECT_LE(hand_overs, 150);
}

TEST_F(ShortOfRoom, NothingIsLateIfTheNodesTellTheirSpeeds) {
  for (Machine& machine : machines)
    machine.takeover->on_node({.busy = 0.9, .speed = machine.id == 0 ? 0.5 : 1.24});
  late_in(60s, 1.24);
  takeovers = hand_overs = 0;
  EXPECT_EQ(late_in(240s, 1.24), 0);
  EXPECT_EQ(takeovers + hand_overs, 0);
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

TEST_F(FiveMachines, LeaveStreamsThatCommitThoughTheirGeneratorSaysThatTheyAreHeldUp) {
  deaf = {0};
  machines[0].delay = 1s;
  commit_for(3s);
  EXPECT_EQ(takeovers, 0);
}

TEST_F(FiveMachines, TakeThemIfItIsShunnedAndCannotHandThemOver) {
  loss = 1;
  machines[0].delay = 1h;
  commit_for(3s);
  EXPECT_EQ(streams_on(0), 0);
}

TEST_F(FiveMachines, TakeStreamsThatAreStuckOnOneThatSeemsFit) {
  const size_t stuck = streams_on(2);
  machines[2].stuck_since = loop.now();
  EXPECT_EQ(moves_in(Policy::kStuckAfter - 1s), 0);
  run_for(2s);
  EXPECT_EQ(takeovers, stuck);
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
}  // namespace seamgrid::toy
