#pragma once

#include <set>

#include "catalog/keys.h"

namespace seamgrid {

/// The changes that several callers want to one revision of the catalog, gathered into one transaction. A
/// write that doesn't fit, or whose key is already being written, is left out: its caller is asked again
/// afterwards.
class CatalogEdit {
 public:
  /// `term` is that of etcd's leader, which has just confirmed that the catalog is current.
  CatalogEdit(const CatalogKeys& keys, const IndexedCatalog& catalog, uint64_t term, NodeId writer)
      : keys_(keys),
        catalog_(catalog),
        term_(term),
        version_(catalog->version),
        most_voters_(catalog->most_voters),
        deleted_{writer} {}

  /// Without this edit's writes.
  const IndexedCatalog& catalog() const { return catalog_; }
  /// The streams that this edit creates.
  const StreamCounts& created() const { return created_counts_; }
  const std::vector<StreamRecord>& created_records() const { return created_; }
  /// The jobs that this edit writes.
  const JobRecords& written_jobs() const { return written_jobs_; }
  bool writes_a_member() const;

  // A write of what the catalog already holds does nothing.
  void put(const Member& member);
  void put(const User& user);
  void put(const StreamRecord& stream);
  void put(const JobRecord& job);
  void erase(const JobRecord& job);
  void create(StreamRecord stream);
  void erase(const Member& member);
  void erase(const StreamRecord& stream, uint64_t acknowledged);
  /// Raises `Catalog::last_command`.
  void note_command();
  void revoke_machine(const RevokedMachine& machine);
  void defer_revocation(const RevokedMachine& machine);
  void record_certificate(const RevokedMachine& used);
  void raise_version(ClusterVersion version);
  void set_most_voters(uint64_t count);
  /// Lets the edit commit only if at most so many other transactions have created streams of this user's
  /// meanwhile.
  void bound_racing_creations(const std::string& user, uint64_t transactions);
  /// Lets the edit commit only if no other has meanwhile taken much of this user's room. If this one
  /// `takes_much`, it stops the others.
  void share_room(const std::string& user, bool takes_much);
  /// Lets the edit commit only if this user's record is as it was.
  void hold_user(const std::string& name) { unchanged_.insert(keys_.of(User{.name = name})); }
  /// Lets the edit commit only if this stream hasn't been deleted.
  void hold_stream(const StreamRecord& stream) { unchanged_.insert(keys_.of(Tombstone{name_group(stream)})); }
  /// Lets the edit commit only if no stream whose name starts so has been created or moved.
  void hold_names(const std::string& user, const std::string& prefix) {
    unchanged_.insert(keys_.streams_of(user) + prefix);
  }
  /// Asks to be asked again after this edit.
  void defer() { ++writes_wanted_; }

  bool full() const { return writes_.size() >= kStreamsPerTransaction; }
  /// Counts those left out too.
  size_t writes_wanted() const { return writes_wanted_; }
  /// Another for the same catalog, with no writes.
  CatalogEdit blank() const { return {keys_, catalog_, term_, deleted_.node}; }
  EtcdTransaction transaction() const;

 private:
  bool add(EtcdWrite write);
  template <class Map, class Record>
  void put_in(const Map& existing, const typename Map::key_type& id, const Record& record);
  ClusterMetadata next_metadata() const;

  const CatalogKeys& keys_;
  const IndexedCatalog& catalog_;
  const uint64_t term_;
  ClusterVersion version_;
  uint64_t most_voters_;
  DeletionCount deleted_;  ///< By this edit.
  std::vector<RevokedMachine> revoked_machines_;
  std::vector<RevokedMachine> deferred_revocations_;
  std::vector<RevokedMachine> used_certificates_;
  std::vector<NodeId> former_members_;
  std::vector<EtcdWrite> writes_;
  std::set<std::string> written_keys_;
  std::set<std::string> unchanged_;
  std::map<std::string, uint64_t> lenient_;
  bool has_command_ = false;
  std::vector<StreamRecord> created_;
  StreamCounts created_counts_;
  JobRecords written_jobs_;
  std::set<NameGroup> deleted_groups_;
  size_t writes_wanted_ = 0;
};

}  // namespace seamgrid
