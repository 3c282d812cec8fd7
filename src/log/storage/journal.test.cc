#include <gmock/gmock.h>

#include <cstring>

#include "base/hash.h"
#include "log/sim/disk.testing.h"
#include "log/storage/reclaimer.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// A store on a simulated disk, with streams 1 and 2.
class JournalTest : public testing::Test {
 protected:
  JournalTest() {
    for (const StreamId stream : {1, 2}) store.create(stream, {stream, {0}}, Standing::kVoter);
    sync();
  }

  /// Appends one committed round, in a frame of its own.
  void append(StreamId stream, size_t bytes = 100) {
    Replica& replica = *store.find(stream);
    const Checkpoint end = replica.checkpoint_at(replica.end());
    const Entry entry{{{end.position(), 1, 1}, Blob(Bytes(bytes, replica.end()))}};
    store.append(replica, entry, end.mark.after(entry), replica.end() + 1);
    sync();
  }
  void sync() {
    store.flush();
    world.run_for(100ms);
  }
  Bytes& first_segment() { return platter.begin()->second; }
  Replayed replay() { return sim::replay_copy(world, platter); }

  sim::World world{1};
  sim::Platter platter;
  sim::SimulatedDisk disk{world, platter, [](const auto& action) { action(); }};
  ServiceOptions options{.cache_bytes = 8 << 10, .segment_bytes = 16 * kDiskBlock, .copy_bytes = 8 << 10};
  std::string failure;
  Store store{
      options, disk, {[this] { store.flush(); }, [this](const std::string& reason) { failure = reason; }}};
};

TEST_F(JournalTest, ReplaysWhatWasSynced) {
  for (int i = 0; i < 40; ++i) append(1 + i % 2);
  const Replayed replayed = replay();
  EXPECT_FALSE(replayed.lost_frames);
  EXPECT_GT(replayed.extent.segments.size(), 2U);
  for (const auto& [stream, replica] : replayed.replicas) {
    EXPECT_EQ(replica.standing, Standing::kRestarted);
    EXPECT_EQ(replica.commit(), 20U);
    EXPECT_EQ(replica.mark_at(20), store.find(stream)->mark_at(20));
  }
}

TEST_F(JournalTest, RaisesAPromiseThatAnEarlierReleaseLeftBelowTheAcceptedEpoch) {
  Replica& replica = *store.find(1);
  replica.votes.promised = {.generation = 1, .owner = 8};
  replica.votes.accepted = {.generation = 2, .owner = 7};
  store.save_state(replica);
  sync();
  EXPECT_EQ(replay().replicas.at(1).votes.promised, replica.votes.accepted);
}

TEST_F(JournalTest, ARenumberedStreamKeepsItsEntriesWhileSegmentsGo) {
  for (int i = 0; i < 20; ++i) append(1);
  const Mark end = store.find(1)->mark_at(20);
  store.renumber(*store.find(1), 7);
  store.create(1, {1, {0}}, Standing::kVoter);
  append(1);
  const auto is_whole = [&] {
    const Replayed replayed = replay();
    size_t listed = 0;
    for (const JournalSegment& segment : replayed.extent.segments)
      listed += std::ranges::count(segment.entries, 7, &std::pair<StreamId, Index>::first);
    return listed >= 20 && replayed.replicas.at(7).holds(end) && replayed.replicas.at(1).end() == 1;
  };
  EXPECT_TRUE(is_whole());
  const uint64_t last = platter.rbegin()->first;
  store.journal().condemn(last);
  Reclaimer reclaimer(options, store);
  for (int step = 0; step < 50; ++step) {
    append(2);
    reclaimer.step();
  }
  EXPECT_GT(platter.begin()->first, last);
  EXPECT_TRUE(is_whole());
}

TEST_F(JournalTest, AFastStreamPushesNoSlowOneOutOfMemory) {
  append(1);
  for (int i = 0; i < 40; ++i) append(2, 1000);
  EXPECT_TRUE(store.find(1)->slot(0).payload);
  EXPECT_FALSE(store.find(2)->slot(30).payload);
}

TEST_F(JournalTest, RefusesTheFilesOfTwoJournalsAndRemovesNone) {
  for (int i = 0; i < 4; ++i) append(1);
  store.save_node();  // As each stamp does.
  sync();
  sim::Platter served;
  for (uint64_t run = 1; run <= 8; ++run) {  // Its segment's number may be lower or higher.
    sim::Platter mixed;
    sim::SimulatedDisk other_disk(world, mixed, [](const auto& action) { action(); });
    const ServiceOptions other_options{.run = run};
    Store other(other_options, other_disk, {[] {}, {}});
    for (int frame = 0; frame < 2; ++frame) {
      other.node().stamp = 100;
      other.save_node();
      other.flush();
      world.run_for(100ms);
    }
    mixed.insert(platter.begin(), platter.end());
    EXPECT_THAT([&] { replay_journal(other_disk); }, ThrowsMessage<Error>(HasSubstr("Empty the directory")));
    EXPECT_EQ(mixed.size(), 2U);
    // A run removes a segment of which it needs no frame, so only one order can have been served.
    if (mixed.rbegin()->first == platter.begin()->first) served = mixed;
  }
  ASSERT_EQ(served.size(), 2U);
  store.node().stamp = 200;
  store.save_node();
  append(1);
  served[platter.begin()->first] = first_segment();
  EXPECT_NO_THROW(sim::replay_copy(world, served));
}

