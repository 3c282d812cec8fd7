#include "job/placement/shedding.h"

#include <fmt/format.h>

#include "base/setting.testing.h"
#include "job/placement/crews.testing.h"

namespace seamgrid::toy {
namespace {

/// 25 machines in five racks. 17 streams have a fifth of the work, and the others' differ a thousandfold.
struct FiveCells : testing::Test, Crews {
  static constexpr NodeId kMachines = 25;

  FiveCells() : Crews(kMachines, 0, setting("SEAMGRID_FIRST_SEED", 0)) {
    std::map<NodeId, Member> members;
    for (NodeId id = 0; id < kMachines; ++id) {
      members[id] = {.id = id, .host = std::to_string(id), .rack = std::to_string(id / 5)};
      kill(id);
    }
    cells.emplace(members, 5);
    works.resize(setting("SEAMGRID_STREAMS", 600));
    for (size_t i = 0; i < works.size(); ++i)
      works[i] = i < 17 ? std::uniform_real_distribution(0.5, 2.0)(dice)
                        : std::lognormal_distribution(0.0, 1.2)(dice) * 40 / double(works.size());
    std::ranges::sort(works, std::greater());
    std::vector<double> placed(kMachines);
    for (uint32_t index = 0; index < works.size(); ++index) {
      const NodeId first = std::ranges::min_element(placed) - placed.begin();
      placed[first] += works[index];
      std::vector<NodeId> replicas = (*cells)[cells->index_of(first)];
      std::ranges::rotate(replicas, std::ranges::find(replicas, first));
      streams.push_back({.id = 100 + index,
                         .replicas = replicas,
                         .job_run = kRun,
                         .job_stream = index,
                         .expected_microcores = uint32_t(1e6 * works[index])});
      owners.push_back(kMachines);
    }
    for (NodeId id = 0; id < kMachines; ++id) start(id);
    fullest_after(6s);
    takeovers = hand_overs = 0;
  }

  /// Over the mean of those that have streams.
  double fullest_after(Duration time) {
    for (int step = 0; step < time / 500ms; ++step) {
      for (Machine& machine : machines) {
        if (machine.takeover) machine.takeover->on_node({.busy = usual_load * work_on(machine.id)});
      }
      run_for(500ms);
    }
    double most = 0;
    for (NodeId id = 0; id < kMachines; ++id) most = std::max(most, work_on(id));
    most *= double(std::set(owners.begin(), owners.end()).size()) / kMachines;
    fmt::print("{:.2f} of the mean; {} replicas moved and {} hand-overs so far\n", most, replicas_moved,
               hand_overs);
    return most;
  }

  void lose_a_rack_and_slow_two() {
    for (NodeId id = 0; id < 5; ++id) kill(id, /*closes_links=*/false);
    machines[6].stopped_in_100_ms = machines[12].stopped_in_100_ms = 40ms;
  }

  double usual_load = 0.3;
};

TEST_F(FiveCells, EvenOutALostRackAndTwoSlowMachinesAndTheirReturn) {
  EXPECT_EQ(replicas_moved, 0);
  lose_a_rack_and_slow_two();
  EXPECT_LT(fullest_after(4s), 1.15) << "three that do the work of five have 1.2";
  EXPECT_LT(fullest_after(10s), 1.1);
  EXPECT_EQ(moves_in(5s), 0);
  EXPECT_LE(replicas_moved, 30);
  for (const StreamRecord& stream : streams) EXPECT_EQ(cells->topology().of(stream.replicas), Crowding{});

  for (NodeId id = 0; id < 5; ++id) start(id);
  machines[6].stopped_in_100_ms = machines[12].stopped_in_100_ms = {};
  takeovers = 0;
  EXPECT_LT(fullest_after(30s), 1 + Policy::kSlack);
  EXPECT_EQ(std::set(owners.begin(), owners.end()).size(), kMachines);
  EXPECT_EQ(takeovers + moves_in(5s), 0);
  EXPECT_TRUE(are_all_served());
}

TEST_F(FiveCells, GiveWorkToARackThatReturnsAfterItWasReplaced) {
  for (NodeId id = 0; id < 5; ++id) kill(id);
  fullest_after(2s);
  for (StreamRecord& stream : streams) {
    NodeId& lost = *std::ranges::min_element(stream.replicas);
    lost = (*cells)[(cells->index_of(lost) + 1 + dice() % 4) % 5][1 + dice() % 4];
  }
  for (NodeId id = 0; id < kMachines; ++id) id < 5 ? start(id) : follow(id);
  for (const StreamRecord& stream : streams) {
    for (const NodeId id : stream.replicas) machines[id].takeover->on_replica(stream.id, {}, loop.now());
  }
  takeovers = 0;
  EXPECT_LT(fullest_after(20s), 1 / (1 - Policy::kSlack));
  for (NodeId id = 0; id < 5; ++id) EXPECT_GT(work_on(id), 0.75);
  EXPECT_EQ(takeovers + moves_in(5s), 0);
}

TEST_F(FiveCells, ShedNothingWhileTheyHaveRoom) {
  usual_load = 0.15;
  lose_a_rack_and_slow_two();
  EXPECT_GT(fullest_after(10s), 1.2);
  EXPECT_EQ(replicas_moved, 0);
}

TEST_F(FiveCells, ShunNoneOfACellThatIsLateAsAWhole) {
  lose_a_rack_and_slow_two();
  fullest_after(6s);
  ASSERT_GT(replicas_moved, 0);
  takeovers = 0;
  for (const Duration delay : {30ms, 300ms}) {
    for (const NodeId id : (*cells)[cells->index_of(6)]) machines[id].delay = delay;
    fullest_after(5s);
  }
  EXPECT_EQ(takeovers, 0);
  EXPECT_LE(count(Health::kShunned), 2);
}

TEST_F(FiveCells, KeepAStreamWhoseStandInDies) {
  lose_a_rack_and_slow_two();
  fullest_after(1500ms);
  for (const NodeId id : {18, 19, 15}) kill(id, /*closes_links=*/false);
  fullest_after(Policy::kPromiseLifetime + 15s);
  EXPECT_TRUE(are_all_served());
  EXPECT_EQ(moves_in(5s), 0);
}

}  // namespace
}  // namespace seamgrid::toy
