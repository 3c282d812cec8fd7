#pragma once

#include <variant>

#include "catalog/catalog.h"

namespace seamgrid {

/// The fields of `Catalog` that belong to no member, user or stream.
struct ClusterMetadata {
  std::string founding;
  uint64_t deleted_rounds = 0;  ///< This and the next leave out `Catalog::deleted_by`.
  uint64_t deleted_streams = 0;
  std::vector<StreamId> last_deleted;
  uint64_t identity = 0;
  ClusterVersion version = ClusterVersion::k1;
  Lineage lineage;
  std::vector<RevokedMachine> revoked_machines;
  uint64_t last_command = 0;
  std::vector<RevokedMachine> deferred_revocations;
  std::vector<NodeId> former_members;
  std::vector<RevokedMachine> used_certificates;
  uint64_t most_voters = kUsualVoters;
  bool has_all_former_members = false;
  SG_FIELDS(founding, deleted_rounds, deleted_streams, last_deleted, identity, version, lineage,
            revoked_machines, last_command, deferred_revocations, former_members, used_certificates,
            most_voters, has_all_former_members)
  bool operator==(const ClusterMetadata&) const = default;

  static ClusterMetadata of(const Catalog& catalog);
  void put_in(Catalog& catalog) const;
};

/// The revision, the metadata, the counts of deletions and the members.
Catalog head_of(const Catalog& catalog);
Catalog without_streams(const Catalog& catalog);

/// Written with each deletion in its group.
struct Tombstone {
  NameGroup group = 0;
  uint64_t revision = 0;  ///< Of the write itself, so it isn't stored.
  SG_FIELDS(group)
};

struct MemberRemoval {
  NodeId id = 0;
};

struct StreamDeletion {
  std::string user;
  std::string name;
};

struct JobDeletion {
  std::string id;
};

using CatalogWrite = std::variant<ClusterMetadata, Member, User, StreamRecord, Tombstone, DeletionCount,
                                  MemberRemoval, StreamDeletion, JobRecord, JobDeletion>;

/// The writes that take a catalog from one revision to a later one, in order.
struct CatalogUpdate {
  uint64_t revision = 0;
  std::vector<CatalogWrite> writes;
};

/// How many streams each user has, and each node decodes, and holds once the moves under way have ended.
class StreamCounts {
 public:
  void add(const StreamRecord& stream) { change(stream, 1); }
  void remove(const StreamRecord& stream) { change(stream, -1); }

  size_t of_user(const std::string& user) const;
  size_t of_jobs() const { return of_jobs_; }
  size_t held_by(NodeId node) const;
  size_t decoded_by(NodeId node) const;
  size_t decoded_by(NodeId node, const std::string& model_id) const;
  /// The `expected_microcores` of the streams whose first replica it is.
  uint64_t work_of(NodeId node) const;
  /// And of all that it holds.
  uint64_t work_held_by(NodeId node) const;

 private:
  void change(const StreamRecord& stream, int by);

  size_t of_jobs_ = 0;
  // None holds a zero.
  std::map<std::string, size_t> of_user_;
  std::map<NodeId, size_t> held_;
  std::map<NodeId, size_t> decoded_;
  std::map<NodeId, size_t> work_;
  std::map<NodeId, size_t> held_work_;
  std::map<std::pair<NodeId, std::string>, size_t> decoded_of_model_;
};

/// A catalog that follows updates, and answers what opening a stream asks, without visiting other streams.
class IndexedCatalog {
 public:
  explicit IndexedCatalog(Catalog catalog = {});

  const Catalog& operator*() const { return catalog_; }
  const Catalog* operator->() const { return &catalog_; }
  const StreamCounts& counts() const { return counts_; }
  const StreamRecord* stream(const std::string& user, const std::string& name) const;
  /// Those whose names start with `prefix`.
  std::vector<StreamId> streams_of(const std::string& user, const std::string& prefix = {}) const;

  // Both return the streams that were created, deleted or given other replicas.
  std::vector<StreamId> apply(const CatalogUpdate& update);
  std::vector<StreamId> replace(Catalog catalog);

 private:
  void index(const StreamRecord& stream);
  void erase(StreamId id);

  Catalog catalog_;
  // Invariant: these cover exactly `catalog_.streams`.
  std::map<std::pair<std::string, std::string>, StreamId> by_name_;
  StreamCounts counts_;
};

}  // namespace seamgrid
