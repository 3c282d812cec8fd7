// Many clients' routes against nodes that are only a speed and a smoothed load.

#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "client/core/route.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

class Balance : public testing::Test {
 protected:
  static constexpr Duration kStep = 100ms;
  static constexpr Windowing kWindows{.core = 10, .buffer = 2};

  struct Stream {
    Route route;
    double work_per_s;
    Route::Step served{};
  };

  /// Streams go to the clients, and to their first nodes, in turn. A node of speed 1 is full at work 1.
  void start(const std::vector<double>& node_speeds, size_t clients, const std::vector<double>& works) {
    speeds = node_speeds;
    loads.resize(speeds.size());
    while (views.size() < clients) views.emplace_back(views.size() + 1);
    for (const double work : works) {
      std::vector<NodeId> replicas(speeds.size());
      for (size_t at = 0; at < replicas.size(); at++) replicas[at] = (streams.size() + at) % replicas.size();
      streams.push_back({Route(views[streams.size() % clients], {.replicas = replicas}, kWindows, {}), work});
    }
  }

  /// Returns the number of moves.
  int run_for(Duration duration) {
    int moves = 0;
    for (const Time end = now + duration; now < end; now += kStep) {
      report_loads();
      for (Stream& stream : streams) {
        const Position at = stream.route.next();
        for (NodeId node = 0; node < speeds.size(); node++) stream.route.on_saved(node, at, now);
        stream.route.review(now);
        stream.route.balance(stream.work_per_s, now);
        stream.route.on_corrections(stream.served.node, stream.served.subscription, {at, kWindows.core}, now);
        for (const Route::Step& step : stream.route.take_steps()) {
          if (step.kind != Route::Step::Kind::kSubscribe) continue;
          stream.served = step;
          moves++;
        }
      }
    }
    return moves;
  }

  void report_loads() {
    for (NodeId node = 0; node < speeds.size(); node++) {
      wire::Load& load = loads[node];
      load.work_per_s +=
          (work_of(node) - load.work_per_s) * to_seconds(kStep) / to_seconds(wire::kLoadMemory);
      load.busy = load.work_per_s / speeds[node];
      for (ClusterView& view : views) {
        if (node == down) continue;
        view.heard(node, now);
        view.on_ping(node, {.load = load}, now);
      }
    }
  }
  void kill(NodeId node) {
    down = node;
    for (ClusterView& view : views) view.lost(node, now);
    for (Stream& stream : streams) stream.route.on_lost(node);
  }

  double work_of(NodeId node) const {
    double work = 0;
    for (const Stream& stream : streams)
      work += stream.served.subscription != 0 && stream.served.node == node ? stream.work_per_s : 0;
    return work;
  }
  double busiest() const {
    double most = 0;
    for (NodeId node = 0; node < speeds.size(); node++) most = std::max(most, work_of(node) / speeds[node]);
    return most;
  }
  /// They sum to `total`, and the first has 25 times the work of the last.
  static std::vector<double> uneven(size_t count, double total) {
    std::vector<double> works;
    for (size_t rank = 0; rank < count; rank++)
      works.push_back(1 / (1 + 24.0 * double(rank) / double(count)));
    const double sum = std::accumulate(works.begin(), works.end(), 0.0);
    for (double& work : works) work *= total / sum;
    return works;
  }

  Time now = Time() + 1h;
  std::vector<double> speeds;
  std::vector<wire::Load> loads;
  std::optional<NodeId> down;
  std::deque<ClusterView> views;
  std::deque<Stream> streams;
};

TEST_F(Balance, NodesThatDifferTwofoldBecomeAboutEquallyBusyWhateverTheNumberOfClients) {
  for (const size_t clients : {1, 10, 400}) {
    streams.clear();
    views.clear();
    loads.clear();
    start({1, 1, 1, 0.5, 0.5}, clients, uneven(400, 0.7 * 4));
    run_for(kStep);
    EXPECT_GT(busiest(), 1.05);
    EXPECT_LT(run_for(15s), 80) << clients;
    EXPECT_LT(busiest(), 0.8) << clients;
    EXPECT_LT(run_for(1min), 10) << clients;
  }
}

TEST_F(Balance, LeavesALoneStreamWhereItIs) {
  for (const double work : {0.1, 0.9, 2.0}) {
    streams.clear();
    views.clear();
    loads.clear();
    start({1, 1, 1}, 1, {work});
    EXPECT_EQ(run_for(kStep), 1);
    EXPECT_EQ(run_for(1min), 0) << work;
  }
}

TEST_F(Balance, AFewGiantsEndUpApartAndStayThere) {
  std::vector<double> works = uneven(100, 1.2);
  works[0] = works[5] = works[10] = 0.4;
  start({0.5, 1, 1, 1, 0.5}, 4, works);
  run_for(30s);
  EXPECT_LT(busiest(), 0.85);
  EXPECT_LT(run_for(1min), 10);
}

TEST_F(Balance, ADeadNodesStreamsSpreadAndItGetsItsShareBack) {
  start({1, 1, 1, 1, 1}, 10, uneven(400, 0.6 * 5));
  run_for(5s);
  kill(2);
  run_for(kStep);
  EXPECT_EQ(work_of(2), 0);
  EXPECT_LT(busiest(), 0.88);
  run_for(10s);
  down.reset();
  double most = 0;
  for (int step = 0; step < 200; step++) {
    run_for(kStep);
    most = std::max(most, work_of(2));
  }
  EXPECT_GT(work_of(2), 0.5);
  EXPECT_LT(most, 0.7);
}

}  // namespace
}  // namespace seamgrid
