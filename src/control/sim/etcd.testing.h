#pragma once

// etcd as Raft sees it: each member has a log and a store, which can lag, go back or be damaged.

#include <functional>
#include <memory>
#include <random>

#include "control/etcd/etcd.h"

namespace seamgrid::sim {

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}
  size_t below(size_t limit) { return engine_() % limit; }
  bool percent(size_t chance) { return below(100) < chance; }
  template <class Range>
  auto pick(const Range& range) {
    return *std::ranges::next(range.begin(), below(range.size()));
  }

 private:
  std::mt19937_64 engine_;
};

struct Store {
  uint64_t revision = 1;
  std::map<std::string, EtcdEntry> keys;
  std::vector<EtcdEntry> history;  ///< All the writes after `compacted`.
  uint64_t compacted = 1;
  std::map<uint64_t, EtcdMember> members;
  std::set<uint64_t> removed;
  EtcdVersion cluster_version = 0;
  std::string damaged_key;  ///< Its value is read with a bit flipped.
  bool last_succeeded = false;
  bool has_alarm = false;  ///< It refuses transactions.
};

struct LogEntry {
  uint64_t term = 0;
  std::function<void(Store&)> apply;
  bool changes_members = false;
};

/// What one member has on disk.
struct EtcdData {
  uint64_t cluster = 0;
  uint64_t id = 0;
  uint64_t term = 0;
  std::vector<std::shared_ptr<const LogEntry>> log;
  size_t applied = 0;
  uint64_t wasted_bytes = 0;  ///< Of its file. Past the quota, a transaction through it raises the alarm.
  Store store;
  bool is_surely_learner = false;
};

/// One machine's etcd.
struct EtcdHost {
  std::string peer_address;
  EtcdVersion version = 304;
  int side = 0;  ///< Of a partition.
  std::optional<EtcdData> data;
  bool running = false;
  std::string failure;
  /// Set while it leads: how much of its log each member has acknowledged.
  std::optional<std::map<uint64_t, size_t>> matched;

  void stop();
  bool is_voter() const;
};

/// All the machines' etcds.
class EtcdNetwork {
 public:
  explicit EtcdNetwork(Dice& dice) : dice_(dice) {}

  /// Elects, and replicates to some followers.
  void tick();
  uint64_t fresh_id() { return ++last_id; }
  /// The leader that `at` can reach, which has a quorum. `at` is brought up to date. Throws `Unavailable`.
  EtcdHost& confirm(EtcdHost& at);
  /// Throws `Unavailable`, whether or not the entry commits in the end.
  void propose(EtcdHost& at, LogEntry entry);

  std::map<NodeId, EtcdHost> hosts;
  uint64_t last_id = 0;  ///< Of members and clusters.
  std::function<void(const char*)> count = [](const char*) {};

 private:
  EtcdHost* reach(EtcdHost& from, uint64_t member);
  EtcdHost* leader_of(EtcdHost& follower);
  std::vector<EtcdHost*> reachable_voters(EtcdHost& from);
  void campaign(EtcdHost& candidate);
  void lead(EtcdHost& leader, size_t percent_replicated);
  void replicate(EtcdHost& leader, EtcdHost& follower);

  Dice& dice_;
};

/// What a node's etcd hides from it, so as to take a safeguard away.
struct Blindness {
  bool terms = false;
  bool local_damage = false;
  bool versions = false;
};

/// Both seams, for one node.
class SimulatedEtcd : public Etcd, public EtcdServer {
 public:
  /// `pause` is called before each request, and lets the rest of the world go on, or throws.
  SimulatedEtcd(EtcdNetwork& network, NodeId self, Blindness blind, std::function<void(NodeId at)> pause)
      : network_(network), self_(network.hosts.at(self)), blind_(blind), pause_(std::move(pause)) {}

  EtcdListing list(const Member& at, const EtcdQuery& query) override;
  bool commit(const Member& at, const EtcdTransaction& transaction) override;
  void barrier(const Member& at) override;
  std::optional<std::vector<EtcdEntry>> changes(const Member& at, const std::string& prefix, uint64_t after,
                                                uint64_t through) override;
  bool may_have_changes() override;
  void stop_watching() override { watched_ = nullptr; }
  bool has_leader(const Member& at) override;
  std::vector<EtcdMember> members(const Member& at) override;
  std::vector<EtcdMember> add_learner(const Member& at, const Member& node) override;
  void promote(const Member& at, uint64_t id) override;
  void remove(const Member& at, uint64_t id) override;
  EtcdCondition condition(const Member& at) override;
  /// Its links lose no packets by their size.
  uint64_t first_uncommitted(const Member&) override { return 0; }
  void defragment(const Member& at) override;
  std::vector<std::string> disarm(const Member& at) override;

  void found() override;
  void join(const std::vector<EtcdMember>& members) override;
  void restart() override;
  void stop() override { self_.stop(); }
  void wipe() override;
  void set_aside() override { wipe(); }
  bool running() override { return self_.running; }
  bool has_data() const override { return self_.data.has_value(); }
  bool is_surely_learner() const override { return self_.data && self_.data->is_surely_learner; }
  void expect_promotion() override {
    if (self_.data) self_.data->is_surely_learner = false;
  }
  RaftPosition log_end() override;
  std::string failure() const override { return self_.failure; }
  EtcdVersion version() const override { return blind_.versions ? 0 : self_.version; }
  double cpu_seconds() const override { return 0; }

 private:
  EtcdHost& call(const Member& at);

  EtcdNetwork& network_;
  EtcdHost& self_;
  const Blindness blind_;
  const std::function<void(NodeId at)> pause_;
  const EtcdHost* watched_ = nullptr;
  uint64_t watched_through_ = 0;
};

}  // namespace seamgrid::sim
