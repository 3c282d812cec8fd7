#pragma once

#include <optional>
#include <set>

#include "catalog/index.h"

namespace seamgrid {

struct EtcdEntry {
  std::string key;
  std::string value;
  uint64_t created = 0;  ///< The revision that created the key.
  uint64_t written = 0;  ///< The revision that last wrote or deleted it.
  bool deleted = false;  ///< Only among changes.
  SG_FIELDS(key, value, created, written, deleted)
};

struct EtcdListing {
  uint64_t revision = 0;  ///< The store's latest.
  uint64_t term = 0;      ///< Raft's.
  std::vector<EtcdEntry> entries;
};

struct EtcdWrite {
  std::string key;
  std::optional<std::string> value;  ///< Nothing deletes the key.
  bool existed = false;              ///< As of the transaction's `revision`.
  bool blind = false;                ///< It takes effect whatever has become of the key since.
};

/// Writes that all take effect, or none if something that they were based on has changed since `revision`.
struct EtcdTransaction {
  uint64_t revision = 0;
  std::vector<EtcdWrite> writes;
  /// A key that must exist, or empty.
  std::string required_key;
  /// Nothing may have been written under these.
  std::set<std::string> unchanged_prefixes;
  /// Nor under these, more than so many revisions after `revision`.
  std::map<std::string, uint64_t> lenient_prefixes;
};

/// How a cluster's catalog lies in etcd: a key for each member, user, stream, job, tombstone and count of
/// deletions, and one for the metadata.
class CatalogKeys {
 public:
  explicit CatalogKeys(const ClusterFile& cluster);

  const std::string& all() const { return prefix_; }
  /// Exists from the founding on.
  std::string metadata() const { return prefix_ + "/charter"; }
  std::string members() const { return prefix_ + "/member/"; }
  std::string of(const Member& member) const { return members() + std::to_string(member.id); }
  std::string of(const User& user) const { return prefix_ + "/user/" + user.name; }
  /// None is a prefix of another.
  std::string of(const Tombstone& tombstone) const;
  std::string deletion_counts() const { return prefix_ + "+deleted/"; }
  std::string of(const DeletionCount& count) const { return deletion_counts() + std::to_string(count.node); }
  std::string of(const JobRecord& job) const { return jobs() + job.id; }
  std::string streams_of(const std::string& user) const { return streams() + user + "\n"; }
  std::string of(const StreamRecord& stream) const { return streams_of(stream.user) + stream.name; }

  /// The transaction that creates the catalog, unless there is one.
  EtcdTransaction founding(const std::map<NodeId, Member>& members, ClusterVersion version,
                           uint64_t most_voters = kUsualVoters) const;
  /// Those that write a recovered catalog into an empty etcd. It exists from the last one on.
  std::vector<EtcdTransaction> restoring(const Catalog& catalog) const;

  // These throw `Error` if what etcd gave is damaged.

  /// The part of the catalog that is listed. Its revision is 0 unless that includes the metadata.
  Catalog read(const EtcdListing& listing) const;
  /// What takes `before` to `etcd_revision`, from all the changes in between.
  CatalogUpdate update(const Catalog& before, const std::vector<EtcdEntry>& changes,
                       uint64_t etcd_revision) const;
  /// The same in small parts, each of whole transactions.
  std::vector<CatalogUpdate> updates(const Catalog& before, const std::vector<EtcdEntry>& changes,
                                     uint64_t etcd_revision) const;

 private:
  std::string streams() const { return prefix_ + "/stream/"; }
  std::string jobs() const { return prefix_ + "+job/"; }
  std::string tombstones() const { return prefix_ + "+vacancy/"; }
  CatalogWrite decode(const EtcdEntry& entry, const Catalog& origin) const;
  CatalogWrite decode_deletion(const std::string& key) const;

  std::string prefix_;
};

}  // namespace seamgrid
