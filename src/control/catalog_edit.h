#pragma once

#include <set>

#include "control/catalog_keys.h"

namespace seamgrid {

/// The changes that several callers want to one revision of the catalog, gathered into one transaction. A
/// write that doesn't fit, or whose key is already being written, is left out: its caller is asked again
/// afterwards.
class CatalogEdit {
 public:
  CatalogEdit(const CatalogKeys& keys, const Catalog& catalog)
      : keys_(keys), catalog_(catalog), charter_{catalog.founding,        catalog.deleted_rounds,
                                                 catalog.deleted_streams, catalog.last_deleted,
                                                 catalog.identity,        catalog.version} {}

  /// Without this edit's writes.
  const Catalog& catalog() const { return catalog_; }
  /// The streams that this edit creates.
  const std::vector<StreamRecord>& created() const { return created_; }

  // A write of what the catalog already holds does nothing.
  void put(const Member& member);
  void put(const User& user);
  void put(const StreamRecord& stream);
  void create(StreamRecord stream);
  void erase(const Member& member);
  void erase(const StreamRecord& stream, uint64_t acknowledged);
  /// Asks to be asked again after this edit.
  void defer() { ++writes_wanted_; }

  bool full() const { return writes_.size() >= kStreamsPerTransaction; }
  /// Counts those left out too.
  size_t writes_wanted() const { return writes_wanted_; }
  EtcdTransaction transaction() const;

 private:
  bool add(EtcdWrite write);
  template <class Map, class Record>
  void put_in(const Map& existing, const typename Map::key_type& id, const Record& record);

  const CatalogKeys& keys_;
  const Catalog& catalog_;
  Charter charter_;
  std::vector<EtcdWrite> writes_;
  std::set<std::string> written_keys_;
  std::vector<StreamRecord> created_;
  std::set<NameGroup> vacated_;
  size_t writes_wanted_ = 0;
};

}  // namespace seamgrid
