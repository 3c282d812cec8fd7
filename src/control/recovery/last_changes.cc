#include "control/recovery/last_changes.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/printable.h"
#include "catalog/history.h"

namespace seamgrid {
namespace {

bool leads_to(const Catalog& earlier, const Catalog& later) {
  return ancestry(earlier, later) == Ancestry::kDescendant;
}

/// Each node's copy, with what its etcd knew to be committed.
using Copies = std::map<NodeId, Catalog>;

/// Another log of the same history goes further, and so either has this one's tail, or has overwritten it.
bool is_passed(NodeId id, const Copies& copies, const std::map<NodeId, LastChanges>& read) {
  return std::ranges::any_of(copies, [&](const auto& other) {
    const Catalog& own = copies.at(id);
    return other.second.revision != 0 &&
           std::pair(read.at(other.first).log_end, other.first) > std::pair(read.at(id).log_end, id) &&
           (leads_to(own, other.second) || leads_to(other.second, own));
  });
}

/// Whether a quorum of intact members could elect the one whose log gives `whole`, which then commits it all.
bool could_be_committed(const Catalog& whole, const Copies& copies,
                        const std::map<NodeId, LastChanges>& read) {
  size_t voters = 0;
  for (const auto& [id, copy] : copies) {
    if (copy.founding != whole.founding) continue;
    if (!leads_to(copy, whole)) return false;
    voters += read.at(id).is_intact ? 1 : 0;
  }
  return voters >= majority_of(whole.voters_among(whole.members.size()));
}

}  // namespace

std::vector<UnsureTail> take_last_changes(ClusterStatus& status, const std::map<NodeId, LastChanges>& read) {
  Copies copies;
  for (const auto& [id, changes] : read) {
    const Catalog& saved = status.nodes.at(id).reply->catalog;
    copies[id] = changes.committed && leads_to(saved, *changes.committed) ? *changes.committed : saved;
  }
  std::vector<UnsureTail> tails;
  for (const auto& [id, changes] : read) {
    if (!changes.with_tail || !leads_to(copies.at(id), *changes.with_tail) || is_passed(id, copies, read))
      continue;
    if (could_be_committed(*changes.with_tail, copies, read)) {
      copies[id] = *changes.with_tail;
    } else {
      tails.push_back({copies.at(id), *changes.with_tail});
    }
  }
  if (copies.empty()) return tails;
  const auto& [source, newest] =
      *std::ranges::max_element(copies, {}, [](const auto& copy) { return copy.second.revision; });
  const bool had_quorum = could_be_committed(newest, copies, read);
  for (const auto& [id, copy] : copies) {
    Catalog& given = status.nodes.at(id).reply->catalog;
    // What an old disk lacks is evidence: its streams may have resumed from there.
    if (read.at(id).is_old && (id != source || given.revision == newest.revision)) continue;
    given = had_quorum && copy.founding == newest.founding ? newest : copy;
  }
  if (leads_to(status.catalog, newest) && newest.revision != 0) status.catalog = newest;
  return tails;
}

void keep_unsure_changes(RebuiltCatalog& rebuilt, const UnsureTail& tail) {
  Catalog& catalog = rebuilt.catalog;
  if (tail.after.identity != catalog.identity) return;
  keep_users_and_revocations(catalog, tail.after);
  for (const auto& [id, job] : tail.after.jobs) {
    const auto before = tail.before.jobs.find(id);
    const bool is_new = before == tail.before.jobs.end();
    if (is_new || (before->second != job && catalog.jobs.contains(id))) keep_job(rebuilt, job);
  }
  const auto name_as_kept = [](const std::string& what) {
    log_warning("{} stays, since its deletion may never have been confirmed; delete it again", what);
  };
  for (const auto& [id, stream] : tail.before.streams) {
    if (!tail.after.stream(id) && rebuilt.ids.contains(stream.token)) name_as_kept(describe_stream(stream));
  }
  for (const std::string& id : tail.before.jobs | std::views::keys) {
    if (!tail.after.jobs.contains(id) && catalog.jobs.contains(id)) name_as_kept("job " + printable(id));
  }
}

}  // namespace seamgrid
