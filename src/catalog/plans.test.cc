#include "catalog/plans.h"

#include <gmock/gmock.h>

#include <random>

#include "catalog/record.h"
#include "catalog/stripe_sets.h"

namespace seamgrid {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;
using testing::ThrowsMessage;

/// Applies plans to a catalog in memory, as etcd and the store would.
class Plans : public testing::Test {
 protected:
  void found(NodeId nodes, uint32_t replicas) {
    cluster_.replicas = replicas;
    for (NodeId id = 0; id < nodes; ++id) catalog_.apply({.writes = {member(id)}});
  }
  static Member member(NodeId id) { return member_at(id, {"127.0.0.1", uint16_t(7000 + 5 * id)}); }

  void run(const std::function<void(CatalogEdit&)>& plan) {
    while (true) {
      CatalogEdit edit(keys_, catalog_, /*term=*/1, /*writer=*/0);
      plan(edit);
      if (edit.writes_wanted() == 0) return;
      apply(edit.transaction());
    }
  }
  void apply(const EtcdTransaction& transaction) {
    ++revision_;
    std::vector<EtcdEntry> changes;
    for (const EtcdWrite& write : transaction.writes) {
      const uint64_t created = write.existed ? stored_[write.key] : revision_;
      stored_[write.key] = created;
      changes.push_back({write.key, write.value.value_or(""), created, revision_, !write.value});
    }
    catalog_.apply(keys_.update(*catalog_, changes, revision_));
  }
  void create(const std::string& name, const std::string& model = "model") {
    run([&](CatalogEdit& edit) {
      plan_creation({.user = "ada", .name = name, .model_id = model}, kAnyRevision, context_, edit);
    });
  }
  void create_many(int count) {
    for (int index = 0; index < count; ++index)
      create(std::to_string(index), index % 5 == 0 ? "large" : "small");
  }
  void change(const CatalogChange& wanted) {
    run([&](CatalogEdit& edit) { plan_change(wanted, context_, edit); });
  }
  void finish_moves() {
    for (const auto& item : std::map(catalog_->streams)) {
      run([&](CatalogEdit& edit) { plan_end_of_move(item.first, item.second.placement, edit); });
    }
  }

  ClusterFile cluster_;
  PlanContext context_{cluster_};
  CatalogKeys keys_{cluster_};
  IndexedCatalog catalog_;
  std::map<std::string, uint64_t> stored_;
  uint64_t revision_ = 0;
};

TEST_F(Plans, PreferNodesThatHaveJustReturnedToSilentOnes) {
  found(5, 3);
  context_.silent = {0, 1, 2};
  context_.without_quorum = {2};
  context_.near = {{.id = 3, .down = true}};
  create_many(20);
  for (const auto& [id, stream] : catalog_->streams)
    EXPECT_THAT(stream.replicas, testing::Each(testing::Ge(2)));
}

TEST_F(Plans, MakeOnlyJobsStreamsThinAndOnlyOnceEveryNodeKnowsHow) {
  found(5, 0);
  const auto is_thin = [&](StreamRecord wanted) {
    wanted.user = "ada";
    wanted.name = std::to_string(revision_);
    wanted.model_id = "model";
    run([&](CatalogEdit& edit) { plan_creation(wanted, kAnyRevision, context_, edit); });
    return catalog_.stream("ada", wanted.name)->is_thin;
  };
  cluster_.jobs_are_thin = true;
  run([](CatalogEdit& edit) { edit.raise_version(ClusterVersion::k5); });
  EXPECT_FALSE(is_thin({.job_run = 1}));
  run([](CatalogEdit& edit) { edit.raise_version(ClusterVersion::k6); });
  EXPECT_TRUE(is_thin({.job_run = 1}));
  EXPECT_FALSE(is_thin({.is_thin = true}));
  EXPECT_FALSE(is_thin({.job_run = 1, .low_latency = true}));
  cluster_.jobs_are_thin = false;
  EXPECT_FALSE(is_thin({.job_run = 1}));
}

/// With the head of a striped stream.
class StripedPlans : public Plans {
 protected:
  void create_head(uint32_t substreams) {
    run([](CatalogEdit& edit) { edit.raise_version(ClusterVersion::k6); });
    create_record({.user = "ada", .name = "qpu", .model_id = "model", .substreams = substreams});
    head_ = *catalog_.stream("ada", "qpu");
  }
  StreamRecord set(uint64_t number, bool is_end = false) const {
    const SubstreamPlace place{
        "qpu", head_.token, number,
        0,     1,           1,
        0,     is_end,      {.substreams = head_.substreams, .shot_length = 10, .width = 100}};
    return {.user = "ada", .name = substream_name(place), .model_id = "model", .place = place};
  }
  void create_record(const StreamRecord& wanted) {
    run([&](CatalogEdit& edit) { plan_creation(wanted, kAnyRevision, context_, edit); });
  }