TEST_F(JournalTest, RefusesABackupOverAFreshStartThatRanForLonger) {
  const auto add_run = [&](sim::Platter& files, uint64_t run, int frames, uint64_t stamp) {
    sim::SimulatedDisk other_disk(world, files, [](const auto& action) { action(); });
    const ServiceOptions other_options{.run = run};
    Store other(other_options, other_disk, {[] {}, {}});
    for (int frame = 0; frame < frames; ++frame) {
      if (frame != 0) other.save_node();  // A frame may hold two stamps.
      other.node().stamp = stamp + frame;
      other.save_node();
      other.flush();
      world.run_for(100ms);
    }
  };
  for (uint64_t run = 1; run <= 40; ++run) {  // The segments' numbers interleave in many ways.
    sim::Platter backup;
    sim::Platter mixed;
    for (const uint64_t stamp : {100, 200}) add_run(backup, run + stamp, 3, stamp);
    for (const uint64_t stamp : {300, 400}) add_run(mixed, run + stamp, 3 + int(run % 5), stamp);
    mixed.merge(backup);
    EXPECT_THAT([&] { sim::replay_copy(world, mixed); },
                ThrowsMessage<Error>(HasSubstr("Empty the directory")));
  }
}

TEST_F(JournalTest, TellsATornTailFromALostFrame) {
  for (int i = 0; i < 4; ++i) append(1);
  const sim::Platter whole = platter;
  first_segment()[store.find(1)->slot(3).location.offset] ^= 1;
  EXPECT_FALSE(replay().lost_frames);
  EXPECT_EQ(replay().replicas.at(1).end(), 3U);

  platter = whole;
  std::fill_n(first_segment().begin() + 2 * kDiskBlock, 2 * kDiskBlock, 0);
  const Replayed replayed = replay();
  EXPECT_TRUE(replayed.lost_frames);
  EXPECT_EQ(replayed.replicas.at(1).standing, Standing::kLost);
  EXPECT_EQ(replayed.replicas.at(1).commit(), 1U) << "what came before is kept";
}

TEST_F(JournalTest, AFlippedBitCostsAtMostThePayloadThatItHits) {
  for (int i = 0; i < 4; ++i) append(1);
  const Location payload = store.find(1)->slot(1).location;
  for (size_t byte = 2 * kDiskBlock; byte < 3 * kDiskBlock; ++byte) {
    first_segment()[byte] ^= 1;
    const Replayed replayed = replay();
    const Replica& replica = replayed.replicas.at(1);
    ASSERT_FALSE(replayed.lost_frames) << byte;
    ASSERT_EQ(replica.standing, Standing::kRestarted) << byte;
    ASSERT_EQ(replica.summary().commit, store.find(1)->mark_at(4)) << byte;
    ASSERT_EQ(replica.unreadable.size(), byte - payload.offset < payload.size ? 1U : 0U) << byte;
    first_segment()[byte] ^= 1;
  }
}

TEST_F(JournalTest, ALostBlockCostsAtMostThePayloadsInIt) {
  for (const size_t bytes : {100, 3900, 9000, 100, 100}) append(1, bytes);
  const sim::Platter whole = platter;
  for (size_t block = 0; block + 1 < first_segment().size() / kDiskBlock; ++block) {
    std::fill_n(first_segment().begin() + block * kDiskBlock, kDiskBlock, 0xff);
    const Replayed replayed = replay();
    ASSERT_FALSE(replayed.lost_frames) << block;
    EXPECT_EQ(replayed.replicas.at(1).summary().commit, store.find(1)->mark_at(5)) << block;
    EXPECT_LE(replayed.replicas.at(1).unreadable.size(), 1U) << block;
    platter = whole;
  }
}

TEST_F(JournalTest, ADamagedFrameAtASegmentsEndCountsIfTheJournalWentOn) {
  for (int i = 0; i < 20; ++i) append(1);
  const Location last = store.find(1)->slot(14).location;
  ASSERT_NE(last.segment, store.find(1)->slot(15).location.segment);
  platter[last.segment][last.offset] ^= 1;
  platter[last.segment + 1] = Bytes(kDiskBlock);  // Left by a run that synced nothing.
  EXPECT_FALSE(replay().lost_frames);
  EXPECT_EQ(replay().replicas.at(1).commit(), 20U);
}

TEST_F(JournalTest, AFrameThatWasTornInItsTrailerAloneOutlivesAFlippedBit) {
  for (int i = 0; i < 3; ++i) append(1);
  const Location last = store.find(1)->slot(2).location;
  std::fill(first_segment().end() - 512, first_segment().end(), 0);
  sim::SimulatedDisk next_disk(world, platter, [](const auto& action) { action(); });
  Store next_run(options, next_disk, {[] {}, [](const std::string&) {}});
  next_run.save_node();
  next_run.flush();
  world.run_for(100ms);
  EXPECT_EQ(replay().replicas.at(1).commit(), 3U);
  platter[last.segment][last.offset] ^= 1;
  const Replayed replayed = replay();
  EXPECT_FALSE(replayed.lost_frames);
  EXPECT_EQ(replayed.replicas.at(1).summary().commit, store.find(1)->mark_at(3));
  EXPECT_EQ(replayed.replicas.at(2).standing, Standing::kRestarted);
}

