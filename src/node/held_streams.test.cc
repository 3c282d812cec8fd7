#include "node/held_streams.h"

#include <gtest/gtest.h>

#include <ranges>

#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "node/job_feed.h"
#include "pool/pool_model.h"
#include "rounds/window_size.h"
#include "system/asio_loop.h"
#include "system/directory.h"
#include "system/os_threads.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// It only prepares models, and counts those that are in memory.
class CountingPool final : public Decoders {
 public:
  std::shared_ptr<const PoolModel> prepare(const Model& model) override {
    const std::lock_guard lock(mutex_);
    std::erase_if(prepared_, [](const auto& each) { return each.expired(); });
    auto made = std::make_shared<const PoolModel>(store_, model);
    prepared_.push_back(made);
    most_at_once = std::max(most_at_once.load(), prepared_.size());
    return made;
  }
  std::unique_ptr<StreamDecoder> open(std::shared_ptr<const PoolModel>, const DecodeOptions&,
                                      Deliver) override {
    return {};
  }
  void set_share(uint64_t, const CpuShare&) override {}
  void borrow_from(const std::vector<LenderAddress>&) override {}
  std::unique_ptr<Loan> lend_to(Loan::Send) override { return {}; }
  std::vector<pid_t> unit_pids() const override { return {}; }
  double unit_cpu_seconds() const override { return 0; }
  PoolStats stats() const override { return {}; }
  PoolDemand load(Time) const override { return {}; }

  std::atomic<size_t> most_at_once = 0;

 private:
  const std::shared_ptr<pool::ModelStore> store_ = std::make_shared<pool::ModelStore>();
  std::mutex mutex_;
  std::vector<std::weak_ptr<const PoolModel>> prepared_;
};

struct HeldStreamsTest : testing::Test {
  /// A stream with a model of its own, which is on the disk.
  StreamRecord stored(StreamId id) const {
    const Model model = compile_model(repetition_code_dem(3, 3, 0.01 + 1e-4 * double(id)), "test");
    replace_file(directory.path() / model.id(), model.bytes().view());
    return {.id = id, .user = "ada", .model_id = model.id()};
  }
  void run_until(const std::function<bool()>& condition) {
    while (!condition()) loop.run();
  }

  const TemporaryDirectory directory;
  AsioLoop loop;
  OsThreads threads;
  CountingPool pool;
  ReadyModels models{loop, threads, pool, std::make_unique<Directory>(directory.path())};
  const Limits limits;
  HeldStreams streams{
      loop,
      models,
      limits,
      {.source_of_model = [](const StreamRecord&) { return nullptr; }, .on_ready = [this] { loop.stop(); }}};
};

TEST_F(HeldStreamsTest, JobsAreFedAFewStreamsATickAndOnlyThoseThatChange) {
  struct : JobService {
    void on_replicas(std::vector<JobReplica> changed, bool is_whole) override {
      fed.emplace_back(changed.size(), is_whole);
    }
    std::vector<std::pair<size_t, bool>> fed;
  } host;
  size_t cursors_read = 0;
  JobFeed feed(loop, 0, streams, host,
               {.cursor = [&](StreamId) { return ++cursors_read, roundlog::SavedCursor(); }});
  constexpr size_t kMost = JobFeed::Policy::kMostStreamsPerTick;
  StreamRecord record = stored(1);
  for (; record.id <= 2 * (kMost + 5); record.id++) {
    record.job_run = record.id % 2;
    streams.place(record, {});
  }
  for (int tick = 0; tick < 3; tick++) feed.tick(loop.now());
  for (const StreamId id : {1, 1, 2, 3, 5}) streams.on_view(id, {}, loop.now());
  streams.remove(5);
  feed.tick(loop.now());
  EXPECT_EQ(host.fed, (decltype(host.fed){{kMost, false}, {5, true}, {0, true}, {2, true}}));
  EXPECT_EQ(cursors_read, kMost + 7);
}

TEST_F(HeldStreamsTest, OldStreamsModelsPassThroughMemoryAFewAtATime) {
  constexpr StreamId kStreams = 800;
  for (StreamId id = 0; id < kStreams; id++) streams.place(stored(id), limits.user.bounds);
  run_until([&] {
    return std::ranges::all_of(std::views::iota(StreamId{0}, kStreams),
                               [&](StreamId id) { return streams.has_model(id); });
  });
  EXPECT_LT(pool.most_at_once, kStreams / 2);
}

