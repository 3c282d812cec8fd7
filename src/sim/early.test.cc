#include <gmock/gmock.h>

#include <algorithm>

#include "base/setting.testing.h"
#include "protocol/envelope.h"
#include "sim/client.testing.h"

namespace seamgrid::simulator {
namespace {

/// As a client of an earlier release does, which has no such field.
void take_none_early(Bytes& frame) {
  if (wire::is_envelope(frame)) return;
  auto message = wire::decode<wire::ToNode>(frame);
  if (auto* const subscribe = std::get_if<wire::Subscribe>(&message)) subscribe->takes_early = false;
  frame = pack(message);
}

/// The median lag of 30 streams on five machines, with this delay each way. SEAMGRID_FIRST_SEED chooses the
/// seed.
Duration median_lag(Duration trip, bool is_early, NodeId dead) {
  constexpr size_t kStreams = 30;
  constexpr Duration kPeriod = 20ms;
  constexpr Duration kSpan = 3s;
  Cluster cluster(setting("SEAMGRID_FIRST_SEED", 0),
                  {.nodes = 5, .network = {.least_delay = trip, .most_delay = trip + trip / 10}, .log = {}});
  cluster.found();
  if (!is_early) cluster.wires.host(kFirstClient).tap_sent = take_none_early;
  Client client(cluster, kFirstClient);
  const uint32_t shot = Shots::of_model(1).length();  // It is one window, so none waits for its batch.
  for (size_t i = 0; i < kStreams; i++) {
    client.open({.model = 1, .batch_rounds = shot, .batch_period = kPeriod, .confirm_period = 1s});
    cluster.world.run_for(kPeriod / kStreams);
  }
  cluster.world.run_for(1s);
  for (NodeId node = 0; node < dead; node++) cluster.server(node).lose_power();
  cluster.world.run_for(1500ms);
  const auto frames = [&] {
    uint64_t sent = cluster.wires.host(kFirstClient).frames_sent;
    for (const NodeId node : cluster.nodes()) sent += cluster.wires.host(node).frames_sent;
    return sent;
  };
  const uint64_t frames_before = frames();
  for (Stream& stream : client.streams()) stream.lags.clear();
  cluster.world.run_for(kSpan);
  std::vector<Duration> lags;
  for (const Stream& stream : client.streams())
    lags.insert(lags.end(), stream.lags.begin(), stream.lags.end());
  std::ranges::sort(lags);
  const auto ms_at = [&](size_t percent) { return 1e3 * to_seconds(lags.at(lags.size() * percent / 100)); };
  fmt::print("{:4.1f} ms a trip, {} dead, {:5}: lag {:5.2f} / {:5.2f} ms, {:.1f} messages a batch\n",
             1e3 * to_seconds(trip), dead, is_early ? "early" : "late", ms_at(50), ms_at(99),
             double(frames() - frames_before) / double(kStreams * (kSpan / kPeriod)));
  EXPECT_EQ(cluster.world.counters["early correction"] != 0, is_early);
  return lags.at(lags.size() / 2);
}

/// SEAMGRID_TRIP_US chooses the delay.
TEST(EarlyCorrections, SaveTwoTrips) {
  const Duration trip = std::chrono::microseconds(setting("SEAMGRID_TRIP_US", 5000));
  for (const NodeId dead : {0, 2}) {
    const Duration late = median_lag(trip, /*is_early=*/false, dead);
    EXPECT_GT(late - median_lag(trip, /*is_early=*/true, dead), 3 * trip / 2);
  }
}

/// A stream whose rounds are about to reach only the disk of the node that decodes it.
struct OnAMinority {
  explicit OnAMinority(Bug bug) : cluster(1, {.limits = {.seal_after_s = 2}, .bug = bug}) {
    cluster.found();
    stream = &client.open({.batch_rounds = 7});
    cluster.await(10s, "some corrections", [&] { return stream->checker.delivered().round > 500; });
    cluster.world.run_for(5ms);
    decoder = stream->checker.record().value().replicas.front();
  }

  /// Whether any of the early corrections that come in this time is delivered.
  bool delivers_within(Duration span) {
    const Round acknowledged = stream->checker.acknowledged().round;
    const uint64_t early = cluster.world.counters["early correction"];
    cluster.world.run_for(span);
    EXPECT_GT(cluster.world.counters["early correction"], early + 3);
    return stream->checker.delivered().round > acknowledged;
  }
  void await_more() {
    const Round until = stream->checker.delivered().round + 500;
    cluster.await(30s, "more corrections", [&] { return stream->checker.confirmed().round > until; });
  }

  Cluster cluster;
  Client client{cluster, kFirstClient};
  Stream* stream = nullptr;
  NodeId decoder = 0;
};

TEST(EarlyCorrections, WaitWhileAMajorityOfDisksStall) {
  for (const Bug bug : {Bug::kNone, Bug::kDeliversEarly}) {
    OnAMinority test(bug);
    for (const NodeId node : test.cluster.nodes()) {
      if (node != test.decoder) test.cluster.server(node).stall_disk_for(1s, /*full=*/false);
    }
    EXPECT_EQ(test.delivers_within(900ms), bug != Bug::kNone);
    test.await_more();
  }
}

TEST(EarlyCorrections, OfRoundsThatTheNodesSealOffAreNeverDelivered) {
  OnAMinority test(Bug::kNone);
  const auto is_with_client = [&](HostId host) { return host == kFirstClient || host == test.decoder; };
  auto cut = test.cluster.wires.cut(
      [&](HostId from, HostId to) { return is_with_client(from) != is_with_client(to); });
  EXPECT_FALSE(test.delivers_within(6s));
  cut.reset();
  test.await_more();
  EXPECT_EQ(test.cluster.world.counters["shot sealed by the nodes"], 1);
}

}  // namespace
}  // namespace seamgrid::simulator
