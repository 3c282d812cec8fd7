#include "control/catalog_edit.h"

#include <algorithm>

#include "base/random.h"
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
  stream.token = catalog_.upgraded() ? random_id() : 0;
  if (add({.key = keys_.of(stream), .value = write_record(stream)})) created_.push_back(std::move(stream));
}

void CatalogEdit::erase(const Member& member) { add({.key = keys_.of(member), .existed = true}); }

void CatalogEdit::erase(const StreamRecord& stream, uint64_t acknowledged) {
  if (!add({.key = keys_.of(stream), .existed = true})) return;
  charter_.deleted_rounds += acknowledged;
  ++charter_.deleted_streams;
  charter_.last_deleted.push_back(stream.id);
  vacated_.insert(name_group(stream));
}

EtcdTransaction CatalogEdit::transaction() const {
  // Every placement is made in view of the members, so none lands on a node that has begun to drain.
  EtcdTransaction result{catalog_.etcd_revision(), writes_, keys_.charter(), {keys_.members()}};
  for (const StreamRecord& stream : created_) {
    // Nor can two nodes each take the last stream that a user's limit allows.
    result.unchanged_prefixes.insert(keys_.streams_of(stream.user));
    // The name's own key would show no trace of a stream that came and went meanwhile.
    result.unchanged_prefixes.insert(keys_.of(Vacancy{name_group(stream)}));
  }
  for (const NameGroup group : vacated_) {
    const Vacancy vacancy{group};
    result.writes.push_back({.key = keys_.of(vacancy),
                             .value = write_record(vacancy),
                             .existed = catalog_.vacated.contains(group)});
  }
  if (const size_t deleted = charter_.deleted_streams - catalog_.deleted_streams; deleted != 0) {
    // etcd keeps its last 5,000 writes in memory, so a small one mustn't carry a long list.
    const size_t remembered = std::clamp<size_t>(16 * deleted, 32, 4 * kStreamsPerTransaction);
    Charter charter = charter_;
    std::vector<StreamId>& last = charter.last_deleted;
    last.erase(last.begin(), last.end() - std::min(last.size(), remembered));
    result.writes.push_back({.key = keys_.charter(), .value = write_record(charter), .existed = true});
  }
  return result;
}

}  // namespace seamgrid