  StreamRecord head_;
};

TEST_F(StripedPlans, SubstreamsGoToTheCellsAndDecodersWithFewestOfThem) {
  found(20, 5);
  create_many(7);
  create_head(10);
  create_record(set(0));
  const Cells cells(*catalog_, 5);
  std::set<NodeId> decoders;
  std::vector<int> by_cell(cells.count());
  const std::vector<StripeSet> sets = sets_of(catalog_, head_);
  for (const StreamRecord& substream : sets.at(0)) {
    decoders.insert(substream.replicas.front());
    ++by_cell[cells.index_of(substream.replicas.front())];
  }
  EXPECT_THAT(decoders, SizeIs(10));
  EXPECT_THAT(by_cell, testing::UnorderedElementsAre(3, 3, 2, 2));
}

TEST_F(StripedPlans, ASetIsAddedWholeAndOnlyAfterTheLast) {
  found(3, 0);
  create_head(4);
  EXPECT_THAT([&] { create_record(set(1)); }, ThrowsMessage<Error>(HasSubstr("a newer producer")));
  create_record(set(0));
  // One closes the stream while another adds substreams.
  run([&](CatalogEdit& edit) {
    for (const bool is_end : {true, false}) plan_creation(set(1, is_end), kAnyRevision, context_, edit);
  });
  EXPECT_THAT(sets_of(catalog_, head_), testing::ElementsAre(SizeIs(4), SizeIs(1)));
  EXPECT_THAT([&] { create_record(set(2)); }, ThrowsMessage<Error>(HasSubstr("a newer producer")));
  change(DeleteStreams{{{sets_of(catalog_, head_).at(0).at(2).id, 0}}});
  EXPECT_THAT([&] { create_record(set(0)); }, ThrowsMessage<Error>(HasSubstr("a newer producer")));
  EXPECT_THAT(catalog_->streams, SizeIs(2));
}

TEST_F(StripedPlans, TheLastSetGoesOnlyWithTheHead) {
  found(3, 0);
  create_head(kMostSubstreams);
  for (const uint64_t number : {0, 1, 2}) create_record(set(number));
  const StreamId last = sets_of(catalog_, head_).at(2).at(5).id;
  EXPECT_THAT(
      [&] {
        change(DeleteStreams{{{last, 0}}});
      },
      ThrowsMessage<Error>(HasSubstr("go only with it")));
  change(DeleteStreams{{{head_.id, 0}, {last, 30}}});
  EXPECT_THAT(catalog_->streams, SizeIs(0));
  EXPECT_EQ(catalog_->deleted_rounds, 30);
  EXPECT_THAT([&] { create_record(set(3)); }, ThrowsMessage<Error>(HasSubstr("was deleted")));
}

TEST_F(StripedPlans, EachSubstreamCountsAgainstItsUserButAStreamCanAlwaysBeClosed) {
  found(3, 0);
  cluster_.limits.user.streams = 7;
  EXPECT_THAT([&] { create_head(4); }, ThrowsMessage<Error>(HasSubstr("needs room for 9 streams")));
  create_head(3);
  create_record(set(0));
  create("other");
  EXPECT_THAT([&] { create_record(set(1)); }, ThrowsMessage<Error>(HasSubstr("limit of 7 streams")));
  create_many(2);
  create_record(set(1, /*is_end=*/true));
  EXPECT_THAT(catalog_->streams, SizeIs(8));
}

TEST_F(Plans, SpreadCopiesAndEachModelsDecodingEvenly) {
  found(25, 3);
  create_many(500);
  std::map<NodeId, int> held, large_decoded;
  for (const auto& [id, stream] : catalog_->streams) {
    ASSERT_THAT(std::set(stream.replicas.begin(), stream.replicas.end()), SizeIs(3));
    EXPECT_EQ(stream.placement, id);
    for (const NodeId node : stream.replicas) ++held[node];
    large_decoded[stream.replicas.front()] += stream.model_id == "large";
  }
  for (NodeId node = 0; node < 25; ++node) {
    EXPECT_NEAR(held[node], 60, 2);
    EXPECT_EQ(large_decoded[node], 4);
  }
}

/// The streams that release 0.2.0 opens have no sizes in their records.
class PlansBesideAStreamWithoutSizes : public Plans {
 protected:
  PlansBesideAStreamWithoutSizes() { found(3, 0); }

