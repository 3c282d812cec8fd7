#include "node/admission.h"

#include <gmock/gmock.h>

#include "rounds/batch.h"

namespace seamgrid {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr Bounds kUser{400, 4000};

struct AdmissionTest : testing::Test {
  void add(StreamId id, const std::string& user, uint64_t undecoded, uint64_t unread) {
    admission.add({.id = id, .user = user}, kUser);
    admission.hold(id, {.undecoded_bytes = undecoded, .unread_bytes = unread, .within_reserve = false});
  }
  std::string bound(StreamId id) const { return admission.judge(id, 1).value_or(BoundReached{}).bound; }
  std::string refusal(const StreamRecord& stream, uint64_t reserve, uint64_t model_bytes = 0) const {
    const UserLimits limits{.bounds = kUser, .model_bytes = 500};
    return admission.check_room(stream, limits, reserve, model_bytes).value_or(NoRoom{}).reason;
  }

  Admission admission{{.stream = {100, 1000}, .node = {1000, 10'000}}};
};

TEST_F(AdmissionTest, NamesAStreamsOwnBounds) {
  add(1, "ada", 99, 999);
  EXPECT_EQ(bound(1), "");
  add(1, "ada", 100, 999);
  EXPECT_EQ(bound(1), "undecoded_bytes of the stream (100)");
  add(1, "ada", 0, 1000);
  EXPECT_EQ(bound(1), "unread_bytes of the stream (1000)");
  EXPECT_GT(admission.judge(1, 1)->retry_after, Duration::zero());
}

TEST_F(AdmissionTest, AnUnfinishedWindowEndsAtTwiceItsStreamsBound) {
  for (const auto& [own, most] : {std::pair<uint64_t, uint64_t>{5 << 20, 10 << 20}, {1000, 2000}}) {
    Admission roomy{{.stream = {100, own}, .node = {1000, 1 << 30}}};
    roomy.add({.id = 1, .user = "ada"}, {400, 1 << 30});
    roomy.hold(1, {.unread_bytes = most - 1, .needs_more_rounds = true});
    EXPECT_FALSE(roomy.judge(1, 1));
    roomy.hold(1, {.unread_bytes = most, .needs_more_rounds = true});
    const BoundReached reached = roomy.judge(1, 1).value_or(BoundReached{});
    EXPECT_THAT(reached.bound, HasSubstr("unread_bytes of the stream"));
    EXPECT_TRUE(reached.is_hopeless);
  }
}

TEST_F(AdmissionTest, ACallIsAdmittedWholeButOnlySoFarPastTheBounds) {
  constexpr uint64_t kMib = 1 << 20;
  Admission roomy{{.stream = {100, kMib}, .node = {1000, 1 << 30}}};
  roomy.add({.id = 1, .user = "ada"}, {400, 2 * kMib});
  roomy.add({.id = 2, .user = "ada"}, {400, 2 * kMib});
  roomy.add({.id = 3, .user = "bob"}, {400, 2 * kMib});
  EXPECT_FALSE(roomy.judge_call(1, 17 * kMib, {{2, 17 * kMib}, {3, 17 * kMib}}));
  EXPECT_TRUE(roomy.judge_call(1, 17 * kMib, {{2, 17 * kMib + 1}}));
  EXPECT_TRUE(roomy.judge_call(1, UINT64_MAX).value_or(BoundReached{}).is_hopeless);
  roomy.hold(1, {.unread_bytes = 32 * kMib, .within_reserve = false});
  EXPECT_FALSE(roomy.judge_call(1, 1).value_or(BoundReached{.is_hopeless = true}).is_hopeless);
  EXPECT_FALSE(roomy.judge(1, kMib, /*of_call=*/true));
  EXPECT_TRUE(roomy.judge(1, kMib + 1, /*of_call=*/true));
}

TEST_F(AdmissionTest, UsersWhoseUnfinishedWindowsFillTheNodeHearThatNoReadingHelps) {
  constexpr uint64_t kMib = 1 << 20;
  Admission node{{.stream = {100, 500 * kMib}, .node = {1000, 32 * kMib}}};
  node.add({.id = 1, .user = "ada"}, {400, 500 * kMib});
  node.add({.id = 2, .user = "bob"}, {400, 500 * kMib});
  for (const bool is_unfinished : {false, true}) {
    const BoundReached opposite{.is_hopeless = !is_unfinished};
    node.hold(1, {.unread_bytes = 20 * kMib, .needs_more_rounds = true});
    node.hold(2, {.unread_bytes = 20 * kMib, .needs_more_rounds = is_unfinished});
    EXPECT_FALSE(node.judge_call(1, kMib));
    EXPECT_EQ(node.judge_call(1, 5 * kMib).value_or(opposite).is_hopeless, is_unfinished);
    node.hold(2, {.unread_bytes = 44 * kMib, .needs_more_rounds = is_unfinished});
    EXPECT_EQ(node.judge(1, kMib).value_or(opposite).is_hopeless, is_unfinished);
  }
  node.add({.id = 3, .user = "cy"}, {400, 500 * kMib});
  node.hold(3, {.reserved_bytes = 1000, .needs_more_rounds = true});
  EXPECT_FALSE(node.judge(3, kMib).value_or(BoundReached{.is_hopeless = true}).is_hopeless);
}

TEST(Admission, OnlyRoundsKeepACallOut) {
  constexpr uint64_t kMib = 1 << 20;
  for (const auto& [users_bound, nodes_bound] :
       {std::pair{500 * kMib, 128 * kMib}, {128 * kMib, 500 * kMib}}) {
    Admission node{{.stream = {100, 500 * kMib}, .node = {1000, nodes_bound}}};
    for (const StreamId id : {1, 2}) node.add({.id = id, .user = "ada"}, {400, users_bound});
    node.hold(1, {.reserved_bytes = kMib, .needs_more_rounds = true});
    node.hold(2, {.reserved_bytes = 126 * kMib, .needs_more_rounds = true});
    EXPECT_FALSE(node.judge_call(1, 60 * kMib));
    node.hold(1, {.unread_bytes = 56 * kMib, .reserved_bytes = kMib, .within_reserve = false});
    EXPECT_FALSE(node.judge(1, 4 * kMib, /*of_call=*/true));

    node.hold(1, {.reserved_bytes = kMib, .needs_more_rounds = true});
    node.hold(2, {.unread_bytes = 126 * kMib, .reserved_bytes = kMib, .needs_more_rounds = true});
    EXPECT_FALSE(node.judge_call(1, 60 * kMib).value_or(BoundReached{.is_hopeless = true}).is_hopeless);
  }
}

TEST(Admission, ALargeCallIsHopelessOnlyForAUserWhoTakesHerShareOfTheNode) {
  constexpr uint64_t kMib = 1 << 20;
  Admission node{{.stream = {100, 500 * kMib}, .node = {1000, 64 * kMib}}};
  node.add({.id = 1, .user = "ada"}, {400, 500 * kMib});
  node.add({.id = 2, .user = "bob"}, {400, 500 * kMib});
  node.hold(1, {.unread_bytes = 60 * kMib, .needs_more_rounds = true});
  node.hold(2, {.unread_bytes = kMib, .needs_more_rounds = true});
  EXPECT_TRUE(node.judge_call(1, 10 * kMib).value_or(BoundReached{}).is_hopeless);
  EXPECT_FALSE(node.judge_call(2, 10 * kMib).value_or(BoundReached{.is_hopeless = true}).is_hopeless);
}

TEST_F(AdmissionTest, ABatchThatFillsTheBoundAndIsMostlyReadLetsItsLastWindowEnd) {
  add(1, "ada", 0, 0);
  const auto bound_with = [&](Holding holding) {
    admission.hold(1, holding);
    return bound(1);
  };
  EXPECT_EQ(bound_with({.unread_bytes = 1500, .holds_read_rounds = true}), "");
  for (const Holding& full :
       {Holding{.unread_bytes = 1500},
        Holding{.unread_bytes = 1500, .within_reserve = false, .holds_read_rounds = true},
        Holding{.unread_bytes = 5 << 20, .holds_read_rounds = true}}) {
    EXPECT_EQ(bound_with(full), "unread_bytes of the stream (1000)");
  }
}

TEST_F(AdmissionTest, DeadConsumersStopBeforeTheirUsersLiveOnes) {
  for (const StreamId dead : {1, 2, 3, 4}) add(dead, "ada", 0, 800);
  add(5, "ada", 10, 100);
  EXPECT_EQ(bound(1), "unread_bytes of the user (4000)");
  EXPECT_EQ(bound(5), "");
  admission.remove(2);
  EXPECT_EQ(bound(1), "");
}

TEST_F(AdmissionTest, HogsCannotCrowdOutALightUser) {
  // Each hog's stream takes all that it is given.
  std::map<StreamId, uint64_t> held;
  for (int turn = 0; turn < 1000; turn++) {
    for (StreamId id = 1; id <= 40; id++) {
      if (turn == 0 || !admission.judge(id, 1)) add(id, "hog" + std::to_string(id % 5), held[id]++, 0);
    }
    add(100, "ada", 30, 0);
    ASSERT_EQ(bound(100), "");
  }
  EXPECT_EQ(bound(1), "undecoded_bytes of the node (1000)");
}

TEST_F(AdmissionTest, AnOverloadedUsersStreamsEachKeepAShortBacklog) {
  for (StreamId id = 1; id <= 4; id++) add(id, "hog", 80, 0);
  for (StreamId id = 1; id <= 4; id++) add(id, "hog", 26, 0);
  EXPECT_EQ(bound(1), "undecoded_bytes of the user (400)");
  add(1, "hog", 25, 0);
  EXPECT_EQ(bound(1), "");
  for (StreamId id = 1; id <= 4; id++) add(id, "hog", 10, 0);
  add(1, "hog", 80, 0);
  EXPECT_EQ(bound(1), "");
}

TEST_F(AdmissionTest, HalfFilledWindowsAreAlwaysFinished) {
  for (StreamId id = 1; id <= 20; id++) add(id, "ada", 90, 900);
  admission.hold(1,
                 {.undecoded_bytes = 90, .unread_bytes = 900, .reserved_bytes = 950, .within_reserve = true});
  EXPECT_EQ(bound(1), "");
  EXPECT_NE(bound(2), "");
}

TEST_F(AdmissionTest, WindowsMayOutgrowTheirEstimateOnlyToTwiceASharedBound) {
  for (StreamId id = 1; id <= 8; id++) add(id, "ada", 0, 900);
  admission.add({.id = 9, .user = "ada"}, kUser);
  admission.hold(9, {.unread_bytes = 799, .reserved_bytes = 100, .within_reserve = true});
  EXPECT_EQ(bound(9), "");
  admission.hold(9, {.unread_bytes = 800, .reserved_bytes = 100, .within_reserve = true});
  EXPECT_EQ(bound(9), "unread_bytes of the user (4000)");
}

TEST_F(AdmissionTest, AWindowIsHopelessUnlessReadingWouldGiveItRoom) {
  const auto is_hopeless_beside = [&](RunTag run, RunTag others_run, const Holding& other) {
    Admission node{{.stream = {100, 1 << 20}, .node = {1000, 1 << 20}}};
    node.add({.id = 1, .user = "ada", .job_run = run}, kUser);
    node.add({.id = 2, .user = "ada", .job_run = others_run}, kUser);
    node.hold(1, {.unread_bytes = 2 * kUser.unread_bytes - 100, .needs_more_rounds = true});
    node.hold(2, other);
    return node.judge(1, 1).value().is_hopeless;
  };
  EXPECT_TRUE(is_hopeless_beside(0, 0, {.reserved_bytes = 100}));
  EXPECT_TRUE(is_hopeless_beside(7, 8, {.reserved_bytes = 100, .needs_more_rounds = true}));
  const Holding readable{.unread_bytes = 100, .reserved_bytes = 99};
  EXPECT_FALSE(is_hopeless_beside(0, 0, readable));
  EXPECT_FALSE(is_hopeless_beside(0, 8, readable));
  EXPECT_FALSE(is_hopeless_beside(7, 8, readable));
  EXPECT_TRUE(is_hopeless_beside(7, 0, readable));
}

TEST(Admission, AJobThatIsOverTheNodesBoundByItselfIsHopelessBesideAnotherUser) {
  for (const uint64_t held : {999, 1000}) {
    Admission node{{.stream = {100, 1 << 20}, .node = {1000, 1000}}};
    node.add({.id = 1, .user = "ada", .job_run = 7}, kUser);
    node.add({.id = 2, .user = "bob"}, kUser);
    node.hold(1, {.unread_bytes = held, .needs_more_rounds = true});
    node.hold(2, {.reserved_bytes = 2000 - held});
    EXPECT_EQ(node.judge(1, 1).value().is_hopeless, held == 1000);
  }
}

TEST_F(AdmissionTest, NoClaimTakesAUserOrAStreamPastItsUnreadBytes) {
  std::map<StreamId, uint64_t> held;
  uint64_t total = 0;
  for (const StreamId streams : {1, 100}) {
    for (int turn = 0; turn < 1000; turn++) {
      const StreamId id = 1 + turn % streams;
      add(id, "liar", 0, held[id]);
      EXPECT_FALSE(admission.take_on_trust(id, Admission::kTrustedBytes));
      if (!admission.take_on_trust(id, 50)) continue;
      total += 50;
      add(id, "liar", 0, held[id] += 50);
    }
    EXPECT_EQ(total, streams == 1 ? 1000 : kUser.unread_bytes);
  }
}

TEST_F(AdmissionTest, ClaimsWithinTheReserveStopAtTwiceTheUsersBound) {
  for (const uint64_t batch : {50, 1 << 20}) {
    std::map<StreamId, uint64_t> held;
    uint64_t total = 0;
    for (StreamId id = 1; id <= 100; id++) admission.add({.id = id, .user = "liar"}, kUser);
    for (int turn = 0; turn < 10'000; turn++) {
      const StreamId id = 1 + turn % 100;
      admission.hold(id, {.unread_bytes = held[id], .reserved_bytes = 10, .within_reserve = true});
      if (!admission.take_on_trust(id, batch)) continue;
      total += batch;
      admission.hold(id, {.unread_bytes = held[id] += batch, .reserved_bytes = 10, .within_reserve = true});
    }
    EXPECT_GE(total, kUser.unread_bytes);
    EXPECT_LE(total, 2 * kUser.unread_bytes + batch);
    for (StreamId id = 1; id <= 100; id++) admission.remove(id);
  }
}

TEST(Admission, AUserWhoClaimsEverythingGetsOnlySoFar) {
  constexpr uint64_t kBatch = 1 << 20;
  Admission admission({});
  std::map<StreamId, uint64_t> held;
  const auto hold = [&](StreamId id) {
    admission.hold(id, {.undecoded_bytes = held[id], .unread_bytes = held[id], .within_reserve = false});
  };
  for (StreamId id = 1; id <= 100; id++) {
    admission.add({.id = id, .user = "liar"}, {.undecoded_bytes = 400, .unread_bytes = 1 << 30});
    held[id] = 100;
    hold(id);
  }
  uint64_t total = 0;
  for (int turn = 0; turn < 1000; turn++) {
    const StreamId id = 1 + turn % 100;
    if (!admission.take_on_trust(id, kBatch)) continue;
    total += kBatch;
    held[id] += kBatch;
    hold(id);
  }
  EXPECT_EQ(total, Admission::kTrustedBytes);

  // Trust comes back as the rounds are deleted or read.
  admission.remove(3);
  EXPECT_TRUE(admission.take_on_trust(4, kBatch));
  EXPECT_FALSE(admission.take_on_trust(4, kBatch));
  for (auto& [id, bytes] : held) {
    bytes = 0;
    if (id != 3) hold(id);
  }
  held[4] = 1000;
  hold(4);
  ASSERT_TRUE(admission.judge(4, 1));
  EXPECT_TRUE(admission.take_on_trust(4, Admission::kTrustedBytes));
}

TEST_F(AdmissionTest, OpeningNeedsRoomBesideOthersReserves) {
  for (StreamId id = 1; id <= 4; id++) {
    EXPECT_EQ(refusal({.user = "ada"}, 900), "");
    admission.add({.id = id, .user = "ada"}, kUser);
    admission.hold(id, {.reserved_bytes = 900});
  }
  EXPECT_THAT(refusal({.user = "ada"}, 900), HasSubstr("user holds 3600 of its 4000"));
  EXPECT_EQ(refusal({.user = "bob"}, 900), "");
  EXPECT_THAT(refusal({.user = "bob"}, 1001), HasSubstr("stream"));
}

TEST_F(AdmissionTest, EachModelOfAUserCountsOnceUntilItsLastStreamIsDeleted) {
  for (StreamId id = 1; id <= 4; id++) {
    admission.add({.id = id, .user = "ada", .model_id = id <= 2 ? "a" : "b"}, kUser);
    admission.set_model_bytes(id, 200);
  }
  EXPECT_EQ(refusal({.user = "ada", .model_id = "c"}, 0, 100), "");
  EXPECT_EQ(refusal({.user = "ada", .model_id = "a"}, 0, 200), "");
  EXPECT_EQ(refusal({.user = "bob", .model_id = "c"}, 0, 200), "");
  admission.remove(1);
  EXPECT_THAT(refusal({.user = "ada", .model_id = "c"}, 0, 200),
              HasSubstr("600 bytes, over the limit of 500"));
  admission.remove(2);
  EXPECT_EQ(refusal({.user = "ada", .model_id = "c"}, 0, 200), "");
}

TEST_F(AdmissionTest, ASmallDiskStopsAHogFirstAndSendsOpenersElsewhere) {
  add(1, "hog", 0, 800);
  add(2, "ada", 0, 50);
  EXPECT_EQ(bound(1), "");
  admission.set_disk_room(4000);
  EXPECT_EQ(bound(1), "unread_bytes of the node's disk (1000)");
  EXPECT_EQ(bound(2), "");
  EXPECT_THAT(admission.check_room({.user = "bob"}, {kUser}, 200, 0),
              Optional(testing::Field(&NoRoom::on_this_disk, true)));
  admission.set_disk_room(1 << 20);
  EXPECT_EQ(bound(1), "");
}

TEST_F(AdmissionTest, ADiskThatShrinksBelowWhatAHogHoldsLeavesOthersAPartOfWhatIsFree) {
  add(1, "hog", 0, 900);
  add(2, "hog", 0, 900);
  admission.set_disk_room(1800 + 1600, 1600);
  EXPECT_EQ(refusal({.user = "ada"}, 100), "");
  EXPECT_EQ(admission.room_for({.user = "ada"}, {kUser}).unread_bytes, 100);
  EXPECT_THAT(refusal({.user = "ada"}, 101), HasSubstr("disk is too full"));
  EXPECT_THAT(refusal({.user = "hog"}, 1), HasSubstr("disk is too full"));
  add(3, "ada", 0, 49);
  EXPECT_EQ(bound(3), "");
  EXPECT_EQ(bound(1), "unread_bytes of the node's disk (850)");
  add(3, "ada", 0, 50);
  EXPECT_EQ(bound(3), "unread_bytes of the node's disk (850)");
  add(3, "ada", 0, 1);
  admission.set_disk_room(1800, 0);
  EXPECT_EQ(bound(3), "unread_bytes of the node's disk (450)");
}

TEST_F(AdmissionTest, AStalledConsumerThatReturnsGetsNobodyElseRefused) {
  add(1, "stalled", 900, 900);
  add(2, "stalled", 900, 900);
  add(3, "stalled", 5, 5);
  add(4, "ada", 20, 20);
  EXPECT_NE(bound(1), "");
  EXPECT_EQ(bound(3), "");
  EXPECT_EQ(bound(4), "");
}

TEST_F(AdmissionTest, BackgroundStreamsYieldFirst) {
  add(1, "ada", 60, 0);
  admission.add({.id = 2, .user = "ada", .background = true}, kUser);
  admission.hold(2, {.undecoded_bytes = 60, .within_reserve = false});
  EXPECT_EQ(bound(1), "");
  EXPECT_EQ(bound(2), "undecoded_bytes of the user (100)");
}

}  // namespace
}  // namespace seamgrid
