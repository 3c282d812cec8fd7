#include "catalog/index.h"

#include "base/overloaded.h"

namespace seamgrid {
namespace {

template <class Map>
size_t count_in(const Map& counts, const typename Map::key_type& key) {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second;
}

template <class Map>
void count(Map& counts, const typename Map::key_type& key, int64_t by) {
  size_t& total = counts[key];
  total += by;
  if (total == 0) counts.erase(key);
}

DeletionCount counted_apart(const Catalog& catalog) {
  DeletionCount sum;
  for (const auto& [node, count] : catalog.deleted_by) {
    sum.rounds += count.rounds;
    sum.streams += count.streams;
  }
  return sum;
}

}  // namespace

ClusterMetadata ClusterMetadata::of(const Catalog& catalog) {
  const DeletionCount apart = counted_apart(catalog);
  return {catalog.founding,
          catalog.deleted_rounds - apart.rounds,
          catalog.deleted_streams - apart.streams,
          catalog.last_deleted,
          catalog.identity,
          catalog.version,
          catalog.lineage,
          catalog.revoked_machines,
          catalog.last_command,
          catalog.deferred_revocations,
          catalog.former_members,
          catalog.used_certificates,
          catalog.most_voters,
          catalog.has_all_former_members};
}

void ClusterMetadata::put_in(Catalog& catalog) const {
  std::tie(catalog.founding, catalog.deleted_rounds, catalog.deleted_streams, catalog.last_deleted,
           catalog.identity, catalog.version, catalog.lineage, catalog.revoked_machines, catalog.last_command,
           catalog.deferred_revocations, catalog.former_members, catalog.used_certificates,
           catalog.most_voters, catalog.has_all_former_members) = fields();
  const DeletionCount apart = counted_apart(catalog);
  catalog.deleted_rounds += apart.rounds;
  catalog.deleted_streams += apart.streams;
}

Catalog head_of(const Catalog& catalog) {
  Catalog head{.revision = catalog.revision, .members = catalog.members, .deleted_by = catalog.deleted_by};
  ClusterMetadata::of(catalog).put_in(head);
  return head;
}

Catalog without_streams(const Catalog& catalog) {
  Catalog part = head_of(catalog);
  std::tie(part.users, part.jobs) = std::tie(catalog.users, catalog.jobs);
  return part;
}

void StreamCounts::change(const StreamRecord& stream, int by) {
  count(of_user_, stream.user, by);
  if (stream.job_run != 0) of_jobs_ += by;
  for (const NodeId node : stream.moving_to.empty() ? stream.replicas : stream.moving_to) {
    count(held_, node, by);
    count(held_work_, node, by * int64_t{stream.expected_microcores});
  }
  if (stream.replicas.empty()) return;
  count(decoded_, stream.replicas.front(), by);
  count(work_, stream.replicas.front(), by * int64_t{stream.expected_microcores});
  count(decoded_of_model_, {stream.replicas.front(), stream.model_id}, by);
}

size_t StreamCounts::of_user(const std::string& user) const { return count_in(of_user_, user); }
size_t StreamCounts::held_by(NodeId node) const { return count_in(held_, node); }
size_t StreamCounts::decoded_by(NodeId node) const { return count_in(decoded_, node); }
size_t StreamCounts::decoded_by(NodeId node, const std::string& model_id) const {
  return count_in(decoded_of_model_, {node, model_id});
}
uint64_t StreamCounts::work_held_by(NodeId node) const { return count_in(held_work_, node); }
uint64_t StreamCounts::work_of(NodeId node) const { return count_in(work_, node); }

IndexedCatalog::IndexedCatalog(Catalog catalog) : catalog_(std::move(catalog)) {
  for (const auto& [id, stream] : catalog_.streams) index(stream);
}

const StreamRecord* IndexedCatalog::stream(const std::string& user, const std::string& name) const {
  const auto found = by_name_.find({user, name});
  return found == by_name_.end() ? nullptr : catalog_.stream(found->second);
}

std::vector<StreamId> IndexedCatalog::streams_of(const std::string& user, const std::string& prefix) const {
  std::vector<StreamId> ids;
  for (auto at = by_name_.lower_bound({user, prefix});
       at != by_name_.end() && at->first.first == user && at->first.second.starts_with(prefix); ++at)
    ids.push_back(at->second);
  return ids;
}

void IndexedCatalog::index(const StreamRecord& stream) {
  by_name_[{stream.user, stream.name}] = stream.id;
  counts_.add(stream);
}

void IndexedCatalog::erase(StreamId id) {
  const auto removed = catalog_.streams.extract(id);
  if (!removed) return;
  by_name_.erase({removed.mapped().user, removed.mapped().name});
  counts_.remove(removed.mapped());
}

std::vector<StreamId> IndexedCatalog::apply(const CatalogUpdate& update) {
  std::vector<StreamId> changed;
  const Overloaded apply_one{
      [&](const ClusterMetadata& metadata) { metadata.put_in(catalog_); },
      [&](const Member& member) { catalog_.members[member.id] = member; },
      [&](const MemberRemoval& removal) { catalog_.members.erase(removal.id); },
      [&](const User& user) { catalog_.users[user.name] = user; },
      [&](const JobRecord& job) { catalog_.jobs[job.id] = job; },
      [&](const JobDeletion& deletion) { catalog_.jobs.erase(deletion.id); },
      [&](const Tombstone& tombstone) { catalog_.last_deletion[tombstone.group] = tombstone.revision; },
      [&](const DeletionCount& count) {
        const DeletionCount old = std::exchange(catalog_.deleted_by[count.node], count);
        catalog_.deleted_rounds += count.rounds - old.rounds;
        catalog_.deleted_streams += count.streams - old.streams;
      },
      [&](const StreamRecord& record) {
        erase(record.id);
        index(catalog_.streams[record.id] = record);
        changed.push_back(record.id);
      },
      [&](const StreamDeletion& deletion) {
        if (const StreamRecord* const record = stream(deletion.user, deletion.name)) {
          erase(changed.emplace_back(record->id));
        }
      }};
  for (const CatalogWrite& write : update.writes) std::visit(apply_one, write);
  catalog_.revision = update.revision;
  return changed;
}

std::vector<StreamId> IndexedCatalog::replace(Catalog catalog) {
  std::vector<StreamId> changed;
  for (const auto& [id, stream] : catalog_.streams) {
    if (!catalog.streams.contains(id)) changed.push_back(id);
  }
  for (const auto& [id, stream] : catalog.streams) {
    const StreamRecord* const old = catalog_.stream(id);
    if (old == nullptr || *old != stream) changed.push_back(id);
  }
  *this = IndexedCatalog(std::move(catalog));
  return changed;
}

}  // namespace seamgrid
