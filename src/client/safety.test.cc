// What becomes of a producer's rounds when it is dropped, interrupted or forked, and when its program exits.

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <memory_resource>

#include "client/live_cluster.testing.h"
#include "client/stream_handle.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

struct Safety : testing::Test {
  Position stored_end() { return client.open_producer(name, stream.model(), {})->next(); }
  void signal_all(int number) const {
    for (const NodeId node : {0, 1, 2}) cluster.signal(node, number);
  }

  /// The exit status of a forked child that runs `body`.
  static int status_of_child(const std::function<void()>& body) {
    std::fflush(nullptr);
    const pid_t child = fork();
    if (child == 0) {
      body();
      _exit(HasFailure() ? 1 : 0);
    }
    int status = -1;
    waitpid(child, &status, 0);
    return status;
  }

  struct Interrupt {};

  const LiveCluster cluster;
  bool interrupted = false;
  Client client{cluster.file(), {.loops = 2, .check_interrupt = [this] {
                                   if (interrupted) throw Interrupt();
                                 }}};
  const TestStream stream = mixed_stream(1);
  const StreamName name{"ada", "a"};
};

TEST_F(Safety, DroppingSavesTheRoundsAndTheCursor) {
  append(*client.open_producer(name, stream.model(), {}), stream);
  EXPECT_EQ(stored_end(), stream.end());
  auto consumer = client.open_consumer(name);
  const Position end = read_and_check(*consumer, stream);
  consumer->confirm({end, {1}});
  consumer->confirm({end, {2}});
  consumer.reset();
  EXPECT_EQ(client.open_consumer(name)->saved().state, Bytes{2});
}

TEST(StreamHandles, AForkFreesNoMemoryInTheChild) {
  struct CountingMemory : std::pmr::monotonic_buffer_resource {
    void do_deallocate(void* /*block*/, size_t /*bytes*/, size_t /*alignment*/) override { frees++; }
    int frees = 0;
  };
  static auto& memory = *new CountingMemory;  // The registry outlives the test.
  StreamHandle::enrol({std::allocate_shared<int>(std::pmr::polymorphic_allocator<int>(&memory)), nullptr});
  const auto child = [before = memory.frees] {
    EXPECT_EQ(memory.frees, before);
    EXPECT_TRUE(StreamHandle::enrolled().empty());
    EXPECT_EQ(memory.frees, before + 1);
  };
  EXPECT_EQ(Safety::status_of_child(child), 0);
}

TEST_F(Safety, ClosingInAnOutageKeepsTheRoundsUnlessTheyAreAbandoned) {
  const auto producer = client.open_producer(name, stream.model(), {});
  for (const NodeId node : {0, 1, 2}) cluster.kill(node);
  append(*producer, stream, 0, 5);
  EXPECT_FALSE(producer->close(100ms));
  cluster.up();
  EXPECT_EQ(producer->seal(kAges).value().round, stream.batches()[5].extent.first.round);

  const Position kept = producer->next();
  for (const NodeId node : {0, 1, 2}) cluster.kill(node);
  EXPECT_FALSE(producer->offer({{kept, 1, 12}, stream.batches()[0].defects}));
  producer->abandon();
  EXPECT_FALSE(producer->close(100ms));
  cluster.up();
  EXPECT_EQ(producer->close(kAges), kept);
}

TEST_F(Safety, AnInterruptEndsEveryWaitAndTheUserIsToldWhatIsLost) {
  auto producer = client.open_producer(name, stream.model(), {});
  const auto consumer = client.open_consumer(name);
  signal_all(SIGSTOP);
  append(*producer, stream, 0, 1);
  consumer->confirm({});
  interrupted = true;
  EXPECT_THROW(producer->flush(kAges), Interrupt);
  EXPECT_THROW(producer->close(kAges), Interrupt);
  EXPECT_THROW(consumer->read(kAges), Interrupt);
  EXPECT_THROW(consumer->flush(kAges), Interrupt);
  EXPECT_THROW(client.open_producer({"ada", "b"}, stream.model(), {}), Interrupt);
  EXPECT_THROW(client.open_consumer(name), Interrupt);
  EXPECT_THROW(client.delete_stream({"ada", "c"}), Interrupt);
  testing::internal::CaptureStderr();
  producer.reset();
  EXPECT_THAT(
      testing::internal::GetCapturedStderr(),
      HasSubstr(fmt::format("{} rounds, from round 0 on, aren't saved", stream.batches()[0].extent.rounds)));
}

// A sanitizer's own locks and threads don't survive a fork.
#if !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
TEST_F(Safety, AForkedChildConnectsAgainAndSavesAtExitAndLeavesItsParentsEndsWhole) {
  auto producer = client.open_producer({"ada", "parent"}, stream.model(), {});
  auto consumer = client.open_consumer({"ada", "parent"});
  const auto child = [&] {
    EXPECT_THAT([&] { producer->next(); }, testing::ThrowsMessage<Error>(HasSubstr("forked")));
    EXPECT_THAT([&] { consumer->read(kAges); }, testing::ThrowsMessage<Error>(HasSubstr("forked")));
    producer.reset();
    consumer.reset();
    const auto own = client.open_producer(name, stream.model(), {});
    append(*own, stream);
    std::exit(HasFailure() ? 1 : 0);  // No destructor runs.
  };
  EXPECT_EQ(status_of_child(child), 0);
  EXPECT_EQ(stored_end(), stream.end());
  append(*producer, stream);
  EXPECT_EQ(read_and_check(*consumer, stream), stream.end());
}
#endif

}  // namespace
}  // namespace seamgrid
