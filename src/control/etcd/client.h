#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>

#include "control/http.h"

namespace seamgrid {

struct EtcdEntry {
  std::string key;
  std::string value;
  uint64_t created = 0;  ///< The revision that created the key.
  uint64_t written = 0;  ///< The revision that last wrote it.
};

struct EtcdQuery {
  std::string prefix;
  uint64_t changed_since = 0;  ///< Only the keys written after this revision.
  uint64_t at_revision = 0;    ///< 0 is the present.
  bool keys_only = false;
};

struct EtcdListing {
  uint64_t revision = 0;  ///< The store's latest.
  uint64_t count = 0;     ///< All keys with the prefix, changed or not.
  std::vector<EtcdEntry> entries;
};

struct EtcdWrite {
  std::string key;
  std::optional<std::string> value;  ///< Nothing deletes the key.
  bool existed = false;              ///< As of the transaction's `revision`.
};

/// Writes that all take effect, or none if something that they were based on has changed since `revision`.
struct EtcdTransaction {
  uint64_t revision = 0;
  std::vector<EtcdWrite> writes;
  /// A key that must exist, or empty.
  std::string required_key;
  /// Nothing may have been written under these.
  std::set<std::string> unchanged_prefixes;
};

/// A place in etcd's membership.
struct EtcdSeat {
  uint64_t id = 0;
  std::string peer_url;
  bool learner = false;
};

/// Speaks to one etcd member through its JSON gateway. Every call throws `Unavailable` on any failure.
class EtcdClient {
 public:
  EtcdClient(const Member& member, const TlsIdentity& tls);

  /// Linearizable: it succeeds only if the member is in touch with a quorum.
  EtcdListing list(const EtcdQuery& query, Duration timeout);
  /// False if the transaction's conditions didn't hold.
  bool commit(const EtcdTransaction& transaction);

  /// Logs a write that changes nothing. A member saves how much of its log is committed only with its next
  /// write, so without one it would restart with the membership before the last change.
  void save_commit_point();

  /// Succeeds once the member, learner or not, has started and applied the log up to its own arrival.
  void check_started();
  /// As this member knows them, so call `list` first to bring it up to date.
  std::vector<EtcdSeat> seats();
  /// Returns all the seats, the new one included.
  std::vector<EtcdSeat> add_learner(const std::string& peer_url);
  void promote(uint64_t seat);
  void remove(uint64_t seat);

 private:
  nlohmann::json call(const std::string& method, const nlohmann::json& request, Duration timeout);

  HttpClient http_;
};

}  // namespace seamgrid
