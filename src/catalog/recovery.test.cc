#include "catalog/recovery.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "catalog/edit.h"
#include "catalog/history.h"
#include "catalog/plans.h"
#include "catalog/record.h"

namespace seamgrid {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Both histories begin with this term and stream.
Catalog trunk() {
  return {.revision = 1000,
          .users = {{"ada", {.name = "ada", .key_id = "key"}}},
          .streams = {{512, {.id = 512, .user = "ada", .name = "first", .placement = 512, .token = 1}}},
          .founding = "founding",
          .identity = 7,
          .lineage = {.terms = {{.number = 2, .id = 20, .first_revision = 384}}}};
}

/// The trunk, continued under a new leader, which creates one stream.
Catalog branch(uint64_t term_id, StreamId id, const std::string& name, uint64_t revision) {
  Catalog catalog = trunk();
  catalog.revision = revision;
  catalog.lineage.terms.push_back({.number = 3, .id = term_id, .first_revision = 1024});
  catalog.streams[id] = {.id = id, .user = "ada", .name = name, .placement = id, .token = term_id};
  return catalog;
}

TEST(Ancestry, AForkStaysAForkWhenItsRevisionCatchesUp) {
  const Catalog ours = branch(31, 1024, "ours", 2000);
  EXPECT_EQ(ancestry(trunk(), ours), Ancestry::kDescendant);
  EXPECT_EQ(ancestry(ours, trunk()), Ancestry::kDiverged);
  EXPECT_EQ(ancestry(ours, branch(32, 1024, "theirs", 9000)), Ancestry::kDiverged);
  Catalog further_in_the_same_term = trunk();
  further_in_the_same_term.revision = 1500;
  EXPECT_EQ(ancestry(further_in_the_same_term, ours), Ancestry::kDiverged);
}

TEST(Ancestry, ACopyFromBeforeTheTermsThatAnEarlierReleaseKeptIsAnAncestor) {
  Catalog much_later = trunk();
  much_later.revision = 90000;
  much_later.lineage.terms.assign(Lineage::kTermsOfEarlierReleases,
                                  {.number = 50, .id = 5, .first_revision = 80000});
  EXPECT_EQ(ancestry(trunk(), much_later), Ancestry::kDescendant);
  much_later.identity = 8;
  EXPECT_EQ(ancestry(trunk(), much_later), Ancestry::kForeign);
}

TEST(Ancestry, RecordsMustAgreeWithTheCopy) {
  Catalog later = branch(31, 1024, "ours", 2000);
  check_records_agree(later, trunk());
  later.streams.at(512).name = "firsu";
  EXPECT_THAT([&] { check_records_agree(trunk(), later); }, ThrowsMessage<Error>(HasSubstr("stream 512")));
  later.streams.erase(512);
  EXPECT_THAT([&] { check_records_agree(trunk(), later); },
              ThrowsMessage<Error>(HasSubstr("nobody deleted")));
  later.deleted_streams = 1;
  check_records_agree(trunk(), later);
}

TEST(Rebuild, KeepsBothSidesOfAForkAndEveryRevocation) {
  Catalog shorter = branch(31, 1024, "same name", 2000);
  shorter.streams[1152] = {.id = 1152, .user = "ada", .name = "same id", .token = 9};
  shorter.users.at("ada").revoked = true;
  const Catalog longer = branch(32, 1152, "same name", 3000);
  const auto [catalog, source, ids, renamed, runs_left_out, replaced, on_strangers, limits] =
      rebuild_catalog({{0, shorter}, {1, longer}, {2, {}}}, recovery_base(3000));

  EXPECT_EQ(source, 1);
  EXPECT_EQ(catalog.streams.at(ids.at(9)).name, "same id");
  EXPECT_EQ(catalog.streams.at(1152), longer.streams.at(1152));
  EXPECT_EQ(catalog.streams.at(1024).name, "recovered-1024");
  EXPECT_TRUE(catalog.users.at("ada").revoked);
  EXPECT_EQ(ancestry(longer, catalog), Ancestry::kRecovered);
  EXPECT_TRUE(catalog.deleted(2048));
  EXPECT_FALSE(catalog.deleted(3072)) << "an absent node may hold its rounds";
}

TEST(Rebuild, KeepsStreamsThatOnlyAJournalNamesUntilTheyAreDeleted) {
  const StreamRecord late{.id = 1152, .user = "ada", .name = "late", .placement = 1152, .token = 2};
  const StreamRecord deleted{.id = 640, .user = "ada", .name = "deleted", .placement = 640, .token = 3};
  Catalog catalog = rebuild_catalog({{0, trunk()}}, recovery_base(1000), {{0, {late, deleted}}}).catalog;
  EXPECT_THAT(catalog.streams, ElementsAre(testing::Key(512), testing::Pair(1152, late)));
  catalog.streams.erase(1152);
  EXPECT_TRUE(catalog.deleted(1152));
  EXPECT_FALSE(catalog.deleted(1151) || catalog.deleted(1153));
}

Catalog recovered_from(const std::map<NodeId, Catalog>& copies,
                       const std::vector<StreamRecord>& journal = {}) {
  return rebuild_catalog(copies, recovery_base(copies.at(0).revision), {{0, journal}}).catalog;
}

TEST(Rebuild, GivesANewIdOnceToAStreamWhoseIdAnotherHistoryGaveOut) {
  const Catalog ours = branch(31, 1024, "ours", 2000);
  const Catalog theirs = branch(32, 1024, "theirs", 3000);
  const StreamRecord in_journal = ours.with_origin(ours.streams.at(1024));
  const Catalog at_once = recovered_from({{0, theirs}, {1, ours}}, {in_journal});
  for (Catalog catalog : {at_once, recovered_from({{0, at_once}, {1, ours}}, {in_journal}),
                          recovered_from({{0, recovered_from({{0, theirs}})}}, {in_journal})}) {
    ASSERT_EQ(catalog.streams.size(), 3U);
    EXPECT_EQ(catalog.streams.at(1024), theirs.streams.at(1024));
    const StreamRecord kept = catalog.with_origin(catalog.streams.rbegin()->second);
    EXPECT_EQ(std::tie(kept.name, kept.token), std::tie(in_journal.name, in_journal.token));
    EXPECT_FALSE(theirs.deleted(kept.id));
    catalog.streams.erase(kept.id);
    EXPECT_TRUE(catalog.deleted(kept));
  }
}

TEST(Rebuild, LeavesARunOneStreamForEachOfItsPlaces) {
  for (const StreamId other_id : {1024, 1152}) {
    for (const uint64_t longer : {31, 32}) {
      std::map<NodeId, Catalog> copies{{0, branch(31, 1024, "job/0", 3000)},
                                       {1, branch(32, other_id, "job/0", 2000)}};
      for (auto& [node, copy] : copies) copy.streams.rbegin()->second.job_run = 5;
      RebuiltCatalog rebuilt = rebuild_catalog(copies, recovery_base(3000));
      keep_longest_streams_of_runs(rebuilt, {{longer, 100}});
      const IndexedCatalog catalog(rebuilt.catalog);
      EXPECT_EQ(catalog.counts().of_jobs(), 1U);
      const StreamRecord& kept = *catalog.stream("ada", "job/0");
      EXPECT_TRUE(kept.token == longer && kept.job_run == 5);
      const Catalog& shorter = copies.at(longer == 31 ? 1 : 0);
      EXPECT_GT(kept.id, shorter.streams.rbegin()->first);
      EXPECT_FALSE(accounts_for_streams(shorter, *catalog)) << "its nodes must start again";
    }
  }
}

TEST(Rebuild, ProvesNoDeletionOfAnIdThatAnotherHistoryGaveOut) {
  const Catalog absent = branch(31, 1024, "ours", 2000);
  const StreamRecord ours = absent.with_origin(absent.streams.at(1024));
  Catalog fork = branch(32, 1152, "theirs", 9000);
  fork.streams.erase(512);
  for (const Catalog& catalog :
       {fork, recovered_from({{0, fork}}), recovered_from({{0, recovered_from({{0, fork}})}})}) {
    EXPECT_FALSE(catalog.deleted(ours));
    EXPECT_FALSE(accounts_for_streams(absent, catalog));
    EXPECT_TRUE(catalog.deleted(absent.with_origin(absent.streams.at(512)))) << "both histories had it";
    for (Catalog merged :
         {recovered_from({{0, catalog}}, {ours}), recovered_from({{0, catalog}, {1, absent}})}) {
      EXPECT_EQ(merged.streams.at(1024), absent.streams.at(1024));
      merged.streams.erase(1024);
      EXPECT_TRUE(merged.deleted(ours)) << "or a third node would bring it back";
    }
  }
}

TEST(Rebuild, KeepsTheStreamsOfASecondRecoveryFromOneBackup) {
  Catalog first = recovered_from({{0, trunk()}});
  first.lineage.terms.push_back({.number = 2, .id = 41, .first_revision = first.revision + 256});
  first.revision += 100'000;
  Catalog second = rebuild_catalog({{0, trunk()}}, first.lineage.base + 2048).catalog;
  const StreamId id = second.revision += 256;
  second.lineage.terms.push_back({.number = 2, .id = 42, .first_revision = id});
  second.streams[id] = {.id = id, .user = "ada", .name = "second", .placement = id, .token = 2};
  EXPECT_TRUE(recovered_from({{0, recovered_from({{0, first}})}, {1, second}}).streams.contains(id));
}

TEST(Rebuild, OutdatesAPlacementOnAMachineThatIsGone) {
  Catalog restored = branch(31, 1024, "ours", 9000);
  restored.members = {{0, {.id = 0}}, {1, {.id = 1}}, {2, {.id = 2}}};
  restored.streams.at(512).replicas = {1, 0, 2};
  Catalog late = branch(32, 1025, "theirs", 2000);
  late.members = {{1, {.id = 1}}, {2, {.id = 2}}, {3, {.id = 3}}};
  late.streams.at(512).replicas = {1, 3, 2};
  late.streams.at(512).placement = 1500;
  const auto stream_after = [&](const std::set<NodeId>& expected) {
    RebuiltCatalog rebuilt = rebuild_catalog({{0, restored}, {2, late}}, 10'000);
    replace_strangers(rebuilt, expected);
    EXPECT_EQ(rebuilt.on_strangers.contains(512), !expected.contains(3));
    return rebuilt.catalog.streams.at(512);
  };
  EXPECT_THAT(stream_after({0, 1, 2}).replicas, ElementsAre(1, 2, 0));
  EXPECT_EQ(stream_after({0, 1, 2}).placement, 10'000U);
  EXPECT_EQ(stream_after({0, 1, 2, 3}), restored.streams.at(512));
}

TEST(Rebuild, TakesAPlacementOnAMachineThatHasArrived) {
  Catalog restored = branch(31, 1024, "ours", 9000);
  restored.members = {{0, {.id = 0}}, {1, {.id = 1}}, {2, {.id = 2}}};
  restored.streams.at(512).replicas = {1, 0, 2};
  Catalog late = branch(32, 1025, "theirs", 2000);
  late.streams.at(512).replicas = {1, 3, 2};
  late.streams.at(512).placement = 1500;
  RebuiltCatalog rebuilt = rebuild_catalog({{0, restored}, {2, late}}, 10'000);
  rebuilt.catalog.members[3] = {.id = 3};
  replace_strangers(rebuilt, {0, 1, 2, 3});
  EXPECT_EQ(rebuilt.catalog.streams.at(512), late.streams.at(512));
  EXPECT_THAT(rebuilt.on_strangers, ElementsAre());
}

TEST(Rebuild, GivesMembersTheStreamsThatAnotherHistoryHadOnAMachineThatIsGone) {
  Catalog newest = branch(31, 1024, "ours", 9000);
  newest.members = {{1, {.id = 1}}, {2, {.id = 2}}, {3, {.id = 3}}, {4, {.id = 4}}, {5, {.id = 5}}};
  newest.members.at(3).draining = true;
  newest.streams.at(1024).replicas = {1, 2, 3};
  Catalog old = branch(32, 1152, "theirs", 2000);
  old.streams.at(1152).replicas = {1, 0, 2};
  const StreamRecord in_journal{
      .id = 9088, .user = "ada", .name = "late", .replicas = {0, 2, 1}, .placement = 9088, .token = 2};
  const RebuiltCatalog merged = rebuild_catalog({{1, newest}, {2, old}}, 10'000, {{2, {in_journal}}});

  RebuiltCatalog rebuilt = merged;
  replace_strangers(rebuilt, {1, 2, 3, 4, 5}, {4});
  EXPECT_THAT(rebuilt.catalog.streams.at(1152).replicas, ElementsAre(1, 2, 5));
  EXPECT_EQ(rebuilt.catalog.streams.at(1152).placement, 10'000U);
  EXPECT_THAT(rebuilt.catalog.streams.at(9088).replicas, ElementsAre(2, 1, 5));
  EXPECT_EQ(rebuilt.catalog.streams.at(1024), newest.streams.at(1024));
  EXPECT_THAT(rebuilt.on_strangers, ElementsAre(testing::Key(1152), testing::Key(9088)));

  rebuilt = merged;
  replace_strangers(rebuilt, {0, 1, 2, 3, 4, 5}, {0});
  EXPECT_EQ(rebuilt.catalog.streams, merged.catalog.streams) << "the cluster file still names node 0";
  rebuilt = rebuild_catalog({{1, rebuilt.catalog}}, 20'000);
  replace_strangers(rebuilt, {1, 2, 3, 4, 5});
  EXPECT_THAT(rebuilt.catalog.streams.at(1152).replicas, ElementsAre(1, 2, 4));
}

TEST(Rebuild, RevokesNoMachineThatItKeeps) {
  Catalog backup = trunk();
  backup.members = {{0, {.id = 0}}, {1, {.id = 1}}, {2, {.id = 2}}};
  Catalog replaced = backup;
  replaced.members = {{1, {.id = 1}}, {2, {.id = 2}}, {3, {.id = 3}}};
  replaced.revoked_machines = {{0, "node 0's"}};
  const Catalog merged = recovered_from({{0, recovered_from({{0, backup}})}, {1, replaced}});
  EXPECT_TRUE(merged.members.contains(0));
  EXPECT_THAT(merged.revoked_machines, ElementsAre());
}

TEST(Rebuild, KeepsARevocationThatIsKnownToBeNoMembers) {
  const RevokedMachine members{0, "node 0's"};
  const RevokedMachine removed{3, "node 3's"};
  Catalog late = trunk();
  late.members = {{1, {.id = 1}}};
  late.revoked_machines = {members, removed};
  Catalog recovered = trunk();
  recovered.members = {{0, {.id = 0}}, {1, {.id = 1}}, {4, {.id = 4}}};
  EXPECT_THAT(later_revocations(late, recovered), ElementsAre(removed)) << "though nobody has answered";
  EXPECT_THAT(recovered_from({{0, recovered_from({{0, recovered}})}, {1, late}}).revoked_machines,
              ElementsAre(removed));
  EXPECT_THAT(later_revocations(late, recovered, {{0, "node 0's"}}), ElementsAre(removed));
  EXPECT_THAT(later_revocations(late, recovered, {{0, "a new one"}}), ElementsAre(members, removed));

  late.members[0] = {.id = 0};  // It was added again.
  recovered.revoked_machines = {removed};
  EXPECT_THAT(later_revocations(late, recovered), ElementsAre(members));
  EXPECT_THAT(later_revocations(late, recovered, {{0, "node 0's"}}), ElementsAre());
}

TEST(Rebuild, DefersARevocationUntilItCanShutNoMemberOut) {
  const RevokedMachine removed{0, "the first node 0's"};
  Catalog late = trunk();
  late.members = {{1, {.id = 1}}};
  late.revoked_machines = {removed};
  Catalog older = trunk();
  older.members = {{0, {.id = 0}}, {1, {.id = 1}}};
  const Catalog unaware = recovered_from({{0, older}});
  Catalog merged = recovered_from({{0, unaware}, {1, late}});
  EXPECT_THAT(merged.revoked_machines, ElementsAre());
  EXPECT_THAT(unknown_revocations(merged, unaware), ElementsAre(removed)) << "a further recovery keeps it";
  EXPECT_THAT(due_revocations(merged, 0, removed.serial), ElementsAre());
  EXPECT_THAT(due_revocations(merged, 1, "node 1's"), ElementsAre());
  EXPECT_THAT(due_revocations(merged, 0, "a new one"), ElementsAre(removed));
  merged.members.erase(0);
  EXPECT_THAT(due_revocations(merged, 1, "node 1's"), ElementsAre(removed));
}

Catalog limited(Catalog catalog, LimitUser change, uint64_t time_ms) {
  const CatalogKeys keys(ClusterFile{.name = "lab"});
  const IndexedCatalog indexed(catalog);
  CatalogEdit edit(keys, indexed, 3, 0);
  change.name = "ada";
  change.time_ms = time_ms;
  plan_change(change, {.cluster = ClusterFile{}}, edit);
  catalog.users.at("ada") = read_record<User>(edit.transaction().writes.at(0).value.value());
  return catalog;
}

TEST(Rebuild, KeepsTheLimitThatEitherSideOfAForkSetLast) {
  const Catalog shorter = limited(branch(31, 1024, "ours", 2000), {.streams = 100}, 50);
  const Catalog longer = limited(branch(32, 1536, "theirs", 9000), {.streams = 100}, 50);
  const auto streams_after = [](const Catalog& one, const Catalog& other) {
    const RebuiltCatalog rebuilt = rebuild_catalog({{0, one}, {1, other}}, 10'000);
    EXPECT_THAT(rebuilt.disputed_limits, ElementsAre("ada"));
    return rebuilt.catalog.users.at("ada").limits.streams;
  };
  EXPECT_EQ(streams_after(limited(shorter, {.streams = 7}, 60), longer), 7U);
  EXPECT_EQ(streams_after(limited(shorter, {.streams = 7}, 40), longer), 7U) << "its clock went back";
  EXPECT_EQ(streams_after(shorter, limited(longer, {.streams = 8}, 60)), 8U);
  EXPECT_EQ(streams_after(limited(shorter, {.streams = 7}, 60), limited(longer, {.streams = 8}, 70)), 8U);
  EXPECT_EQ(streams_after(limited(shorter, {.streams = 7}, 70), limited(longer, {.streams = 8}, 60)), 7U);

  Catalog counted = branch(31, 1024, "ours", 2000);  // As an earlier release saved it.
  counted.users.at("ada").limits.streams = 7;
  counted.users.at("ada").limit_changes = 1;
  EXPECT_EQ(streams_after(counted, branch(32, 1536, "theirs", 9000)), 7U);
}

TEST(Rebuild, ALateCopyBringsBackTheLimitsThatWereNotSetSince) {
  const Catalog backup = limited(branch(31, 1024, "ours", 2000), {.unread_bytes = 5, .streams = 100}, 50);
  Catalog late = limited(backup, {.unread_bytes = 6, .streams = 7}, 60);
  late.revision = 3000;
  const Catalog rebuilt = rebuild_catalog({{0, backup}}, 10'000).catalog;
  const auto limits_after = [&](Catalog catalog) {
    for (const User& user : later_users(late, catalog)) catalog.users[user.name] = user;
    EXPECT_THAT(later_users(late, catalog), ElementsAre());
    const UserLimits& limits = catalog.users.at("ada").limits;
    return std::pair<int, int>(limits.streams, limits.bounds.unread_bytes);
  };
  EXPECT_EQ(limits_after(rebuilt), std::pair(7, 6));
  EXPECT_EQ(limits_after(limited(rebuilt, {.streams = 9}, 70)), std::pair(9, 6));
  EXPECT_EQ(limits_after(limited(rebuilt, {.streams = 100}, 70)), std::pair(100, 6)) << "it was set again";

  Catalog undated = late;  // An earlier release changed it, and the late copy is only behind.
  undated.revision = 4000;
  undated.users.at("ada").limits.streams = 50;
  undated.users.at("ada").limit_dates = {};
  EXPECT_EQ(limits_after(rebuild_catalog({{0, undated}}, 10'000).catalog), std::pair(50, 6));
}

TEST(Rebuild, KeepsTheFullestResultThatSomeNodeHolds) {
  const auto ended = [](uint64_t term_id, uint64_t shots) {
    Catalog catalog = branch(term_id, 1024, "stream", 2000);
    JobRun run{.tag = 5, .state = RunState::kCancelled, .shots = shots};
    run.result.bytes = shots;
    catalog.jobs["job"] = {.id = "job", .owner = "ada", .runs = {run}};
    return catalog;
  };
  const auto shots_kept = [&](const std::map<NodeId, std::vector<RunTag>>& lacked) {
    std::map<NodeId, Catalog> copies{{0, ended(31, 10)}, {1, ended(32, 90)}, {2, ended(32, 90)}};
    prefer_held_results(copies, lacked);
    return rebuild_catalog(copies, 10'000).catalog.jobs.at("job").runs.back().shots;
  };
  EXPECT_EQ(shots_kept({{0, {}}, {1, {5}}, {2, {}}}), 90U);
  EXPECT_EQ(shots_kept({{0, {}}, {1, {5}}, {2, {5}}}), 10U);
  EXPECT_EQ(shots_kept({{0, {5}}, {1, {5}}, {2, {5}}}), 90U);
}

TEST(Rebuild, KeepsTheLatestCertificateThatAnyCopyKnows) {
  Catalog renewed = trunk();
  renewed.users.at("ada") = {.name = "ada", .key_id = "second", .replaced_keys = {"key"}};
  renewed.users["admin"] = {.name = "admin", .key_id = "new", .replaced_keys = {""}};
  renewed.revoked_machines = {{3, "serial"}};
  Catalog restored = recovered_from({{0, trunk()}});
  Catalog merged = recovered_from({{0, restored}, {1, renewed}});
  for (auto& [name, user] : merged.users) user.restored.reset();
  EXPECT_EQ(merged.users, renewed.users);
  EXPECT_EQ(merged.revoked_machines, renewed.revoked_machines);
  EXPECT_THAT(later_users(trunk(), renewed), ElementsAre());
  restored.users = renewed.users;
  restored.users.at("ada").key_id = "given after the recovery";
  EXPECT_THAT(later_users(renewed, restored), ElementsAre());
}

/// Release 0.2.0 lists no replaced keys.
Catalog renewed_by_the_second_release(Catalog catalog, const std::string& key_id) {
  catalog.users["ada"] = {.name = "ada", .key_id = key_id};
  return catalog;
}

TEST(Rebuild, KeepsTheLatestRenewalOfTheSecondReleaseInWhateverOrderNodesReturn) {
  const Catalog second = renewed_by_the_second_release(branch(31, 1024, "late", 2000), "second");
  const Catalog third = renewed_by_the_second_release(branch(31, 1024, "late", 3000), "third");
  const auto key_after = [](const std::vector<Catalog>& returning) {
    Catalog catalog = recovered_from({{0, recovered_from({{0, trunk()}})}});
    for (const Catalog& copy : returning) {
      for (const User& user : later_users(copy, catalog)) catalog.users[user.name] = user;
      EXPECT_THAT(later_users(copy, catalog), ElementsAre());
    }
    return catalog.users.at("ada").key_id;
  };
  EXPECT_EQ(key_after({second}), "second");
  EXPECT_EQ(key_after({second, third, trunk()}), "third");
  EXPECT_EQ(key_after({third, second, trunk()}), "third");
  EXPECT_EQ(recovered_from({{0, recovered_from({{0, trunk()}})}, {1, third}}).users.at("ada").key_id,
            "third");
}

TEST(Rebuild, AHigherRevisionAloneBringsBackNoKey) {
  const Catalog restored =
      recovered_from({{0, renewed_by_the_second_release(branch(31, 1024, "ours", 2000), "second")}});
  EXPECT_THAT(later_users(branch(32, 1024, "theirs", 9000), restored), ElementsAre()) << "a fork";
  Catalog older = renewed_by_the_second_release(recovered_from({{0, trunk()}}), "key");
  older.lineage.earlier_terms.clear();
  EXPECT_THAT(later_users(older, restored), ElementsAre()) << "another recovery, from an older copy";

  const Catalog absent = renewed_by_the_second_release(branch(31, 1024, "ours", 3000), "third");
  Catalog since = restored;
  since.users.at("ada").key_id = "given after the recovery";
  EXPECT_THAT(later_users(absent, since), ElementsAre());
  EXPECT_THAT(later_users(absent, recovered_from({{0, since}})), ElementsAre());
}

TEST(Rebuild, AnEarlierRenewalUndoesNoRevocation) {
  Catalog renewed = trunk();
  renewed.users.at("ada") = {.name = "ada", .key_id = "second", .replaced_keys = {"key"}};
  Catalog restored = recovered_from({{0, trunk()}});
  restored.users.at("ada").revoked = true;
  EXPECT_TRUE(recovered_from({{0, restored}, {1, renewed}}).users.at("ada").revoked);
}

TEST(Rebuild, ACopyThatWentFurtherThanTheBackupBringsBackNothingThatWasDeletedSince) {
  Catalog absent = branch(31, 1024, "late", 2000);
  absent.jobs["job"] = {"job", "ada", "night", {{.tag = 5}}};
  Catalog restored = recovered_from({{0, trunk()}});
  restored.streams.erase(512);
  const Catalog merged = recovered_from({{0, restored}, {1, absent}});
  EXPECT_THAT(merged.streams, ElementsAre(testing::Key(1024)));
  EXPECT_TRUE(merged.jobs.empty()) << "the node's memory of jobs tells whether it was deleted";
}

TEST(Rebuild, TakesAStreamsLatestMoveFromAJournal) {
  Catalog copy = trunk();
  for (NodeId id = 0; id < 4; ++id) copy.members[id] = {id};
  copy.streams.at(512).replicas = {0, 1, 2};
  StreamRecord moved = copy.streams.at(512);
  moved.placement = 1100;
  moved.replicas = {0, 1, 3};
  EXPECT_THAT(
      rebuild_catalog({{0, copy}}, recovery_base(1100), {{0, {moved}}}).catalog.streams.at(512).replicas,
      ElementsAre(0, 1, 3));
}

TEST(Rebuild, StartsHigherTheLaterItIsAndSurvivesAWrongClock) {
  constexpr int64_t kIn2027 = 1'800'000'000;
  EXPECT_GE(recovery_base(1000, kIn2027 + 1), recovery_base(1000, kIn2027) + 16 * kStreamsPerTransaction);
  EXPECT_EQ(recovery_base(1000, kIn2027) % kStreamsPerTransaction, 0);
  EXPECT_EQ(recovery_base(1000, 10 * kIn2027), recovery_base(1000, -1));
}

TEST(Rebuild, GivesANameToTheStreamThatTookItAfterTheBackup) {
  const Catalog restored = rebuild_catalog({{0, trunk()}}, recovery_base(1000), {}).catalog;
  const StreamRecord live{.id = 1152, .user = "ada", .name = "first", .placement = 1152, .token = 2};
  const RebuiltCatalog rebuilt =
      rebuild_catalog({{0, restored}}, recovery_base(restored.revision), {{0, {live}}});
  EXPECT_EQ(rebuilt.catalog.streams.at(1152).name, "first");
  EXPECT_EQ(rebuilt.catalog.streams.at(512).name, "recovered-512");
  EXPECT_THAT(rebuilt.renamed, ElementsAre(testing::Pair(512, "first")));
}

TEST(Rebuild, TakesNothingFromAnotherCluster) {
  Catalog foreign = branch(31, 1024, "foreign", 2000);
  foreign.identity = 8;
  const uint64_t base = recovery_base(2000);
  EXPECT_EQ(rebuild_catalog({{0, trunk()}, {1, foreign}, {2, trunk()}}, base).catalog.streams,
            trunk().streams);
  const auto tie = [&] { rebuild_catalog({{0, trunk()}, {1, foreign}}, base); };
  EXPECT_THAT(tie, ThrowsMessage<Error>(HasSubstr("different clusters")));
}

TEST(Recovery, NoMemberIsNewAfterIt) {
  Catalog copy = trunk();
  copy.members[0] = {.is_new = true};
  EXPECT_FALSE(rebuild_catalog({{0, copy}}, recovery_base(copy.revision), {}).catalog.members.at(0).is_new);
}

TEST(Recovery, TakesAMoveThatTheLastOneMissedAndUndoesOneThatBeganWithoutIt) {
  Catalog copy = trunk();
  for (NodeId id = 0; id < 5; ++id) copy.members[id] = {.id = id};
  copy.lineage.base = copy.revision = recovery_base(copy.revision);
  StreamRecord& listed = copy.streams.at(512);
  listed.replicas = {0, 1, 2};
  StreamRecord real = listed;
  real.placement = 2000;
  real.replicas = {0, 1, 3};
  const uint64_t base = recovery_base(copy.revision);
  const auto rebuilt = [&] {
    return rebuild_catalog({{0, copy}}, base, {{0, {real}}}).catalog.streams.at(512);
  };
  EXPECT_EQ(rebuilt(), real);
  listed.placement = copy.revision += 128;
  listed.moving_to = {0, 4, 2};
  EXPECT_EQ(rebuilt().replicas, real.replicas);
  EXPECT_THAT(rebuilt().moving_to, ElementsAre());
  EXPECT_EQ(rebuilt().placement, base);
}

/// After so many more leaders, each of which wrote something.
Catalog later(Catalog catalog, size_t terms, bool by_earlier_release) {
  Lineage& lineage = catalog.lineage;
  for (; terms != 0; --terms, catalog.revision += kStreamsPerTransaction) {
    const Term last = lineage.terms.back();
    lineage.add({last.number + 1, last.id + 100, catalog.revision + 1});
    if (!by_earlier_release) continue;
    lineage.is_uncut = false;
    if (lineage.terms.size() > Lineage::kTermsOfEarlierReleases) lineage.terms.erase(lineage.terms.begin());
  }
  return catalog;
}

TEST(Rebuild, KeepsBothSidesOfAForkHoweverLongEitherHasLasted) {
  const std::vector<size_t> lengths{0, 29, 30, 31, 32, 40, 1021, 1022, 1023, 1024, 3000};
  for (const bool by_earlier_release : {false, true}) {
    for (const size_t our_terms : lengths) {
      for (const size_t their_terms : lengths) {
        SCOPED_TRACE(fmt::format("{} and {} terms, {}", our_terms, their_terms, by_earlier_release));
        Catalog ours = later(branch(31, 1024, "ours", 2000), our_terms, by_earlier_release);
        ours.jobs["job"] = {"job", "ada", "night", {{.tag = 5}}};
        const Catalog theirs = later(branch(32, 1152, "theirs", 2000), their_terms, by_earlier_release);
        ASSERT_TRUE(by_earlier_release || ancestry(ours, theirs) == Ancestry::kDiverged);
        const Catalog merged = rebuild_catalog({{0, theirs}, {1, ours}}, recovery_base(0)).catalog;
        ASSERT_EQ(merged.streams.size(), 3U);
        ASSERT_TRUE(merged.jobs.contains("job"));
        ASSERT_EQ(recovered_from({{0, recovered_from({{0, theirs}})}, {1, ours}}).streams.size(), 3U);
      }
    }
  }
}

TEST(Rebuild, AnAncestorThatIsRememberedBringsNothingBack) {
  const Catalog absent = branch(31, 1024, "deleted", 2000);
  Catalog newest = later(absent, 1000, /*by_earlier_release=*/false);
  newest.streams.clear();
  EXPECT_EQ(ancestry(absent, newest), Ancestry::kDescendant);
  EXPECT_THAT(recovered_from({{0, newest}, {1, absent}}).streams, ElementsAre());
}

TEST(Rebuild, KeepsTheHighestVersionOfAnyCopy) {
  Catalog newest = branch(31, 1024, "ours", 9000);
  Catalog other = branch(32, 1152, "theirs", 2000);
  newest.version = ClusterVersion::k2;
  other.version = ClusterVersion::k4;
  EXPECT_EQ(recovered_from({{0, newest}}).version, ClusterVersion::k2);
  EXPECT_EQ(recovered_from({{0, newest}, {1, other}}).version, ClusterVersion::k4);
}

TEST(Rebuild, KeepsADeletedStreamThatMostOfItsReplicasHaveAgain) {
  Catalog backup = trunk();
  backup.streams.at(512).replicas = {0, 1, 2};
  Catalog newest = branch(31, 1024, "first", 2000);
  newest.streams.erase(512);
  EXPECT_FALSE(recovered_from({{0, newest}, {1, newest}, {2, backup}}).streams.contains(512));
  const Catalog merged = recovered_from({{0, newest}, {1, backup}, {2, backup}});
  EXPECT_EQ(merged.streams.at(512).name, "recovered-512");
  EXPECT_EQ(merged.streams.at(1024).name, "first");
}

}  // namespace
}  // namespace seamgrid
