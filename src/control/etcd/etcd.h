#pragma once

// The seam between the control plane and etcd. `EtcdGateway` and `EtcdProcess` are the real thing, and
// control/sim has a simulated one.

#include <optional>
#include <set>

#include "base/clock.h"
#include "catalog/keys.h"
#include "control/etcd/report.h"

namespace seamgrid {

constexpr Duration kWholeCatalogTimeout = std::chrono::seconds(10);

struct EtcdQuery {
  std::string prefix;
  /// Read the member's own store as it is. Otherwise the read is linearizable, and so needs a quorum.
  bool local = false;
  Duration timeout = std::chrono::seconds(1);
};

/// One of etcd's own members. A node that joins again gets a new id.
struct EtcdMember {
  uint64_t id = 0;
  std::string peer_address;  ///< See `etcd_peer_address`.
  bool learner = false;
};

/// What one member says of its store.
struct EtcdCondition {
  bool has_alarm = false;  ///< Any member's. It stops writes, or all requests.
  uint64_t file_bytes = 0;
  uint64_t used_bytes = 0;  ///< Of the file.
};

inline std::string etcd_peer_address(const Member& node) {
  return to_string(Address{node.host, node.etcd_peer_port});
}

/// Requests to the etcd of node `at`, for one thread. Each blocks, and throws `Unavailable` on any failure.
class Etcd {
 public:
  virtual ~Etcd() = default;

  virtual EtcdListing list(const Member& at, const EtcdQuery& query) = 0;
  /// False if the transaction's conditions didn't hold.
  virtual bool commit(const Member& at, const EtcdTransaction& transaction) = 0;
  /// Commits a log entry that changes nothing.
  virtual void barrier(const Member& at) = 0;

  /// The writes under `prefix` after one revision and up to another, in order. Nothing if etcd no longer has
  /// them. It goes on watching, so that a call that starts where this one ends is cheap.
  virtual std::optional<std::vector<EtcdEntry>> changes(const Member& at, const std::string& prefix,
                                                        uint64_t after, uint64_t through) = 0;
  /// False if the watch is alive, and has seen nothing since the last `changes`. It doesn't block.
  virtual bool may_have_changes() = 0;
  virtual void stop_watching() = 0;

  /// It answers once the member, learner or not, has started and applied the log up to its own arrival.
  virtual bool has_leader(const Member& at) = 0;
  /// As that member knows them, so `list` first to bring it up to date.
  virtual std::vector<EtcdMember> members(const Member& at) = 0;
  /// Returns all the members, the new one included.
  virtual std::vector<EtcdMember> add_learner(const Member& at, const Member& node) = 0;
  virtual void promote(const Member& at, uint64_t id) = 0;
  virtual void remove(const Member& at, uint64_t id) = 0;

  virtual EtcdCondition condition(const Member& at) = 0;
  /// If that member leads, the index of the first entry in its log that isn't committed. Otherwise 0.
  virtual uint64_t first_uncommitted(const Member& at) = 0;
  /// Shrinks that member's file to what is in use. It serves nothing meanwhile.
  virtual void defragment(const Member& at) = 0;
  /// Ends every member's alarms, and returns their names.
  virtual std::vector<std::string> disarm(const Member& at) = 0;
};

/// This node's etcd, and its data.
class EtcdServer {
 public:
  static constexpr std::string_view kNoReason = "it was killed, or gave no reason";

  virtual ~EtcdServer() = default;

  // The first two need that there is no data.
  /// Starts as the only member of a new cluster.
  virtual void found() = 0;
  /// Starts as the member that was just added.
  virtual void join(const std::vector<EtcdMember>& members) = 0;
  /// Starts from the data.
  virtual void restart() = 0;
  virtual void stop() = 0;
  /// Each stops it, and leaves no data. The second keeps the files under another name.
  virtual void wipe() = 0;
  virtual void set_aside() = 0;

  virtual bool running() = 0;
  virtual bool has_data() const = 0;
  /// Its data says so from `join` until `expect_promotion`, through any restart. Only a node itself asks for
  /// its promotion, so such a member has no vote, whatever the others' logs hold.
  virtual bool is_surely_learner() const = 0;
  virtual void expect_promotion() = 0;
  /// By its data, whether or not it runs.
  virtual RaftPosition log_end() = 0;
  /// For `replay_etcd`: that of its data, and then those that were set aside, the latest first.
  virtual std::vector<Path> data_folders() const { return {}; }
  /// It runs, and did before the last `refuse`. Any thread may call it.
  virtual bool may_have_refused_callers() const { return false; }
  /// From now on, neither it nor its node lets in the certificates with these serial numbers.
  virtual void refuse(const std::vector<std::string>& /*serials*/) {}
  /// Durably notes beside the data, if there is any, that the catalog's copy is about to be saved at this
  /// revision. Any thread may call it.
  virtual void mark_data(uint64_t /*revision*/) {}
  /// At the start. Data whose mark is behind the saved copy has gone back by itself, and is never marked
  /// again.
  virtual void check_mark(uint64_t /*saved_revision*/) {}
  virtual bool data_is_behind() const { return false; }
  /// Why it last ended by itself.
  virtual std::string failure() const = 0;
  virtual EtcdVersion version() const = 0;
  /// Of all its processes, those that have ended included. Any thread may call it.
  virtual double cpu_seconds() const = 0;
};

}  // namespace seamgrid
