#include "catalog/keys.h"

#include <algorithm>
#include <charconv>

#include "base/random.h"
#include "catalog/first_release.h"
#include "catalog/record.h"

namespace seamgrid {
namespace {

/// The first of the catalog's revisions that one of etcd's spans.
uint64_t first_of(uint64_t etcd_revision, const Lineage& lineage) {
  return lineage.base + etcd_revision * kStreamsPerTransaction;
}

uint64_t last_of(uint64_t etcd_revision, const Lineage& lineage) {
  return first_of(etcd_revision + 1, lineage) - 1;
}

// A writer can't know its write's revision, so it leaves the fields that hold one for readers to fill in.

ClusterMetadata completed(ClusterMetadata metadata, const EtcdEntry& entry) {
  convert_stored(metadata);
  for (Term& term : metadata.lineage.terms) {
    if (term.first_revision == 0) term.first_revision = first_of(entry.written, metadata.lineage);
  }
  return metadata;
}

StreamRecord completed(StreamRecord stream, const EtcdEntry& entry, const Catalog& origin) {
  const uint64_t place = stream.id % kStreamsPerTransaction;
  const bool has_id = stream.id != place;
  if (!has_id) stream.id = first_of(entry.created, origin.lineage) + place;
  const bool restored = has_id && entry.created == entry.written;
  if (!restored) stream.placement = first_of(entry.written, origin.lineage) + place;
  convert_stored(stream, origin.identity);
  return stream;
}

}  // namespace

CatalogKeys::CatalogKeys(const ClusterFile& cluster)
    : prefix_(fmt::format("{:016x}", checksum(bytes_of(cluster.name)))) {}

std::string CatalogKeys::of(const Tombstone& tombstone) const {
  return fmt::format("{}{:02x}", tombstones(), tombstone.group);
}

EtcdTransaction CatalogKeys::founding(const std::map<NodeId, Member>& members, ClusterVersion version,
                                      uint64_t most_voters) const {
  const ClusterMetadata first{.founding = random_name(),
                              .version = version,
                              .most_voters = most_voters,
                              .has_all_former_members = true};
  EtcdTransaction transaction;
  transaction.writes.push_back({metadata(), write_record(first, version)});
  for (auto [id, member] : members) {
    member.is_new = true;
    transaction.writes.push_back({of(member), write_record(member)});
  }
  return transaction;
}

std::vector<EtcdTransaction> CatalogKeys::restoring(const Catalog& catalog) const {
  std::vector<EtcdTransaction> transactions(1);
  const auto add_all = [&](const auto& records) {
    for (const auto& [id, record] : records) {
      if (transactions.back().writes.size() == kStreamsPerTransaction) transactions.emplace_back();
      transactions.back().writes.push_back({of(record), write_record(record)});
    }
  };
  add_all(catalog.members);
  add_all(catalog.users);
  add_all(catalog.streams);
  for (const auto& [id, job] : catalog.jobs) {  // A record may be a good part of what etcd takes at once.
    transactions.back().writes.push_back({of(job), write_record(job)});
    transactions.emplace_back();
  }
  transactions.back().writes.push_back(
      {metadata(), write_record(ClusterMetadata::of(catalog), catalog.version)});
  return transactions;
}

CatalogWrite CatalogKeys::decode(const EtcdEntry& entry, const Catalog& origin) const {
  const auto read = [&]<class T>(T record) {
    record = read_record<T>(entry.value);
    if (of(record) != entry.key) throw Error("a record is under the wrong key");
    return record;
  };
  if (entry.deleted) return decode_deletion(entry.key);
  if (entry.key == metadata()) return completed(read_record<ClusterMetadata>(entry.value), entry);
  if (entry.key.starts_with(members())) return read(Member{});
  if (entry.key.starts_with(of(User{}))) return read(User{});
  if (entry.key.starts_with(jobs())) return read(JobRecord{});
  if (entry.key.starts_with(deletion_counts())) return read(DeletionCount{});
  if (entry.key.starts_with(tombstones())) {
    return Tombstone{read(Tombstone{}).group, first_of(entry.written, origin.lineage)};
  }
  return completed(read(StreamRecord{}), entry, origin);
}

CatalogWrite CatalogKeys::decode_deletion(const std::string& key) const {
  if (key.starts_with(members())) {
    MemberRemoval removal;
    std::from_chars(&key[members().size()], key.data() + key.size(), removal.id);
    return removal;
  }
  if (key.starts_with(jobs())) return JobDeletion{key.substr(jobs().size())};
  const size_t user = streams().size();
  const size_t line_end = key.find('\n');
  if (!key.starts_with(streams()) || line_end == std::string::npos) {
    throw Error("etcd lacks a record that is never deleted");
  }
  return StreamDeletion{key.substr(user, line_end - user), key.substr(line_end + 1)};
}

Catalog CatalogKeys::read(const EtcdListing& listing) const {
  Catalog origin;
  CatalogUpdate all;
  if (const auto found = std::ranges::find(listing.entries, metadata(), &EtcdEntry::key);
      found != listing.entries.end()) {
    std::get<ClusterMetadata>(decode(*found, origin)).put_in(origin);
    all.revision = last_of(listing.revision, origin.lineage);
  }
  for (const EtcdEntry& entry : listing.entries) all.writes.push_back(decode(entry, origin));
  IndexedCatalog catalog;
  catalog.apply(all);
  return *catalog;
}

CatalogUpdate CatalogKeys::update(const Catalog& before, const std::vector<EtcdEntry>& changes,
                                  uint64_t etcd_revision) const {
  CatalogUpdate update{last_of(etcd_revision, before.lineage)};
  IndexedCatalog counts({.deleted_streams = before.deleted_streams, .deleted_by = before.deleted_by});
  uint64_t deleted = before.deleted_streams;
  for (const EtcdEntry& entry : changes) {
    const CatalogWrite& write = update.writes.emplace_back(decode(entry, before));
    deleted += std::holds_alternative<StreamDeletion>(write) ? 1 : 0;
    if (std::holds_alternative<ClusterMetadata>(write) || std::holds_alternative<DeletionCount>(write)) {
      counts.apply({.writes = {write}});
    }
  }
  if (deleted != counts->deleted_streams) throw Error("etcd lacks a stream that nobody deleted");
  return update;
}

std::vector<CatalogUpdate> CatalogKeys::updates(const Catalog& before, const std::vector<EtcdEntry>& changes,
                                                uint64_t etcd_revision) const {
  CatalogUpdate whole = update(before, changes, etcd_revision);
  std::vector<CatalogUpdate> parts(1);
  for (size_t i = 0; i < changes.size(); ++i) {
    if (parts.back().writes.size() >= kStreamsPerTransaction && changes[i].written > changes[i - 1].written) {
      parts.back().revision = last_of(changes[i - 1].written, before.lineage);
      parts.emplace_back();
    }
    parts.back().writes.push_back(std::move(whole.writes[i]));
  }
  parts.back().revision = whole.revision;
  return parts;
}

}  // namespace seamgrid