/// It has one stream of 30 shots, of which 10 are confirmed. Tests run in the project's root.
TEST_F(JournalTest, ReadsTheFirstReleasesJournal) {
  platter.clear();
  for (const auto& file : std::filesystem::directory_iterator("tests/stored/journal-v1"))
    platter[std::stoull(file.path().stem())] = read_file(file);
  const Replayed replayed = replay();
  EXPECT_EQ(replayed.extent.last_damaged_segment, 0U);
  EXPECT_TRUE(replayed.node.knows_all_streams);
  EXPECT_EQ(replayed.node.witnessed.size(), 2U);
  ASSERT_EQ(replayed.replicas.size(), 1U);
  const Replica& replica = replayed.replicas.begin()->second;
  EXPECT_EQ(replica.standing, Standing::kRestarted);
  EXPECT_TRUE(text_of(replica.votes.cursor.cursor.state.view()).ends_with("tally"));
  EXPECT_EQ(replica.start().position().shot, 10U);
  EXPECT_EQ(replica.checkpoint_at(replica.commit()).position().shot, 30U);
  for (Index index = replica.first(); index < replica.end(); ++index)
    EXPECT_TRUE(replica.is_payload(index, disk.read_now(replica.slot(index).location)));
}

TEST_F(JournalTest, NoticesAMissingSegment) {
  for (int i = 0; i < 40; ++i) append(1);
  const sim::Platter whole = platter;
  for (const int segment : {0, 1}) {
    platter = whole;
    platter.erase(std::next(platter.begin(), segment));
    EXPECT_TRUE(replay().lost_frames) << segment;
  }
}

TEST_F(JournalTest, RefusesAnotherVersionNamingBoth) {
  uint8_t* frame = first_segment().data();
  const uint32_t version = 7;
  uint64_t size = 0;
  std::memcpy(&size, frame + 16, sizeof(size));
  const uint64_t sum = checksum({frame + 16, size - 16}, version + platter.begin()->first);
  std::memcpy(frame + 4, &version, sizeof(version));
  std::memcpy(frame + 8, &sum, sizeof(sum));
  EXPECT_THAT([&] { replay(); },
              ThrowsMessage<Error>(HasSubstr("version 7, but this program reads version 1")));
}

TEST_F(JournalTest, ReportsNothingSavedAfterAFailedSync) {
  disk.fails_next_sync = true;
  append(1);
  append(1);
  bool saved = false;
  store.when_saved(*store.find(1), [&] { saved = true; });
  sync();
  EXPECT_EQ(failure, "input/output error");
  EXPECT_FALSE(saved);
}

TEST_F(JournalTest, ChecksPayloadsThatItReadsBack) {
  for (int i = 0; i < 8; ++i) append(1, 3000);
  Replica& replica = *store.find(1);
  ASSERT_FALSE(replica.slot(2).payload);
  const Location location = replica.slot(2).location;
  platter[location.segment][location.offset + 5] ^= 1;
  store.load(replica, 0, [] {});
  sync();

  EXPECT_FALSE(replica.slot(2).payload);
  EXPECT_EQ(store.damaged(), std::set<StreamId>{1});
  store.mend(replica, 2, Blob(Bytes(3000, 3)));
  EXPECT_FALSE(replica.slot(2).payload);
  store.mend(replica, 2, Blob(Bytes(3000, 2)));
  sync();
  EXPECT_TRUE(store.damaged().empty());
  EXPECT_EQ(replica.end(), 8U);
  EXPECT_EQ(disk.read_now(replay().replicas.at(1).slot(2).location), Blob(Bytes(3000, 2)));
}

TEST_F(JournalTest, AnUnreadStreamDoesNotPinTheOthersSpace) {
  Reclaimer reclaimer(options, store);
  for (Round round = 1; round <= 1000; ++round) {
    if (round <= 200 && round % 10 == 0) append(1, 1000);
    append(2, 3000);
    store.release(*store.find(2), {{round, round, 0}, round});
    for (int i = 0; i < 3; ++i) {
      reclaimer.step();
      sync();
    }
    ASSERT_LE(platter.size(), 6U) << round;
  }
  EXPECT_GT(world.counters["segment reused"], 50U);
  const Replayed replayed = replay();
  EXPECT_FALSE(replayed.lost_frames);
  const Replica& unread = replayed.replicas.at(1);
  ASSERT_EQ(unread.commit() - unread.first(), 20U);
  for (Index index = 0; index < 20; ++index) {
    EXPECT_EQ(disk.read_now(unread.slot(index).location), Blob(Bytes(1000, index)));
  }
}

}  // namespace
}  // namespace seamgrid::roundlog
