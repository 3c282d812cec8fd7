#include "control/catalog_edit.h"

#include "control/record.h"

namespace seamgrid {

bool CatalogEdit::add(EtcdWrite write) {
  ++writes_wanted_;
  if (full() || !written_keys_.insert(write.key).second) return false;
  writes_.push_back(std::move(write));
  return true;
}

template <class Map, class Record>
void CatalogEdit::put_in(const Map& existing, const typename Map::key_type& id, const Record& record) {
  const auto found = existing.find(id);
  if (found != existing.end() && found->second == record) return;
  add({.key = keys_.of(record), .value = write_record(record), .existed = found != existing.end()});
}

void CatalogEdit::put(const Member& member) { put_in(catalog_.members, member.id, member); }
void CatalogEdit::put(const User& user) { put_in(catalog_.users, user.name, user); }
void CatalogEdit::put(const StreamRecord& stream) { put_in(catalog_.streams, stream.id, stream); }

void CatalogEdit::create(StreamRecord stream) {
  stream.id = created_.size();  // Readers add the revision.
  if (add({.key = keys_.of(stream), .value = write_record(stream)})) created_.push_back(std::move(stream));
}

void CatalogEdit::erase(const Member& member) { add({.key = keys_.of(member), .existed = true}); }

void CatalogEdit::erase(const StreamRecord& stream, uint64_t acknowledged) {
  if (!add({.key = keys_.of(stream), .existed = true})) return;
  charter_.deleted_rounds += acknowledged;
  ++charter_.deleted_streams;
  constexpr size_t kRemembered = 4 * kStreamsPerTransaction;
  std::vector<StreamId>& last = charter_.last_deleted;
  last.push_back(stream.id);
  if (last.size() > kRemembered) last.erase(last.begin());
}

EtcdTransaction CatalogEdit::transaction() const {
  // Every placement is made in view of the members, so none lands on a node that has begun to drain.
  EtcdTransaction result{catalog_.etcd_revision(), writes_, keys_.charter(), {keys_.members()}};
  // Nor can two nodes each take the last stream that a user's limit allows.
  for (const StreamRecord& stream : created_) result.unchanged_prefixes.insert(keys_.streams_of(stream.user));
  if (charter_.deleted_streams != catalog_.deleted_streams) {
    result.writes.push_back({.key = keys_.charter(), .value = write_record(charter_), .existed = true});
  }
  return result;
}

}  // namespace seamgrid