TEST_F(HeldStreamsTest, OnlyAStreamThatIsUsedHoldsItsModel) {
  constexpr StreamId kLast = 200;
  for (StreamId id = 0; id <= kLast; id++) streams.place(stored(id), limits.user.bounds);
  const std::shared_ptr<HeldStream> used = streams.use(kLast, loop.now());
  run_until([&] { return used->model != nullptr; });
  run_until([&] { return streams.has_model(0); });
  EXPECT_EQ(streams.find(0)->model, nullptr);
}

TEST_F(HeldStreamsTest, ANewStreamTakesRoomWhileItsModelIsStillSought) {
  const StreamRecord wanted = stored(1);
  const OpeningRoom before = streams.room_for(wanted, limits.user);
  StreamRecord other{.model_id = std::string(64, 'a'), .reserved_bytes = 5000, .model_bytes = 700};
  for (const char* user : {"ada", "bob"}) {
    other.id++;
    other.user = user;
    streams.place(other, limits.user.bounds);
  }
  const OpeningRoom after = streams.room_for(wanted, limits.user);
  EXPECT_EQ(before.unread_bytes - after.unread_bytes, 5000);
  EXPECT_EQ(before.model_bytes - after.model_bytes, 700);
  EXPECT_FALSE(streams.has_model(1));
  EXPECT_FALSE(streams.is_measuring("ada"));
}

TEST_F(HeldStreamsTest, AStreamWithoutSizesLeavesItsUsersRoomUnknownUntilItsModelIsRead) {
  const StreamRecord record = stored(1);
  const OpeningRoom before = streams.room_for(stored(2), limits.user);
  streams.place(record, limits.user.bounds);
  EXPECT_TRUE(streams.is_measuring("ada")) << "it may be far larger";
  EXPECT_FALSE(streams.is_measuring("bob"));
  run_until([&] { return streams.has_model(1); });
  EXPECT_FALSE(streams.is_measuring("ada"));
  const OpeningRoom after = streams.room_for(stored(2), limits.user);
  EXPECT_EQ(before.unread_bytes - after.unread_bytes,
            kReservedWindows * models.find(record.model_id)->window_bytes);
  EXPECT_EQ(before.model_bytes - after.model_bytes, models.find(record.model_id)->model.bytes().size());

  streams.place({.id = 3, .user = "bob", .model_id = std::string(64, 'a')}, limits.user.bounds);
  EXPECT_FALSE(streams.is_measuring("ada"));
  EXPECT_EQ(streams.room_for(stored(2), limits.user).unread_bytes, after.unread_bytes);
}

TEST_F(HeldStreamsTest, AModelThatIsNowhereIsWaitedForOnlyThroughSomeSearches) {
  int searches = 0;
  HeldStreams seeking(loop, models, limits, {.source_of_model = [&](const StreamRecord&) {
                        searches++;
                        return nullptr;
                      }});
  seeking.place({.id = 1, .user = "ada", .model_id = std::string(64, 'a')}, limits.user.bounds);
  while (seeking.is_measuring("ada")) {
    ASSERT_LT(searches, 20);
    seeking.tick(loop.now() + 1h);
    loop.post([this] { loop.stop(); });
    loop.run();
  }
  EXPECT_GT(searches, 3) << "its node may only be slow to answer";
}

TEST_F(HeldStreamsTest, AnIdleStreamKeepsItsRoom) {
  const StreamRecord record = stored(1);
  streams.place(record, limits.user.bounds);
  const std::shared_ptr<HeldStream> stream = streams.use(1, loop.now());
  run_until([&] { return stream->model != nullptr; });
  const std::shared_ptr<const ReadyModel> model = stream->model;
  UserLimits room_for_one = limits.user;
  room_for_one.bounds.unread_bytes = 3 * model->window_bytes;
  while (stream->model) streams.tick(loop.now() + 1h);
  EXPECT_TRUE(streams.check_room(record, room_for_one, *model));
  streams.remove(1);
  EXPECT_FALSE(streams.check_room(record, room_for_one, *model));
}

}  // namespace
}  // namespace seamgrid
