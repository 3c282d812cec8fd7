#include "control/catalog_keys.h"

#include <unordered_map>

#include "base/random.h"
#include "control/record.h"

namespace seamgrid {

CatalogKeys::CatalogKeys(const ClusterFile& cluster)
    : prefix_(fmt::format("{:016x}", checksum(bytes_of(cluster.name)))) {}

EtcdTransaction CatalogKeys::founding(const std::map<NodeId, Member>& members, ClusterVersion version) const {
  EtcdTransaction transaction;
  transaction.writes.push_back(
      {charter(), write_record(Charter{.founding = random_name(), .version = version})});
  for (const auto& [id, member] : members) transaction.writes.push_back({of(member), write_record(member)});
  return transaction;
}

void CatalogKeys::apply(const EtcdEntry& entry, Catalog& catalog) const {
  const auto read = [&]<class T>(T record) {
    record = read_record<T>(entry.value);
    if (of(record) != entry.key) throw Error("a record is under the wrong key");
    return record;
  };
  if (entry.key == charter()) {
    auto charter = read_record<Charter>(entry.value);
    catalog.identity = charter.identity != 0 ? charter.identity : derived_identity(charter.founding);
    catalog.version = charter.version;
    catalog.founding = std::move(charter.founding);
    catalog.deleted_rounds = charter.deleted_rounds;
    catalog.deleted_streams = charter.deleted_streams;
    catalog.last_deleted = std::move(charter.last_deleted);
    for (const StreamId id : catalog.last_deleted) catalog.streams.erase(id);
  } else if (entry.key.starts_with(members())) {
    const Member member = read(Member{});
    catalog.members[member.id] = member;
  } else if (entry.key.starts_with(of(User{}))) {
    const User user = read(User{});
    catalog.users[user.name] = user;
  } else if (entry.key.starts_with(vacancies())) {
    catalog.vacated[read(Vacancy{}).group] = entry.written * kStreamsPerTransaction;
  } else {
    StreamRecord stream = read(StreamRecord{});
    const uint64_t place = stream.id % kStreamsPerTransaction;
    stream.id = entry.created * kStreamsPerTransaction + place;
    stream.placement = entry.written * kStreamsPerTransaction + place;
    if (stream.token == 0) stream.token = derived_token(catalog.identity, stream);
    catalog.streams[stream.id] = stream;
  }
}

void CatalogKeys::retain(const std::vector<EtcdEntry>& present, Catalog& catalog) const {
  std::unordered_map<std::string_view, uint64_t> created;
  for (const EtcdEntry& entry : present) created[entry.key] = entry.created;
  const auto gone = [&](const auto& item) { return !created.contains(of(item.second)); };
  std::erase_if(catalog.members, gone);
  std::erase_if(catalog.users, gone);
  std::erase_if(catalog.streams, [&](const auto& item) {
    const auto found = created.find(of(item.second));
    return found == created.end() || found->second != item.first / kStreamsPerTransaction;
  });
}

size_t CatalogKeys::key_count(const Catalog& catalog) {
  return 1 + catalog.members.size() + catalog.users.size() + catalog.streams.size() + catalog.vacated.size();
}

}  // namespace seamgrid