  OpeningRoom room_for(uint64_t streams) const { return {catalog_->revision, streams * 100, streams * 100}; }
  void open_without_sizes(const std::string& name, const std::string& model, CatalogEdit& edit) const {
    plan_creation({.user = "ada", .name = name, .model_id = model}, kAnyRevision, context_, edit);
  }
  void open(const std::string& name, const OpeningRoom& room, CatalogEdit& edit) const {
    plan_creation(
        {.user = "ada", .name = name, .model_id = "small", .reserved_bytes = 100, .model_bytes = 100},
        kAnyRevision, context_, edit, room);
  }
};

TEST_F(PlansBesideAStreamWithoutSizes, CountOneOfTheSameModelAsTheirOwn) {
  const OpeningRoom stale = room_for(3);
  run([&](CatalogEdit& edit) {
    open_without_sizes("first", "small", edit);
    for (const char* name : {"a", "b", "c"}) open(name, stale, edit);
  });
  run([&](CatalogEdit& edit) { open("after-it", stale, edit); });
  EXPECT_THAT(catalog_->streams, SizeIs(3));
}

TEST_F(PlansBesideAStreamWithoutSizes, FillTheRoomThatWasJudgedAfterIt) {
  run([&](CatalogEdit& edit) { open_without_sizes("large", "large", edit); });
  const OpeningRoom judged_again = room_for(2);
  for (const char* name : {"a", "b", "c"}) run([&](CatalogEdit& edit) { open(name, judged_again, edit); });
  EXPECT_THAT(catalog_->streams, SizeIs(3));
}

TEST_F(PlansBesideAStreamWithoutSizes, CreateNoStreamNearItsLimitBesideANewOneOfAnotherModel) {
  const OpeningRoom stale = room_for(20);
  run([&](CatalogEdit& edit) {
    open_without_sizes("large", "large", edit);
    open("in-its-transaction", stale, edit);
  });
  run([&](CatalogEdit& edit) { open("after-it", stale, edit); });
  EXPECT_THAT(catalog_->streams, SizeIs(1));
}

/// The parameter says whether the streams contend for room for their models, or for their windows.
class RacingPlans : public Plans, public testing::WithParamInterface<bool> {
 protected:
  static constexpr uint64_t kLimit = 1 << 20;

  RacingPlans() {
    found(3, 0);
    Catalog upgraded = *catalog_;
    upgraded.version = kProgramVersion;
    catalog_.replace(std::move(upgraded));
    (GetParam() ? cluster_.limits.user.model_bytes : cluster_.limits.user.bounds.unread_bytes) = kLimit;
  }

  uint64_t taken() const {
    uint64_t bytes = 0;
    for (const auto& [id, stream] : catalog_->streams)
      bytes += GetParam() ? stream.model_bytes : stream.reserved_bytes;
    return bytes;
  }
  OpeningRoom judge() const {
    const UserLimits& limits = cluster_.limits.user;
    OpeningRoom room{catalog_->revision, limits.bounds.unread_bytes, limits.model_bytes};
    (GetParam() ? room.model_bytes : room.unread_bytes) -= std::min(taken(), kLimit);
    return room;
  }
  void open(const std::string& name, uint64_t bytes, const OpeningRoom& room, CatalogEdit& edit) const {
    StreamRecord wanted{.user = "ada", .name = name, .model_id = name, .reserved_bytes = 1, .model_bytes = 1};
    (GetParam() ? wanted.model_bytes : wanted.reserved_bytes) = bytes;
    plan_creation(wanted, kAnyRevision, context_, edit, room);
  }
  /// As etcd does, but blind to the writes' own keys.
  bool commit(const EtcdTransaction& transaction) {
    for (const auto& [key, revision] : written_) {
      for (const std::string& prefix : transaction.unchanged_prefixes) {
        if (key.starts_with(prefix) && revision > transaction.revision) return false;
      }
      for (const auto& [prefix, revisions] : transaction.lenient_prefixes) {
        if (key.starts_with(prefix) && revision > transaction.revision + revisions) return false;
      }
    }
    apply(transaction);
    for (const EtcdWrite& write : transaction.writes) written_[write.key] = revision_;
    return true;
  }
  /// Each is planned by a node of its own before any commits. Returns how many do.
  size_t race(const std::vector<uint64_t>& sizes) {
    std::vector<EtcdTransaction> transactions;
    for (const uint64_t bytes : sizes) {
      CatalogEdit edit(keys_, catalog_, /*term=*/1, /*writer=*/transactions.size());
      open(std::to_string(names_++), bytes, judge(), edit);
      if (edit.writes_wanted() != 0) transactions.push_back(edit.transaction());
    }
    return std::ranges::count_if(transactions, [&](const auto& each) { return commit(each); });
  }

  template <class Step>
  EtcdTransaction planned(const std::string& job, const Step& step, const std::string& user = "ada") const {
    CatalogEdit edit(keys_, catalog_, /*term=*/1, /*writer=*/0);
    plan_change(JobChange{job, step, {Caller::Role::kNode, user}}, context_, edit);
    return edit.transaction();
  }

