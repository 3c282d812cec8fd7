// Clients that each open both ends of one stream, at about the same time.

#include "log/sim/scenario.testing.h"

namespace seamgrid::roundlog::sim {
namespace {

/// Opens as a device does. Each of its links stalls now and then, and keeps its messages in order.
class RacingDevice {
 public:
  RacingDevice(Cluster& cluster, StreamId stream, bool needs_leave)
      : cluster_(cluster), stream_(stream), needs_leave_(needs_leave) {}
  RacingDevice(const RacingDevice&) = delete;
  RacingDevice& operator=(const RacingDevice&) = delete;
  ~RacingDevice() {
    for (const Endpoint endpoint : endpoints_) cluster_.clients.erase(endpoint);
  }

  void step(bool may_stall) {
    World& world = cluster_.world;
    const Time now = world.now();
    for (auto& [node, link] : links_) {
      if (may_stall && world.between(0ms, 100ms) < 3ms) link.stalled_until = now + world.between(0ms, 80ms);
      if (now < link.stalled_until) continue;
      for (const auto& deliver : std::exchange(link.waiting, {})) deliver();
    }
    if (!writer_) writer_.emplace(options_for(writer_, false), now);
    writer_->tick(now);
    if (writer_->state() != Writer::State::kOpen) return;
    if (!cursor_) cursor_.emplace(options_for(cursor_, needs_leave_), now);
    cursor_->tick(now);
    if (proving_ != 0) cursor_->give_leave(std::exchange(proving_, 0), now);
    proving_ = cursor_->wanted_leave();
    if (proving_ != 0) writer_->rewind(now);
  }

  /// Lets both ends find out whether they are fenced.
  void use() {
    if (!works()) return;
    writer_->rewind(cluster_.world.now());
    cursor_->save(cursor_->saved(), cluster_.world.now());
  }
  bool works() const {
    return writer_->state() == Writer::State::kOpen && cursor_ && cursor_->all_saved() &&
           !cursor_->superseded();
  }

 private:
  struct Link {
    Time stalled_until;
    std::vector<std::function<void()>> waiting;
  };

  template <class End>
  ProposerOptions options_for(std::optional<End>& end, bool needs_leave) {
    endpoints_.push_back(cluster_.add_client([this, &end](NodeId from, const Reply& reply) {
      links_[from].waiting.emplace_back(
          [this, &end, from, reply] { end->receive(from, reply, cluster_.world.now()); });
    }));
    ProposerOptions options = cluster_.proposer_options(endpoints_.back(), stream_);
    options.needs_leave = needs_leave;
    options.send = [this, send = options.send](NodeId to, const Request& request) {
      links_[to].waiting.emplace_back([=] { send(to, request); });
    };
    return options;
  }

  Cluster& cluster_;
  const StreamId stream_;
  const bool needs_leave_;
  std::vector<Endpoint> endpoints_;
  std::map<NodeId, Link> links_;
  std::optional<Writer> writer_;
  std::optional<CursorWriter> cursor_;
  uint32_t proving_ = 0;  ///< The leave that it gives once its writer is open again.
};

/// How many of two to four devices still work when all is calm again.
size_t survivors(uint64_t seed, bool needs_leave, Duration longest_gap = 400ms) {
  Cluster cluster(seed, {.nodes = seed % 2 == 0 ? 3U : 5U});
  World& world = cluster.world;
  world.run_for(300ms);
  const StreamId stream = cluster.create_stream(seed % 2 == 0 ? std::vector<NodeId>{0, 1, 2}
                                                              : std::vector<NodeId>{0, 1, 2, 3, 4});
  world.run_for(300ms);
  std::deque<RacingDevice> devices;
  const auto run = [&](Duration time, bool may_stall) {
    for (const Time end = world.now() + time; world.now() < end; world.run_for(1ms)) {
      for (RacingDevice& device : devices) device.step(may_stall);
    }
  };
  while (devices.size() < 2 + seed % 3) {
    devices.emplace_back(cluster, stream, needs_leave);
    run(world.between(1ms, longest_gap), true);
  }
  run(1s, true);
  run(2s, false);
  for (RacingDevice& device : devices) device.use();
  run(500ms, false);
  return std::ranges::count_if(devices, &RacingDevice::works);
}

constexpr uint64_t kSeeds = 1000;

TEST(RacingDevices, OneGetsBothEnds) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) EXPECT_EQ(survivors(seed, true), 1U) << "seed " << seed;
}

TEST(RacingDevices, OneGetsBothEndsThoughAllStartTogether) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) EXPECT_EQ(survivors(seed, true, 2ms), 1U) << "seed " << seed;
}

TEST(RacingDevices, AllCanBeStoppedIfTheirEndsOpenIndependently) {
  uint64_t seed = 0;
  while (seed < kSeeds && survivors(seed, false) != 0) ++seed;
  EXPECT_LT(seed, kSeeds);
}

}  // namespace
}  // namespace seamgrid::roundlog::sim
