#include "catalog/history.h"

#include <algorithm>
#include <functional>

#include "base/error.h"

namespace seamgrid {
namespace {

// Raft's log matching: the copy's last term must be in the history, and have lasted up to the copy's
// revision.
bool has_copys_last_term(const Catalog& copy, const Lineage& lineage) {
  const std::vector<Term>& terms = lineage.terms;
  auto next = terms.begin();
  if (!copy.lineage.terms.empty()) {
    const auto same = std::ranges::find(terms, copy.lineage.terms.back());
    if (same != terms.end()) {
      next = same + 1;
    } else if (lineage.has_all_terms() || terms.size() == Lineage::kMaxTerms) {
      return false;  // Only what an earlier release forgot is excused, since that was soon.
    }
  }
  return next == terms.end() || next->first_revision > copy.revision;
}

/// An earlier release drops the later fields from its copy, so they prove no damage. Never add one here.
auto kept_by_every_release(const StreamRecord& stream) {
  return std::tie(stream.user, stream.name, stream.model_id, stream.rule, stream.rule_version,
                  stream.background, stream.replicas, stream.placement, stream.moving_to);
}

}  // namespace

Ancestry ancestry(const Catalog& copy, const Catalog& offered) {
  if (copy.revision == 0) return Ancestry::kDescendant;
  if (offered.identity != copy.identity) return Ancestry::kForeign;
  if (offered.lineage.base > copy.lineage.base) return Ancestry::kRecovered;
  const bool descends = offered.founding == copy.founding && offered.revision >= copy.revision &&
                        has_copys_last_term(copy, offered.lineage);
  return descends ? Ancestry::kDescendant : Ancestry::kDiverged;
}

void check_records_agree(const Catalog& one, const Catalog& other) {
  const Catalog& older = one.revision <= other.revision ? one : other;
  const Catalog& newer = &older == &one ? other : one;
  size_t kept = 0;
  for (const auto& [id, stream] : newer.streams) {
    if (id > newer.revision) throw Error("etcd has a stream from a revision that is yet to come");
    if (id > older.revision) continue;
    const StreamRecord* const known = older.stream(id);
    if (known == nullptr || known->token != stream.token ||
        (stream.placement <= older.revision &&
         kept_by_every_release(*known) != kept_by_every_release(stream))) {
      throw Error("etcd's record of stream {} isn't the one that this node has seen", id);
    }
    ++kept;
  }
  if (older.deleted_streams + (older.streams.size() - kept) > newer.deleted_streams) {
    throw Error("etcd lacks a stream that nobody deleted");
  }
  const auto is_kept = [&](const auto& user) { return newer.users.contains(user.first); };
  if (!std::ranges::all_of(older.users, is_kept)) throw Error("etcd lacks a user");
  if (older.revision != newer.revision || older.revision == 0) return;
  // A key whose latest record is lost has the one before, or none. Only fields that no release drops count.
  const auto agree = [](const auto& these, const auto& those, const auto& essence) {
    const auto of_entry = [&](const auto& entry) { return std::pair(entry.first, essence(entry.second)); };
    return std::ranges::equal(these, those, {}, of_entry, of_entry);
  };
  const auto of_user = [](const User& user) { return std::pair(user.key_id, user.revoked); };
  const auto of_job = [](const JobRecord& job) { return std::pair(job.runs.size(), job.current().state); };
  if (!agree(one.members, other.members, std::mem_fn(&Member::draining)) ||
      !agree(one.users, other.users, of_user) || !agree(one.jobs, other.jobs, of_job))
    throw Error("etcd's machines, users or jobs aren't those that this node has seen");
}

bool accounts_for_streams(const Catalog& copy, const Catalog& offered) {
  return std::ranges::all_of(copy.streams, [&](const auto& known) {
    const StreamRecord* const stream = offered.stream(known.first);
    return stream != nullptr ? stream->token == known.second.token && stream->job_run == known.second.job_run
                             : offered.deleted(copy.with_origin(known.second));
  });
}

}  // namespace seamgrid