  std::map<std::string, uint64_t> written_;
  size_t names_ = 0;
};

TEST_P(RacingPlans, CountNewerStreamsByTheirOwnSizes) {
  const OpeningRoom stale = judge();
  run([&](CatalogEdit& edit) {
    open("large", kLimit - 350, stale, edit);
    for (const char* name : {"a", "b"}) open(name, 100, stale, edit);
  });
  run([&](CatalogEdit& edit) {
    for (const char* name : {"c", "d", "e"}) open(name, 100, stale, edit);
  });
  EXPECT_THAT(catalog_->streams, SizeIs(4));
}

TEST_P(RacingPlans, OfSmallStreamsAllCommit) {
  race({1});
  EXPECT_EQ(race(std::vector<uint64_t>(25, 100)), 25);
}

TEST_P(RacingPlans, OfAnySizesKeepWithinTheLimit) {
  std::mt19937_64 random(1);
  race({1});
  for (int attempt = 0; attempt < 60; attempt++) {
    std::vector<uint64_t> sizes(30);
    for (uint64_t& bytes : sizes) bytes = kLimit / 130 >> random() % 3;
    sizes[random() % sizes.size()] = kLimit - taken() - random() % (kLimit >> random() % 8);
    ASSERT_GE(race(sizes), 1);
    race(std::vector<uint64_t>(30, kLimit / 130));
    ASSERT_LE(taken(), kLimit) << attempt;
    DeleteStreams all;
    for (const auto& [id, stream] : catalog_->streams) all.acknowledged[id] = 0;
    change(all);
  }
}

TEST_P(RacingPlans, TakeNoRoomThatARunWasPromisedMeanwhile) {
  const JobRun queued{.tag = 1, .streams = {{"ada", 1}}, .room = {{{"ada", {.in_all = kLimit - 100}}}}};
  ASSERT_TRUE(commit(planned("job", AddRun{"night", false, queued})));
  OpeningRoom room = judge();
  CatalogEdit before(keys_, catalog_, /*term=*/1, /*writer=*/1);
  open("planned-before", 200, room, before);
  const EtcdTransaction overtaken = before.transaction();
  ASSERT_TRUE(commit(planned("job", AdvanceRun{1, RunState::kOpening})));
  EXPECT_FALSE(commit(overtaken));
  run([&](CatalogEdit& edit) { open("judged-before", 200, room, edit); });
  EXPECT_EQ(taken(), 0);
  room.opening_runs = {1};
  run([&](CatalogEdit& edit) { open("judged-after", 50, room, edit); });
  EXPECT_EQ(taken(), 50);
}

TEST_P(RacingPlans, OfJobsKeepWithinTheirOwnersLimit) {
  cluster_.limits.user.model_bytes = kLimit;
  const auto submission = [&](RunTag tag, const std::string& user) {
    const JobFile devices{kLimit / 2 + 1, {std::string(64, 'a')}};
    return planned(std::to_string(tag), AddRun{"night", false, {.tag = tag, .devices = devices}}, user);
  };
  const EtcdTransaction second = submission(2, "ada");
  const EtcdTransaction colleagues = submission(3, "bob");
  ASSERT_TRUE(commit(submission(1, "ada")));
  EXPECT_FALSE(commit(second));
  EXPECT_TRUE(commit(colleagues));
  EXPECT_THAT([&] { submission(2, "ada"); }, ThrowsMessage<Error>(HasSubstr("jobs would take")));
}

TEST_P(RacingPlans, TakeNoStreamThatAnOpeningRunWasPromised) {
  cluster_.limits.user.streams = 4;
  const auto create_for_run = [&](const std::string& name) {
    const StreamRecord wanted{.user = "ada", .name = name, .model_id = "model", .job_run = 1};
    return commit(planned("job", CreateRunStreams{.run = 1, .streams = {wanted}}));
  };
  ASSERT_TRUE(commit(planned("job", AddRun{"night", false, {.tag = 1, .streams = {{"ada", 2}}}})));
  ASSERT_TRUE(commit(planned("job", AdvanceRun{1, RunState::kOpening})));
  create("first");
  ASSERT_TRUE(create_for_run("a"));
  create("second");
  EXPECT_THAT([&] { create("third"); }, ThrowsMessage<Error>(HasSubstr("limit of 4 streams")));
  EXPECT_TRUE(create_for_run("b"));
  EXPECT_THAT(catalog_->streams, SizeIs(4));
}

TEST_P(RacingPlans, ReturnNoRunWithAStreamToTheQueue) {
  const CreateRunStreams creation{
      .run = 1, .streams = {{.user = "ada", .name = "a", .model_id = "model", .job_run = 1}}};
  const auto state = [&] { return catalog_->jobs.at("job").current().state; };
  ASSERT_TRUE(commit(planned("job", AddRun{"night", false, {.tag = 1, .streams = {{"ada", 1}}}})));
  ASSERT_TRUE(commit(planned("job", AdvanceRun{1, RunState::kOpening})));
  const EtcdTransaction late_creation = planned("job", creation);
  ASSERT_TRUE(commit(planned("job", AdvanceRun{1, RunState::kQueued})));
  EXPECT_EQ(state(), RunState::kQueued);
  EXPECT_FALSE(commit(late_creation));

  ASSERT_TRUE(commit(planned("job", AdvanceRun{1, RunState::kOpening})));
  const EtcdTransaction late_return = planned("job", AdvanceRun{1, RunState::kQueued});
  ASSERT_TRUE(commit(planned("job", creation)));
  EXPECT_FALSE(commit(late_return));
  commit(planned("job", AdvanceRun{1, RunState::kQueued}));
  EXPECT_EQ(state(), RunState::kOpening);
}

TEST_P(RacingPlans, QueueARunAgainWhoseRoomProvesToBeTaken) {
  cluster_.limits.user.bounds.unread_bytes = kLimit;
  const auto open_with = [&](RunTag tag, uint64_t bytes) {
    const std::string id = "job" + std::to_string(tag);
    commit(planned(id,
                   AddRun{"night", false, {.tag = tag, .streams = {{"ada", 1}}}}));  // As release 0.2.0 does.
    commit(planned(id, AdvanceRun{tag, RunState::kOpening}));
    const RunRoom room{{{"ada", {.in_all = bytes}}}};
    commit(planned(
        id, CreateRunStreams{tag, {{.user = "ada", .name = id, .model_id = "model", .job_run = tag}}, room}));
    EXPECT_EQ(catalog_->jobs.at(id).current().room, room);
    return catalog_->jobs.at(id).current().state;
  };
  EXPECT_EQ(open_with(1, kLimit - 100), RunState::kOpening);
  EXPECT_EQ(open_with(2, 101), RunState::kQueued);
  EXPECT_EQ(open_with(3, 100), RunState::kOpening);
  EXPECT_THAT(catalog_->streams, SizeIs(2));
  EXPECT_THAT([&] { open_with(4, kLimit + 1); }, ThrowsMessage<Error>(HasSubstr("no room")));
}

INSTANTIATE_TEST_SUITE_P(Rooms, RacingPlans, testing::Bool());

TEST_F(Plans, KeepNewRulesOffUntilEveryNodeHasThem) {
  found(3, 0);
  const auto create_under = [&](uint32_t version, uint8_t rule = 0) {
    const StreamRecord wanted{.user = "ada",
                              .name = std::to_string(version + 10 * rule),
                              .model_id = "model",
                              .rule = rule,
                              .rule_version = version};
    run([&](CatalogEdit& edit) { plan_creation(wanted, kAnyRevision, context_, edit); });
  };
  const auto set_version = [&](ClusterVersion version) {
    Catalog changed = *catalog_;
    changed.version = version;
    catalog_.replace(std::move(changed));
  };
  set_version(ClusterVersion::k5);
  create_under(1);
  create_under(7);
  EXPECT_THAT([&] { create_under(8); }, ThrowsMessage<Error>(HasSubstr("all its nodes are upgraded")));
  EXPECT_THAT([&] { create_under(2, 4); }, ThrowsMessage<Error>(HasSubstr(R"("matching" only once all)")));
  set_version(ClusterVersion::k6);
  create_under(8);
  create_under(2, 4);
  EXPECT_THAT(catalog_->streams, SizeIs(4));
}

TEST_F(Plans, KeepEachStreamWithinACell) {
  found(17, 5);
  create_many(170);
  for (const auto& [id, stream] : catalog_->streams) {
    const auto [lowest, highest] = std::ranges::minmax(stream.replicas);
    EXPECT_THAT(stream.replicas, SizeIs(5));
    EXPECT_EQ(std::min(lowest / 5, 2U), std::min(highest / 5, 2U));
  }
}

class CellPlans : public Plans {
 protected:
  CellPlans() { found(25, 5); }

