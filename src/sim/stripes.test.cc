// A striped stream whose producers and consumers race, pause and crash, while the nodes fail too.

#include <gmock/gmock.h>

#include "base/setting.testing.h"
#include "sim/faults.testing.h"
#include "sim/story.testing.h"
#include "sim/striped_users.testing.h"

namespace seamgrid::simulator {
namespace {

constexpr Duration kProgressLimit = 60s;

ClusterOptions draw_cluster(uint64_t seed, bool tracing) {
  constexpr std::array<std::pair<NodeId, uint32_t>, 4> kShapes{{{3, 0}, {5, 0}, {3, 0}, {6, 3}}};
  World dice(~seed);
  ClusterOptions options{.tracing = tracing};
  std::tie(options.nodes, options.replicas) = kShapes[seed % kShapes.size()];
  if (dice.chance(0.3)) options.network.most_delay = 5ms;
  if (dice.chance(0.3)) options.limits.stream = {.undecoded_bytes = 2 << 10, .unread_bytes = 8 << 10};
  if (dice.chance(0.4)) options.limits.user.bounds.unread_bytes = 24 << 10;
  if (dice.chance(0.2)) options.limits.user.streams = 13;
  if (dice.chance(0.3)) options.limits.seal_after_s = 2;
  if (dice.chance(0.3)) options.limits.replace_after_s = 2;
  return options;
}

class StripedStory {
 public:
  StripedStory(uint64_t seed, bool tracing) : cluster_(seed, draw_cluster(seed, tracing)) {}

  Verdict judge() {
    try {
      run();
    } catch (const std::exception& error) {
      return {fmt::format("{} With {} rounds acknowledged, {} delivered and {} confirmed.", error.what(),
                          checker_.acknowledged, checker_.delivered.round, checker_.confirmed.round)};
    }
    return {"", world_.counters};
  }

 private:
  void run() {
    cluster_.found();
    bystanders_.emplace_back(cluster_, kFirstClient);
    start(writers_);
    start(readers_);
    faults_.allow_data_loss();
    const Duration span = world_.between(1s, 5s);
    for (uint64_t left = world_.below(8); left != 0; left--)
      world_.after(world_.between(0s, span), [this] { faults_.strike(); });
    for (uint64_t left = 2 + world_.below(8); left != 0; left--) {
      world_.after(world_.between(0s, span), [this] { disturb(writers_); });
      if (world_.chance(0.6)) world_.after(world_.between(0s, span), [this] { disturb(readers_); });
    }
    world_.run_for(span);
    while (world_.now() <= std::max(faults_.calm_at(), calm_at_)) world_.run_for(300ms);
    faults_.forbid_data_loss();

    // Of those that raced, one goes on, unless it lacks room for its substreams.
    if (!may_have_stopped(readers_)) await("a consumer to be left", [&] { return sound(readers_) == 1; });
    const Position before{checker_.acknowledged + 200};
    await(
        "progress", [&] { return checker_.confirmed > before || checker_.end; }, /*restarts=*/true);
    closes_ = true;
    await(
        "the end",
        [&] {
          for (const auto& writer : writers_) writer->closes = true;
          return checker_.end && checker_.confirmed == *checker_.end &&
                 cluster_.status().catalog.streams.size() == 2;
        },
        /*restarts=*/true);
    check_status_and_delete();
  }

  template <class User>
  User& start(std::vector<std::unique_ptr<User>>& users) {
    return *users.emplace_back(std::make_unique<User>(cluster_, ++last_host_, checker_, substreams_));
  }

  template <class User>
  bool may_have_stopped(const std::vector<std::unique_ptr<User>>& users) const {
    return stopped_.contains(&users);
  }

  /// A newcomer may come at any step of another's opening or closing.
  template <class User>
  void disturb(std::vector<std::unique_ptr<User>>& users) {
    const uint64_t kind = world_.below(4);
    const Duration delay = world_.between(0s, world_.chance(0.5) ? 30ms : 300ms);
    start(users);
    world_.after(delay, [=, this, &users] {
      if (users.empty()) return;
      const auto chosen = users.begin() + world_.below(users.size());
      if (kind == 0) {
        world_.count("user crashed");
        stopped_.insert(&users);
        users.erase(chosen);
      } else if (kind == 1) {
        start(users);
      } else {
        world_.count("user paused");
        const std::shared_ptr<Process> process = (*chosen)->process;
        process->pause();
        world_.after(world_.between(0s, kLongestPause), [process] { process->resume(); });
      }
    });
    calm_at_ = world_.now() + 300ms + kLongestPause;
  }

