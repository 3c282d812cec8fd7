#include "catalog/edit.h"

#include <algorithm>

#include "base/random.h"
#include "catalog/record.h"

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

bool CatalogEdit::writes_a_member() const {
  const auto first = written_keys_.lower_bound(keys_.members());
  return first != written_keys_.end() && first->starts_with(keys_.members());
}

void CatalogEdit::put(const Member& member) { put_in(catalog_->members, member.id, member); }
void CatalogEdit::put(const User& user) { put_in(catalog_->users, user.name, user); }
void CatalogEdit::put(const StreamRecord& stream) { put_in(catalog_->streams, stream.id, stream); }

// A job shares the tombstones of streams, as if it were one that has no user.

void CatalogEdit::put(const JobRecord& job) {
  if (!catalog_->jobs.contains(job.id)) unchanged_.insert(keys_.of(Tombstone{name_group({.name = job.id})}));
  const size_t writes_before = writes_.size();
  put_in(catalog_->jobs, job.id, job);
  if (writes_.size() != writes_before) written_jobs_[job.id] = job;
}

void CatalogEdit::erase(const JobRecord& job) {
  if (add({.key = keys_.of(job), .existed = true})) deleted_groups_.insert(name_group({.name = job.id}));
}

void CatalogEdit::create(StreamRecord stream) {
  stream.id = created_.size();  // Readers add the revision.
  stream.token = random_id();
  if (!add({.key = keys_.of(stream), .value = write_record(stream)})) return;
  created_counts_.add(stream);
  // The name's own key would show no trace of a stream that came and went meanwhile.
  unchanged_.insert(keys_.of(Tombstone{name_group(stream)}));
  created_.push_back(std::move(stream));
}

// The key that they meet at is a tombstone, since release 0.2.0 takes a new kind of key for damage. A name of
// its group then seems to have been deleted, which only makes that name's opening ask again.
void CatalogEdit::share_room(const std::string& user, bool takes_much) {
  const NameGroup group = name_group({.user = user});
  unchanged_.insert(keys_.of(Tombstone{group}));
  if (takes_much) deleted_groups_.insert(group);
}

// Each creation rewrites its node's count of deletions, so those few keys show when the last one was. That is
// of any user, though. Near the limit only this user's count, for which etcd must read all their streams.
void CatalogEdit::bound_racing_creations(const std::string& user, uint64_t transactions) {
  constexpr uint64_t kFewRevisions = 4;
  const bool is_near = transactions < kFewRevisions;
  uint64_t& least =
      lenient_.try_emplace(is_near ? keys_.streams_of(user) : keys_.deletion_counts(), transactions)
          .first->second;
  least = std::min(least, transactions);
}

void CatalogEdit::erase(const Member& member) {
  if (add({.key = keys_.of(member), .existed = true}) && !catalog_->has_never_come(member.id) &&
      !catalog_->has_removed(member.id))
    former_members_.push_back(member.id);
}

void CatalogEdit::erase(const StreamRecord& stream, uint64_t acknowledged) {
  if (!add({.key = keys_.of(stream), .existed = true})) return;
  deleted_.rounds += acknowledged;
  ++deleted_.streams;
  deleted_groups_.insert(name_group(stream));
}

void CatalogEdit::note_command() {
  ++writes_wanted_;
  has_command_ = true;
}

void CatalogEdit::revoke_machine(const RevokedMachine& machine) {
  if (catalog_->revokes(machine.serial) || std::ranges::count(revoked_machines_, machine) != 0) return;
  ++writes_wanted_;
  revoked_machines_.push_back(machine);
}

void CatalogEdit::defer_revocation(const RevokedMachine& machine) {
  if (std::ranges::count(catalog_->deferred_revocations, machine) != 0) return;
  ++writes_wanted_;
  deferred_revocations_.push_back(machine);
}

void CatalogEdit::record_certificate(const RevokedMachine& used) {
  if (!catalog_->should_record(used) || std::ranges::count(used_certificates_, used) != 0) return;
  ++writes_wanted_;
  used_certificates_.push_back(used);
}

void CatalogEdit::raise_version(ClusterVersion version) {
  if (version <= catalog_->version) return;
  ++writes_wanted_;
  version_ = version;
}

void CatalogEdit::set_most_voters(uint64_t count) {
  if (count == catalog_->most_voters) return;
  ++writes_wanted_;
  most_voters_ = count;
}

ClusterMetadata CatalogEdit::next_metadata() const {
  ClusterMetadata next = ClusterMetadata::of(*catalog_);
  next.version = version_;
  next.most_voters = most_voters_;
  if (has_command_) next.last_command = catalog_->revision + 1;
  std::ranges::copy(revoked_machines_, std::back_inserter(next.revoked_machines));
  std::ranges::copy(deferred_revocations_, std::back_inserter(next.deferred_revocations));
  std::ranges::copy(used_certificates_, std::back_inserter(next.used_certificates));
  for (const RevokedMachine& machine : next.revoked_machines) {
    std::erase(next.deferred_revocations, machine);
    std::erase(next.used_certificates, machine);
  }
  std::ranges::copy(former_members_, std::back_inserter(next.former_members));
  if (!next.lineage.is_in_term(term_)) next.lineage.add({.number = term_, .id = random_id()});
  return next;
}

EtcdTransaction CatalogEdit::transaction() const {
  EtcdTransaction result{catalog_->etcd_revision(), writes_, keys_.metadata(), unchanged_, lenient_};
  // Every placement is made in view of the members, so none lands on a node that has begun to drain.
  result.unchanged_prefixes.insert(keys_.members());
  for (const NameGroup group : deleted_groups_) {
    const Tombstone tombstone{group};
    result.writes.push_back({.key = keys_.of(tombstone), .value = write_record(tombstone), .blind = true});
  }
  if (deleted_.streams != 0 || !created_.empty()) {
    const auto before = catalog_->deleted_by.find(deleted_.node);
    const bool existed = before != catalog_->deleted_by.end();
    DeletionCount count = existed ? before->second : DeletionCount{deleted_.node};
    count.rounds += deleted_.rounds;
    count.streams += deleted_.streams;
    result.writes.push_back({.key = keys_.of(count), .value = write_record(count), .existed = existed});
  }
  if (const ClusterMetadata next = next_metadata(); next != ClusterMetadata::of(*catalog_)) {
    result.writes.push_back(
        {.key = keys_.metadata(), .value = write_record(next, next.version), .existed = true});
  }
  return result;
}

}  // namespace seamgrid