  /// As a client whose links go to these cells, which report these loads.
  void open(int count, const std::map<NodeId, double>& loads) {
    context_.near.clear();
    for (NodeId node = 0; node < 25; node++) {
      if (loads.contains(node / 5)) context_.near.push_back({node, down.contains(node), loads.at(node / 5)});
    }
    for (int index = 0; index < count; ++index) create(std::to_string(names++));
  }
  std::vector<size_t> streams_by_cell() const {
    std::vector<size_t> counts(5);
    for (const auto& [id, stream] : catalog_->streams) counts[stream.replicas.front() / 5]++;
    return counts;
  }

  std::set<NodeId> down;
  int names = 0;
};

TEST_F(CellPlans, KeepAClientToItsTwoCellsUntilAnotherHasFarFewerStreams) {
  open(200, {{1, 0}, {3, 0}});
  EXPECT_THAT(streams_by_cell(), testing::ElementsAre(0, 100, 0, 100, 0));
  open(1800, {{1, 0}, {3, 0}});
  const auto [fewest, most] = std::ranges::minmax(streams_by_cell());
  EXPECT_LE(most, 1.1 * double(fewest) + 101);
}

TEST_F(CellPlans, ChooseTheLessLoadedCellAndLeaveTwoThatAreFull) {
  open(50, {{1, 0.6}, {3, 0.3}});
  EXPECT_THAT(streams_by_cell(), testing::ElementsAre(0, 0, 0, 50, 0));
  open(30, {{1, 1.2}, {3, 0.9}});
  EXPECT_THAT(streams_by_cell(), testing::ElementsAre(10, 0, 10, 50, 10));
}

TEST_F(CellPlans, BorrowOnlyFromTheNextCellForANodeThatTheClientFindsDown) {
  down = {7, 16, 17, 18};
  open(20, {{1, 0.1}, {3, 0}});
  for (const auto& [id, stream] : catalog_->streams)
    EXPECT_THAT(stream.replicas,
                testing::UnorderedElementsAre(5, 6, 8, 9, AllOf(testing::Ge(10), testing::Lt(15))));
}

TEST_F(Plans, RaiseTheVersionOnlyForAllMembersAndKeepWhatWasCounted) {
  found(3, 0);
  create_many(3);
  const std::map<StreamId, StreamRecord> before = catalog_->streams;
  auto stream = before.begin();
  change(DeleteStreams{{{(stream++)->first, 10}}});
  run([](CatalogEdit& edit) { plan_upgrade({0, 1, 7}, edit); });
  EXPECT_EQ(catalog_->version, kOldestProgram);
  run([](CatalogEdit& edit) { plan_upgrade({0, 1, 2}, edit); });
  EXPECT_EQ(catalog_->version, kProgramVersion);
  change(DeleteStreams{{{(stream++)->first, 5}}});
  EXPECT_THAT(catalog_->streams, testing::ElementsAre(*stream));
  EXPECT_EQ(catalog_->deleted_rounds, 15);
  EXPECT_EQ(catalog_->deleted_streams, 2);
}

TEST_F(Plans, AvoidSilentNodes) {
  found(5, 3);
  context_.silent = {1, 2};
  create_many(20);
  for (const auto& [id, stream] : catalog_->streams) EXPECT_FALSE(stream.is_on(1) || stream.is_on(2));
}

TEST_F(Plans, RefuseBadNamesAndTooManyStreams) {
  found(3, 0);
  EXPECT_THAT([&] { create("two\nlines"); }, ThrowsMessage<Error>(HasSubstr("control character")));
  EXPECT_THAT([&] { create("\xff"); }, ThrowsMessage<Error>(HasSubstr("UTF-8")));
  EXPECT_THAT([&] { create(std::string(201, 'a')); }, ThrowsMessage<Error>(HasSubstr("1 to 200")));
  change(LimitUser{.name = "ada", .streams = 2});
  create_many(2);
  create("1", "small");
  EXPECT_THAT([&] { create("third"); }, ThrowsMessage<Error>(HasSubstr("limit of 2 streams")));
}

TEST_F(Plans, RemoveAMachineOnlyOnceItsStreamsHaveMoved) {
  found(5, 3);
  create_many(300);
  change(DrainNode{4});
  EXPECT_THAT([&] { change(RemoveNode{4}); }, ThrowsMessage<Error>(HasSubstr("must be drained")));
  create("later");
  EXPECT_FALSE(catalog_.stream("ada", "later")->is_on(4));
  finish_moves();
  change(RemoveNode{4});
  EXPECT_THAT(catalog_->members, SizeIs(4));
  for (const auto& [id, stream] : catalog_->streams)
    EXPECT_THAT(stream.replicas, AllOf(SizeIs(3), Not(Contains(4))));
  change(DrainNode{3});
  EXPECT_THAT([&] { change(DrainNode{2}); }, ThrowsMessage<Error>(HasSubstr("streams need 3")));
}

TEST_F(Plans, GiveADrainedMachinesSuccessorEveryStream) {
  found(5, 0);
  create("night");
  change(DrainNode{4});
  finish_moves();
  change(RegisterNode{member(5)});
  change(AdmitNode{5, 4});
  finish_moves();
  EXPECT_THAT(catalog_.stream("ada", "night")->replicas, testing::UnorderedElementsAre(0, 1, 2, 3, 5));
}

// A node of release 0.2.0 never says that it has begun to serve.
TEST_F(Plans, TakeNoAdmittedMachineForANewOne) {
  found(3, 0);
  change(RegisterNode{member(3)});
  EXPECT_TRUE(catalog_->has_never_come(3));
  change(AdmitNode{3});
  EXPECT_FALSE(catalog_->members.at(3).is_new) << "an empty disk would be taken to have lost nothing";
  change(DrainNode{3});
  EXPECT_FALSE(catalog_->has_never_come(3));
}

TEST_F(Plans, TakeNoFounderWithStreamsForOneThatNeverCame) {
  found(3, 0);
  Member founder = member(3);
  founder.is_new = true;
  catalog_.apply({.writes = {founder}});
  create("night");
  change(DrainNode{3});
  EXPECT_FALSE(catalog_->has_never_come(3));
}

TEST_F(Plans, ReplaceNoMachineByAMemberIfTooFewWouldStay) {
  found(3, 0);
  EXPECT_THAT([&] { change(AdmitNode{1, 2}); }, ThrowsMessage<Error>(HasSubstr("streams need 3")));
}

TEST_F(Plans, UndoNothingByAnAdditionThatComesAgain) {
  found(3, 0);
  const AddUser first{"ada", "first", ""};
  change(first);
  change(RevokeUser{"ada"});
  change(first);
  EXPECT_TRUE(catalog_->users.at("ada").revoked);
  change(AddUser{"ada", "second", "first"});
  EXPECT_THROW(change(first), Error);
  EXPECT_EQ(catalog_->users.at("ada").key_id, "second");
}

TEST_F(Plans, LetASlowCommandPassADrainThatOnlyCarriesOn) {
  found(5, 3);
  change(DrainNode{.id = 4, .as_of = catalog_->revision});
  const LimitUser slow{.name = "ada", .streams = 7, .as_of = catalog_->revision};
  change(DrainNode{.id = 4, .as_of = catalog_->revision, .is_repeat = true});
  change(slow);
  EXPECT_EQ(catalog_->users.at("ada").limits.streams, 7);
}

TEST_F(Plans, UndoNoLaterCommandByOneThatComesLate) {
  found(4, 3);
  create_many(8);
  const auto command = [&](auto wanted) {
    wanted.as_of = catalog_->revision;
    change(wanted);
    finish_moves();
    return wanted;
  };
  const auto expect_overtaken = [&](const CatalogChange& late) {
    const Catalog before = *catalog_;
    EXPECT_THAT([&] { change(late); }, ThrowsMessage<Error>(HasSubstr(kOvertaken)));
    EXPECT_EQ(*catalog_, before);
  };
  const AddUser unheard{.name = "ada", .key_id = "lost", .replaces = "", .as_of = catalog_->revision};
  const auto limit = command(LimitUser{.name = "ada", .streams = 5});
  EXPECT_NO_THROW(change(limit));
  command(LimitUser{.name = "ada", .streams = 0});
  expect_overtaken(limit);
  expect_overtaken(unheard);

  const LimitUser given_up{.name = "ada", .streams = 7, .as_of = catalog_->revision};
  command(LimitUser{.name = "ada", .streams = 0});  // It changes nothing.
  expect_overtaken(given_up);

  command(AddUser{"ada", "first"});
  const auto revoke = command(RevokeUser{"ada"});
  command(AddUser{"ada", "second"});
  expect_overtaken(revoke);

  const auto drain = command(DrainNode{.id = 3});
  const auto admit = command(AdmitNode{.id = 3});
  expect_overtaken(drain);
  command(DrainNode{.id = 3});
  expect_overtaken(admit);

  const auto add = command(RegisterNode{member(4)});
  const auto remove = command(RemoveNode{.id = 4});
  expect_overtaken(add);
  command(RegisterNode{member(4)});
  expect_overtaken(remove);
}

class GatheredPlans : public Plans {
 protected:
  /// In the same edits, as a node runs those that come at once. Returns how many are refused.
  size_t change_together(std::vector<CatalogChange> changes) {
    size_t refused = 0;
    run([&](CatalogEdit& edit) {
      refused += std::erase_if(changes, [&](const CatalogChange& wanted) {
        try {
          plan_change(wanted, context_, edit);
          return false;
        } catch (const Error&) {
          return true;
        }
      });
    });
    return refused;
  }
  size_t at_work() const {
    return std::ranges::count_if(catalog_->members, [](const auto& each) { return !each.second.draining; });
  }
};

TEST_F(GatheredPlans, LeaveThreeMachinesAtWork) {
  found(4, 0);
  const uint64_t now = catalog_->revision;
  EXPECT_EQ(change_together({DrainNode{1, now}, DrainNode{2, now}, DrainNode{3, now}}), 2);
  EXPECT_EQ(at_work(), 3);
}

TEST_F(GatheredPlans, GiveAnAddressToOneMachine) {
  found(3, 0);
  EXPECT_EQ(change_together({RegisterNode{member(3)}, RegisterNode{member_at(4, member(3).address())}}), 1);
  EXPECT_THAT(catalog_->members, SizeIs(4));
}

TEST_F(GatheredPlans, SwapASuccessorForOneMachine) {
  found(3, 0);
  change(RegisterNode{member(3)});
  EXPECT_EQ(change_together({AdmitNode{3, 0}, AdmitNode{3, 1}}), 1);
  EXPECT_EQ(at_work(), 3);
}

TEST_F(GatheredPlans, MoveNoStreamToAMachineThatIsRemoved) {
  found(3, 0);
  create("night");
  change(RegisterNode{member(3)});
  EXPECT_EQ(change_together({RemoveNode{3}, AdmitNode{3}}), 1);
  EXPECT_FALSE(catalog_.stream("ada", "night")->is_on(3));
}

TEST_F(GatheredPlans, AdmitNoMachineByARefusedReplacement) {
  found(3, 0);
  change(RegisterNode{member(3)});
  EXPECT_EQ(change_together({AdmitNode{3, 7}}), 1);
  EXPECT_EQ(at_work(), 3);
}

TEST_F(GatheredPlans, KeepAUsersJobsWithinTheLimitOnModels) {
  found(3, 0);
  run([](CatalogEdit& edit) { plan_upgrade({0, 1, 2}, edit); });
  cluster_.limits.user.model_bytes = 250;
  const auto job = [](RunTag tag) {
    JobRun run{.tag = tag};
    run.devices.bytes = 100;
    run.devices.pieces = {std::string(64, 'a')};
    return JobChange{std::to_string(tag), AddRun{.name = "night", .run = run}, {.user = "ada"}};
  };
  EXPECT_EQ(change_together({job(1), job(2), job(3), job(4)}), 2);
  EXPECT_THAT(catalog_->jobs, SizeIs(2));
}

TEST_F(Plans, UndoNoLaterCommandByOneThatCarriesOn) {
  found(5, 0);
  const auto expect_stopped = [&](auto repeat) {
    repeat.as_of = catalog_->revision;
    repeat.is_repeat = true;
    const Catalog before = *catalog_;
    EXPECT_THAT([&] { change(repeat); }, ThrowsMessage<Error>(HasSubstr("a later command")));
    EXPECT_EQ(*catalog_, before);
  };
  change(DrainNode{4});
  expect_stopped(AdmitNode{4});
  change(AdmitNode{4, 3});
  expect_stopped(DrainNode{4});
  EXPECT_NO_THROW(change(AdmitNode{.id = 4, .replaces = 3, .is_repeat = true}));
  change(AdmitNode{3});
  expect_stopped(AdmitNode{4, 3});
}

TEST_F(Plans, RegisterNoMachineOnAnothersPorts) {
  found(3, 0);
  for (const uint16_t port : {6996, 7001, 7014}) {
    const RegisterNode wanted{member_at(3, {"127.0.0.1", port})};
    EXPECT_THAT([&] { change(wanted); }, ThrowsMessage<Error>(HasSubstr("the next four")));
  }
  change(RegisterNode{member_at(4, {"127.0.0.1", 6995})});
  change(RegisterNode{member_at(5, {"127.0.0.2", 7001})});
  EXPECT_THAT(catalog_->members, SizeIs(5));
}

TEST_F(Plans, NeverRedirectAMove) {
  found(3, 0);
  create("night");
  change(RegisterNode{member(3)});
  change(RegisterNode{member(4)});
  change(AdmitNode{3, 0});
  const StreamRecord moving = *catalog_.stream("ada", "night");
  EXPECT_THAT(moving.moving_to, testing::UnorderedElementsAre(1, 2, 3));
  change(AdmitNode{4});
  run([&](CatalogEdit& edit) { plan_end_of_move(moving.id, moving.placement - 1, edit); });
  EXPECT_EQ(*catalog_->stream(moving.id), moving);
  finish_moves();
  change(AdmitNode{4});
  finish_moves();
  EXPECT_THAT(catalog_->stream(moving.id)->replicas, testing::UnorderedElementsAre(1, 2, 3, 4));
}

TEST(Record, TellsDamageFromAnotherFormat) {
  std::string record = write_record(User{.name = "ada"});
  record[record.find("ada")] = 'i';
  EXPECT_THAT([&] { read_record<User>(record); }, ThrowsMessage<Error>(HasSubstr("checksum")));
  const Bytes newer = pack(RecordEnvelope{.format = 9, .checksum = checksum({}, 9)});
  EXPECT_THAT([&] { read_record<User>(text_of(newer)); },
              ThrowsMessage<UnreadableFormat>(HasSubstr("format 9, but this program reads up to format 6")));
}

}  // namespace
}  // namespace seamgrid
