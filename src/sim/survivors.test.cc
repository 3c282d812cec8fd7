#include <gtest/gtest.h>

#include <random>

#include "base/overloaded.h"
#include "base/setting.testing.h"
#include "protocol/envelope.h"
#include "sim/grey.testing.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {
namespace {

/// The bytes of rounds that machines send, by why they do.
struct RoundBytes {
  void count(const wire::ToNode& message, HostId to) {
    std::visit(Overloaded{[&](const roundlog::Request& request) { count(request, to); },
                          [&](const wire::Relay& relay) {
                            if (const auto* append = std::get_if<roundlog::Append>(&relay.request.body))
                              relayed += size_of(append->entries);
                          },
                          [&](const roundlog::PeerMessage& peers) {
                            if (const auto* copy = std::get_if<roundlog::Copy>(&peers))
                              copied += size_of(copy->entries);
                          },
                          [](const auto&) {}},
               message);
  }
  void count(const roundlog::Request& request, HostId to) {
    const auto* const append = std::get_if<roundlog::Append>(&request.body);
    if (append == nullptr) return;
    roundlog::Index index = append->after.index;
    for (const roundlog::Entry& entry : append->entries)
      (seen.emplace(to, request.stream, index++).second ? needed : repeated) += entry.batch.defects.size();
  }
  static double size_of(const std::vector<roundlog::Entry>& entries) {
    double bytes = 0;
    for (const roundlog::Entry& entry : entries) bytes += entry.batch.defects.size();
    return bytes;
  }
  double waste() const { return (repeated + relayed + copied) / needed; }

  double needed = 0;
  double repeated = 0;
  double relayed = 0;
  double copied = 0;
  std::set<std::tuple<HostId, StreamId, roundlog::Index>> seen;
};

/// A machine that is merely late must cause no more traffic than one that is prompt, or overload feeds
/// itself.
class LateMachine : public testing::Test {
 protected:
  static constexpr double kMostWaste = 0.01;

  explicit LateMachine(uint64_t seed = setting("SEAMGRID_FIRST_SEED", 0)) : seed_(seed) {}

  void SetUp() override {
    cluster_.found();
    job_.submit();
    cluster_.await(10s, "the streams", [&] { return !job_.streams().back().lags.empty(); });
    cluster_.world.run_for(1s);
  }
  void leave_three() {
    for (const NodeId node : {1, 2}) cluster_.server(node).lose_power();
    cluster_.world.run_for(3s);
  }
  /// The bytes of rounds that were sent needlessly, for each that was needed.
  double waste_in(Duration span) {
    for (const NodeId node : cluster_.nodes()) {
      cluster_.wires.host(node).tap_served = [this, node](const Bytes& frame) {
        try {
          wire::read_frame_to_node(frame,
                                   [&](const wire::ToNode& message, size_t) { bytes_.count(message, node); });
        } catch (const Error&) {  // A node that borrows units speaks another protocol.
        }
      };
    }
    for (auto& stream : job_.streams()) stream.lags.clear();
    cluster_.world.run_for(span);
    std::vector<Duration> lags;
    for (const auto& stream : job_.streams()) lags.insert(lags.end(), stream.lags.begin(), stream.lags.end());
    std::ranges::sort(lags);
    fmt::print("repeated {:.3f}, relayed {:.3f}, copied {:.3f}; lag {} / {} ms\n",
               bytes_.repeated / bytes_.needed, bytes_.relayed / bytes_.needed, bytes_.copied / bytes_.needed,
               lags.at(lags.size() / 2) / 1ms, lags.at(lags.size() * 99 / 100) / 1ms);
    return bytes_.waste();
  }
  void limit_links(uint64_t bytes_per_s) {
    for (const NodeId node : cluster_.nodes()) faults_.push_back(slow_link(cluster_, node, bytes_per_s));
  }

  RoundBytes bytes_;
  const uint64_t seed_;
  Cluster cluster_{seed_,
                   {.nodes = 5,
                    .network = {.least_delay = 1500us, .most_delay = 4ms},
                    .units = {.count = 4, .per_defect = 1us, .per_round = 1us},
                    .log = {.copy_bytes = size_t{32} << 10}}};
  Job job_{cluster_,
           {.streams = 30,
            .clocked_shots = 100'000'000,
            .unlogged = {.max_shots = 1},
            .stream = {.batch_rounds = 300, .batch_period = 20ms, .confirm_period = 1s}}};
  std::vector<std::shared_ptr<void>> faults_;
};

TEST_F(LateMachine, ThatEveryMajorityNeedsGetsEachRoundOnce) {
  leave_three();
  limit_links(3'500'000);  // They are over half full.
  faults_.push_back(stutter(cluster_, 3, 25ms, 430ms));
  faults_.push_back(stutter(cluster_, 4, 40ms, 710ms));
  EXPECT_LT(waste_in(4s), kMostWaste);
}

TEST_F(LateMachine, ThatStallsForLongGetsEachRoundOnce) {
  leave_three();
  limit_links(3'500'000);
  faults_.push_back(stutter(cluster_, 3, 350ms, 2s));
  EXPECT_LT(waste_in(5s), kMostWaste);
}

TEST_F(LateMachine, AmongOthersThatAreAllOverloadedGetsEachRoundOnce) {
  leave_three();
  limit_links(1'500'000);
  waste_in(2s);
  faults_.clear();
  limit_links(3'500'000);
  EXPECT_LT(waste_in(3s), kMostWaste);
}

TEST_F(LateMachine, WhoseLinkIsTooSlowForAWhileGetsEachRoundOnce) {
  faults_.push_back(slow_link(cluster_, 3, 1'200'000));
  waste_in(3s);
  faults_.clear();
  EXPECT_LT(waste_in(2s), kMostWaste);
}

/// The parameter is the seed.
struct SeededLateMachine : testing::WithParamInterface<uint64_t>, LateMachine {
  SeededLateMachine() : LateMachine(GetParam()) {}
};

TEST_P(SeededLateMachine, ThatStallsForASecondGetsEachRoundOnce) {
  leave_three();
  limit_links(3'500'000);
  faults_.push_back(stutter(cluster_, 3, 1s, 4s));
  EXPECT_LT(waste_in(8s), kMostWaste);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededLateMachine, testing::Values(setting("SEAMGRID_FIRST_SEED", 0), 2, 7));

TEST_F(LateMachine, ThatNoMajorityNeedsGetsEachRoundOnce) {
  limit_links(4'500'000);
  faults_.push_back(stutter(cluster_, 3, 150ms, 700ms));
  EXPECT_LT(waste_in(4s), kMostWaste);
}

TEST_F(LateMachine, ThatStallsForASecondCopiesNothingThatItsWritersWillSend) {
  leave_three();
  limit_links(3'500'000);
  faults_.push_back(stutter(cluster_, 3, 1s, 4s));
  waste_in(4s);
  EXPECT_LT(bytes_.copied / bytes_.needed, kMostWaste);
}

TEST_F(LateMachine, ThatNoMajorityNeedsCopiesNothingThatItsWritersWillSend) {
  faults_.push_back(stutter(cluster_, 3, 450ms, 1s));
  waste_in(2s);
  EXPECT_EQ(bytes_.copied, 0);
}

}  // namespace
}  // namespace seamgrid::simulator
