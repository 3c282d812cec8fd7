#include "catalog/plans.h"

#include <gmock/gmock.h>

#include "catalog/record.h"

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
      ++revision_;
      std::vector<EtcdEntry> changes;
      for (const EtcdWrite& write : edit.transaction().writes) {
        const uint64_t created = write.existed ? stored_[write.key] : revision_;
        stored_[write.key] = created;
        changes.push_back({write.key, write.value.value_or(""), created, revision_, !write.value});
      }
      catalog_.apply(keys_.update(*catalog_, changes, revision_));
    }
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

TEST_F(Plans, CreateNoStreamNearItsLimitBesideANewOneOfUnknownSize) {
  found(3, 0);
  const auto open = [&](const std::string& name, const OpeningRoom& room, CatalogEdit& edit) {
    plan_creation({.user = "ada", .name = name, .model_id = "small"}, kAnyRevision, context_, edit, room);
  };
  const OpeningRoom stale{catalog_->revision, 20};
  run([&](CatalogEdit& edit) {
    plan_creation({.user = "ada", .name = "large", .model_id = "large"}, kAnyRevision, context_, edit);
    open("in-its-transaction", stale, edit);
  });
  run([&](CatalogEdit& edit) { open("after-it", stale, edit); });
  EXPECT_THAT(catalog_->streams, SizeIs(1));
  const OpeningRoom judged_again{catalog_->revision, 2};
  for (const char* name : {"a", "b", "c"}) run([&](CatalogEdit& edit) { open(name, judged_again, edit); });
  EXPECT_THAT(catalog_->streams, SizeIs(3));
}

TEST_F(Plans, KeepNewRulesOffUntilEveryNodeHasThem) {
  found(3, 0);
  const auto create_under = [&](uint32_t version) {
    const StreamRecord wanted{
        .user = "ada", .name = std::to_string(version), .model_id = "model", .rule_version = version};
    run([&](CatalogEdit& edit) { plan_creation(wanted, kAnyRevision, context_, edit); });
  };
  const auto set_version = [&](ClusterVersion version) {
    Catalog changed = *catalog_;
    changed.version = version;
    catalog_.replace(std::move(changed));
  };
  set_version(ClusterVersion::k1);
  create_under(1);
  EXPECT_THAT([&] { create_under(2); }, ThrowsMessage<Error>(HasSubstr("all its nodes are upgraded")));
  set_version(ClusterVersion::k2);
  create_under(2);
  EXPECT_THAT(catalog_->streams, SizeIs(2));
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
  EXPECT_FALSE(catalog_->upgraded());
  run([](CatalogEdit& edit) { plan_upgrade({0, 1, 2}, edit); });
  EXPECT_TRUE(catalog_->upgraded());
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

TEST_F(Plans, ReplaceNoMachineByAMemberIfTooFewWouldStay) {
  found(3, 0);
  EXPECT_THAT([&] { change(AdmitNode{1, 2}); }, ThrowsMessage<Error>(HasSubstr("streams need 3")));
}

TEST_F(Plans, RefuseLimitsThatTheFirstReleaseWouldErase) {
  found(3, 0);
  const LimitUser cores{.name = "ada", .cores = 1};
  EXPECT_THAT([&] { change(cores); }, ThrowsMessage<Error>(HasSubstr("all nodes are upgraded")));
  run([](CatalogEdit& edit) { plan_upgrade({0, 1, 2}, edit); });
  change(cores);
  EXPECT_EQ(catalog_->users.at("ada").limits.cores, 1);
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
              ThrowsMessage<UnreadableFormat>(HasSubstr("format 9, but this program reads up to format 2")));
}

}  // namespace
}  // namespace seamgrid