  /// How many haven't failed. Throws `Violation` if one has for no good reason.
  template <class User>
  size_t sound(const std::vector<std::unique_ptr<User>>& users) {
    return std::ranges::count_if(users, [&](const auto& user) {
      const std::string failure = user->failure();
      const auto says = [&](const char* words) { return failure.find(words) != std::string::npos; };
      const bool lacks_room = says("no room") || says("reached the limit");
      require(failure.empty() || says("a newer") || lacks_room, "a user has failed: {}", failure);
      if (lacks_room) stopped_.insert(&users);
      return failure.empty();
    });
  }

  void await(std::string_view what, const std::function<bool()>& done, bool restarts = false) {
    for (const Time deadline = world_.now() + kProgressLimit; !done(); world_.run_for(200ms)) {
      require(world_.now() < deadline, "waited in vain for {}.{}", what, cluster_.problems());
      if (!restarts) continue;
      if (sound(readers_) == 0) {
        require(may_have_stopped(readers_), "no consumer is left.");
        start(readers_);
      }
      if (sound(writers_) == 0) {
        require(may_have_stopped(writers_), "no producer is left.");
        world_.count("producer started again");
        start(writers_).closes = closes_;
      }
    }
  }

  void check_status_and_delete() {
    await("the consumer to find the end", [&] {
      return std::ranges::any_of(readers_, [](const auto& reader) { return reader->has_ended(); });
    });
    const std::vector<StreamStatus> streams = cluster_.status().streams();
    require(streams.size() == 1 && streams[0].report.closed &&
                streams[0].report.acknowledged == checker_.end->round,
            "the status doesn't show one closed stream of {} rounds.", checker_.end->round);
    writers_.clear();
    readers_.clear();
    const Catalog catalog = cluster_.change(DeleteStreams{{{streams[0].record.id, 0}}});
    require(catalog.streams.empty(), "substreams are left.");
  }

  static constexpr Duration kLongestPause = 1500ms;

  Cluster cluster_;
  World& world_ = cluster_.world;
  std::deque<Client> bystanders_;  ///< `Faults` needs one.
  Faults faults_{cluster_, bystanders_, {}};
  StripedChecker checker_{world_.chance(0.7) ? Windowing{10, 3} : Windowing{4, 5}};
  const uint32_t substreams_ = 2 + world_.below(3);
  HostId last_host_ = kFirstClient;
  std::vector<std::unique_ptr<StripedWriter>> writers_;
  std::vector<std::unique_ptr<StripedReader>> readers_;
  /// Those of the two lists in which one may have stopped by itself, after it had fenced the others.
  std::set<const void*> stopped_;
  Time calm_at_;
  bool closes_ = false;
};

/// SEAMGRID_FIRST_SEED and SEAMGRID_SEEDS choose others. A single seed prints its story.
TEST(StripedClientStories, KeepEveryPromise) {
  constexpr uint64_t kQuickSeeds = 24;
  const uint64_t first = setting("SEAMGRID_FIRST_SEED", 0);
  const uint64_t seeds = setting("SEAMGRID_SEEDS", kQuickSeeds);
  Counters counters;
  for (uint64_t seed = first; seed < first + seeds; seed++) {
    if (seeds > kQuickSeeds) fmt::print(stderr, "seed {}\r", seed);
    const Verdict verdict = StripedStory(seed, seeds == 1).judge();
    if (!verdict.violation.empty()) ADD_FAILURE() << "seed " << seed << ", " << verdict.violation;
    for (const auto& [what, count] : verdict.counters) counters[what] += count;
  }
  for (const auto& [what, count] : counters) fmt::print("{:>10} {}\n", count, what);
  if (seeds < kQuickSeeds) return;
  for (const char* usual :
       {"consumer resumed from its cursor", "refusal", "seal", "user crashed", "user paused"})
    EXPECT_GT(counters[usual], 0) << usual;
}

TEST(StripedClientStories, ACloserThatIsDisplacedReportsNoLoss) {
  for (const uint64_t seed : {2495, 3411, 8172})
    EXPECT_EQ(StripedStory(seed, /*tracing=*/false).judge().violation, "") << seed;
}

}  // namespace
}  // namespace seamgrid::simulator
