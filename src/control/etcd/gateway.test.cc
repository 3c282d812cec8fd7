#include "control/etcd/gateway.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/error.h"
#include "base/pack.h"
#include "catalog/plans.h"
#include "control/etcd/last_reading.h"
#include "control/etcd/process.h"
#include "control/etcd/replay.h"
#include "control/etcd/write_relay.h"
#include "control/free_ports.h"
#include "control/http_server.h"

namespace seamgrid {
namespace {

class RealEtcd : public testing::Test {
 protected:
  RealEtcd() {
    server.found();
    while (!serves()) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }

  bool serves() try {
    revision();
    return true;
  } catch (const Unavailable&) {
    return !server.running();
  }
  uint64_t revision() { return gateway.list(node, {.prefix = "none", .timeout = kPatience}).revision; }
  /// Writes whose answer comes late are repeated, which does no harm here.
  void write(const std::vector<EtcdWrite>& writes, uint64_t as_of = 0) {
    for (int attempt = 0; attempt < 30; ++attempt) {
      try {
        gateway.commit(node, {.revision = as_of, .writes = writes});
        return;
      } catch (const Unavailable&) {
        continue;
      }
    }
    FAIL() << "etcd takes no write";
  }

  static constexpr Duration kPatience = std::chrono::seconds(60);
  const TemporaryDirectory directory;
  const Member node = free_local_members(1).front();
  EtcdProcess server{node, {}, directory.path(), nullptr};
  EtcdGateway gateway{{}};
};

TEST_F(RealEtcd, ALeaderWhoseWritesAreAnsweredHasNoneUncommitted) {
  write({{.key = "key", .value = "value", .blind = true}});
  EXPECT_EQ(gateway.first_uncommitted(node), 0);
}

TEST_F(RealEtcd, OpeningsThatRaceOnManyNodesPassNoLimit) {
  ClusterFile cluster{.name = "test"};
  cluster.limits.user.streams = 1000;
  const CatalogKeys keys(cluster);
  write(keys.founding({{node.id, node}}, kProgramVersion).writes);
  const auto read = [&] {
    return keys.read(gateway.list(node, {.prefix = keys.all(), .timeout = kPatience}));
  };
  for (size_t held = 0, turn = 0; held < cluster.limits.user.streams; ++turn) {
    const IndexedCatalog catalog(read());  // All have read it before any commits.
    for (NodeId writer = 0; writer < 12; ++writer) {
      CatalogEdit edit(keys, catalog, /*term=*/1, writer);
      for (size_t i = 0; i < (turn == 0 ? writer == 0 : kStreamsPerTransaction); ++i) {
        plan_creation({.user = "ada", .name = fmt::format("{} {} {}", turn, writer, i), .model_id = "model"},
                      kAnyRevision, {cluster}, edit);
      }
      try {
        gateway.commit(node, edit.transaction());
      } catch (const Unavailable&) {
        continue;  // The next turn sees whether it committed.
      }
    }
    held = read().streams.size();
    ASSERT_LE(held, cluster.limits.user.streams);
  }
}

TEST_F(RealEtcd, AWatchNeverPassesOverADeletionThatWasCompacted) {
  write({{.key = "k/a", .value = "1", .blind = true}});
  const uint64_t before = revision();
  write({{.key = "k/a", .blind = true}});
  const nlohmann::json compaction{{"revision", std::to_string(revision())}, {"physical", true}};
  write({{.key = "k/b", .value = "2", .blind = true}});
  HttpClient({node.host, node.etcd_port}, {})
      .post("/v3/kv/compaction", compaction.dump(), "application/json", kPatience);

  const auto changes = gateway.changes(node, "k/", before, revision());
  EXPECT_TRUE(!changes || changes->front().deleted);
}

TEST_F(RealEtcd, AListingIsWholeThroughAGatewayThatBoundsItsReplies) {
  constexpr size_t kKeys = 300;
  std::vector<EtcdWrite> writes;
  writes.reserve(kKeys);
  for (size_t i = 0; i < kKeys; ++i)
    writes.push_back({.key = fmt::format("k/{:03}", i), .value = std::string(100, 'x'), .blind = true});
  write(writes);

  // As before etcd 3.4.17, but with a lower bound. It also deletes a key after each page.
  const Member front = free_local_members(1).front();
  size_t pages = 0;
  const HttpServer bounded({front.host, front.etcd_port}, {}, [&](const HttpRequest& request) {
    HttpReply reply = HttpClient({node.host, node.etcd_port}, {})
                          .post(request.head.path(), request.body, "application/json", kPatience);
    if (reply.body.size() > 20'000)
      return HttpReply{429, R"({"message": "grpc: received message larger than max"})"};
    write({{.key = fmt::format("k/{:03}", kKeys - ++pages), .blind = true}});
    return reply;
  });
  const EtcdListing listing = EtcdGateway({}).list(front, {.prefix = "k/", .timeout = kPatience});
  ASSERT_EQ(listing.entries.size(), kKeys);
  for (size_t i = 0; i < kKeys; ++i) EXPECT_EQ(listing.entries[i].key, writes[i].key);
}

/// The node of that etcd, and another that follows it.
class RelayedEtcd : public RealEtcd {
 protected:
  RelayedEtcd() {
    write({{.key = "k/first", .value = "", .blind = true}});
    seen = revision();
    voter.changes(node, "k/", seen, seen);
  }

  /// Makes three transactions of so many writes, and expects the follower to get what etcd tells the voter.
  void expect_to_follow(size_t writes_in_each) {
    for (const auto& value : std::vector<std::optional<std::string>>{"made", "changed", std::nullopt}) {
      std::vector<EtcdWrite> writes(writes_in_each, {.value = value, .blind = true});
      for (size_t i = 0; i < writes.size(); ++i) writes[i].key = fmt::format("k/{}", i);
      write(writes);
    }
    const uint64_t through = follower.list(node, {.prefix = "none", .timeout = kPatience}).revision;
    const std::vector<EtcdEntry> expected = voter.changes(node, "k/", seen, through).value();
    EXPECT_GE(expected.size(), 3 * writes_in_each);
    EXPECT_EQ(pack(follower.changes(node, "k/", std::exchange(seen, through), through).value()),
              pack(expected));
  }

  uint64_t seen = 0;
  std::atomic<size_t> relayed = 0;
  std::atomic<bool> refuses = false;
  const ControlClient peers{ClusterFile{}, {}};
  WriteRelay voters_relay{node.id, peers};
  WriteRelay followers_relay{node.id + 1, peers};
  EtcdGateway voter{{}, &voters_relay};
  EtcdGateway follower{{}, &followers_relay};
  const HttpServer control_port{
      {node.host, node.control_port}, {}, std::bind_front(&RelayedEtcd::answer, this)};

 private:
  HttpReply answer(const HttpRequest& request) {
    if (refuses) return {kHttpRefused};
    const auto writes =
        voters_relay.answer(std::get<AskWrites>(unpack<ControlRequest>(bytes_of(request.body)).body));
    relayed += writes.size();
    return {200, std::string(text_of(pack(writes)))};
  }
};

TEST_F(RelayedEtcd, ManyWritesComeFromTheVotersNodeAndFewFromEtcd) {
  expect_to_follow(1);
  EXPECT_EQ(relayed, 0);
  expect_to_follow(100);
  EXPECT_GE(relayed, 300);
  expect_to_follow(1);
}

TEST_F(RelayedEtcd, AllComeFromEtcdIfItsNodeRefuses) {
  refuses = true;
  expect_to_follow(100);
  expect_to_follow(100);
}

TEST(WriteRelay, GivesNoWritesOfAnotherMemberOrAcrossAGap) {
  const ControlClient peers(ClusterFile{}, {});
  WriteRelay relay(0, peers);
  relay.add(7, 10, {{.written = 11}, {.written = 12}, {.written = 12}});
  relay.add(7, 12, {{.written = 13}, {.written = 14}});
  EXPECT_EQ(relay.answer({7, 11, 13}).size(), 3);
  EXPECT_THROW(relay.answer({7, 9, 13}), Unavailable);
  EXPECT_THROW(relay.answer({8, 11, 13}), Unavailable);
  relay.add(7, 15, {{.written = 16}});
  EXPECT_THROW(relay.answer({7, 14, 16}), Unavailable);
  relay.add(7, 16, {{.value = std::string(WriteRelay::Policy::kMostBytes + 1, 'x'), .written = 17}});
  EXPECT_THROW(relay.answer({7, 15, 17}), Unavailable);
  EXPECT_EQ(relay.answer({7, 16, 17}).size(), 1);
}

TEST_F(RealEtcd, ItsFilesShowWhereItsLogEnds) {
  const auto status = [&](const char* key) {
    const HttpReply answer = HttpClient({node.host, node.etcd_port}, {})
                                 .post("/v3/maintenance/status", "{}", "application/json", kPatience);
    return std::stoull(nlohmann::json::parse(answer.body).at(key).get<std::string>());
  };
  // Past a snapshot, and into a second file.
  for (int i = 0; i < 320; ++i) {
    write({{.key = "key", .value = std::string(i < 250 ? i : 1 << 20, 'x'), .blind = true}});
    EXPECT_GT(server.log_end().index, i);
  }
  write({{.key = "key", .value = "the last entry", .blind = true}});
  const RaftPosition end{.term = status("raftTerm"), .index = status("raftIndex")};
  EXPECT_GE(server.log_end(), end);  // A compaction may have followed.
  server.stop();
  const Path folder = directory.path() / "etcd/member/wal";
  EXPECT_LE(server.log_end().index, end.index + 1);
  EXPECT_EQ(RaftLogReader(folder).end(), server.log_end());

  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    Bytes bytes = read_file(file.path());
    const size_t found = text_of(bytes).find("the last entry");
    if (found == std::string_view::npos) continue;
    bytes[found] = 0;
    replace_file(file.path(), bytes);
  }
  EXPECT_LT(RaftLogReader(folder).end(), end) << "a torn entry doesn't count";
  EXPECT_GT(RaftLogReader(folder).end().index, 320);
  server.wipe();
  EXPECT_EQ(server.log_end(), RaftPosition());
}

/// Its conditions often fail.
EtcdTransaction random_transaction(std::mt19937& dice, uint64_t revision) {
  const auto group = [&] { return fmt::format("key/{}/", dice() % 20); };
  EtcdTransaction transaction{.revision = revision - dice() % std::min<uint64_t>(revision, 30)};
  std::set<std::string> keys;
  for (size_t count = 1 + dice() % 3; keys.size() < count;) keys.insert(group() + std::to_string(dice() % 5));
  for (const std::string& key : keys) {
    EtcdWrite& write = transaction.writes.emplace_back(
        EtcdWrite{.key = key, .existed = dice() % 2 == 0, .blind = dice() % 3 != 0});
    if (dice() % 4 != 0) write.value = std::string(dice() % 6000, 'x');
  }
  if (dice() % 3 == 0) transaction.required_key = group() + "0";
  if (dice() % 3 == 0) transaction.unchanged_prefixes.insert(group());
  if (dice() % 3 == 0) transaction.lenient_prefixes[group()] = dice() % 10;
  return transaction;
}

TEST_F(RealEtcd, ItsLogAndAnEarlierStoreGiveWhatItServed) {
  std::mt19937 dice(1);
  const auto post = [&](const std::string& method, const nlohmann::json& request) {
    HttpClient({node.host, node.etcd_port}, {})
        .post("/v3/" + method, request.dump(), "application/json", kPatience);
  };
  const auto alarm = [&](const char* action) {
    post("maintenance/alarm", {{"action", action}, {"memberID", "7"}, {"alarm", "NOSPACE"}});
  };
  const auto write_at_random = [&](int count) {
    for (int i = 0; i < count; ++i) {
      try {
        gateway.commit(node, random_transaction(dice, revision()));
      } catch (const Unavailable&) {
        continue;
      }
    }
  };
  const Path data = directory.path() / "etcd";
  const Path store = data / "member/snap/db";
  write_at_random(300);
  post("kv/compaction", {{"revision", std::to_string(revision() - 5)}, {"physical", true}});
  alarm("ACTIVATE");
  gateway.defragment(node);  // That saves the store.
  server.stop();
  const Bytes earlier_store = read_file(store);
  const uint64_t earlier_revision = replay_etcd(data).revision;
  server.restart();
  while (!serves()) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  for (const char* action : {"DEACTIVATE", "ACTIVATE", "DEACTIVATE"}) {
    write_at_random(100);
    alarm(action);
  }
  write_at_random(100);
  gateway.barrier(node);
  const uint64_t before_the_last = revision();
  write({{.key = "key/last", .value = "value", .blind = true}});
  const EtcdListing served = gateway.list(node, {.prefix = "key/", .timeout = kPatience});
  ASSERT_GT(served.revision, earlier_revision + 50);
  server.stop();

  for (const Bytes& bytes : {read_file(store), earlier_store}) {
    replace_file(store, bytes);
    const EtcdReplay replay = replay_etcd(data);
    EXPECT_EQ(replay.revision, served.revision);
    EXPECT_GE(replay.committed, before_the_last);
    EXPECT_GT(replay.compacted, 50);
    EXPECT_TRUE(pack(replay.list("key/", replay.revision).entries) == pack(served.entries));
  }

  size_t refusals = 0;
  for (int trial = 0; trial < 40; ++trial) {  // Damage may go unseen here, since records have checksums.
    Bytes damaged = earlier_store;
    for (size_t page = 0; page < damaged.size(); page += 4096) {
      if (dice() % 20 == 0) damaged[page + dice() % 48] = dice();
    }
    replace_file(store, damaged);
    try {
      replay_etcd(data);
    } catch (const Error&) {
      ++refusals;
    }
  }
  EXPECT_GT(refusals, 0);
}

TEST_F(RealEtcd, ASavedCopyIsBroughtUpToItsFiles) {
  const ClusterFile cluster{.name = "lab", .nodes = {node}};
  const CatalogKeys keys(cluster);
  const auto served = [&] {
    return keys.read(gateway.list(node, {.prefix = keys.all(), .timeout = kPatience}));
  };
  const auto come_and_go = [&](NodeId through) {
    const IndexedCatalog before(served());
    CatalogEdit creation(keys, before, 2, through);
    creation.create({.user = "ada", .name = "brief", .replicas = {node.id}});
    write(creation.transaction().writes, revision());
    const IndexedCatalog with_it(served());
    CatalogEdit deletion(keys, with_it, 2, through);
    deletion.erase(with_it->streams.at(with_it.streams_of("ada", "").at(0)), 5);
    write(deletion.transaction().writes, revision());
  };
  write(keys.founding(cluster.members(), kProgramVersion).writes);
  for (const NodeId through : {0, 1}) come_and_go(through);
  const CatalogCopy saved(unpack<Catalog>(pack(served())), {});  // It lacks each node's count of deletions.
  come_and_go(1);
  gateway.barrier(node);
  const Catalog latest = served();

  LastReading reading(cluster, server, saved);
  for (const uint64_t base : {1, 2}) {
    EXPECT_FALSE(reading.ask(base));
    base == 1 ? server.stop() : server.set_aside();  // As a recovery does that is then interrupted.
    reading.step({});
    const LastChanges changes = reading.ask(base).value();
    ASSERT_EQ(changes.failure, "");
    EXPECT_TRUE(pack(changes.committed.value()) == pack(latest));
    EXPECT_FALSE(changes.with_tail);
  }
}

TEST_F(RealEtcd, AFileShrinksToWhatIsInUse) {
  for (int i = 0; i < 8; ++i) write({{.key = "large", .value = std::string(1 << 20, 'x'), .blind = true}});
  write({{.key = "large", .value = "small", .blind = true}});
  const nlohmann::json compaction{{"revision", std::to_string(revision())}, {"physical", true}};
  HttpClient({node.host, node.etcd_port}, {})
      .post("/v3/kv/compaction", compaction.dump(), "application/json", kPatience);
  ASSERT_GT(gateway.condition(node).file_bytes, 8 << 20);
  gateway.defragment(node);
  const EtcdCondition after = gateway.condition(node);
  EXPECT_LT(after.file_bytes, 1 << 20);
  EXPECT_GT(after.used_bytes, 0);
  EXPECT_FALSE(after.has_alarm);
}

}  // namespace
}  // namespace seamgrid
