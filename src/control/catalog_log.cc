#include "control/catalog_log.h"

#include "base/log.h"
#include "base/printable.h"

namespace seamgrid {
namespace {

void log_user(const User& before, const User& after) {
  const auto say = [&](std::string_view what) { log_info("user {} {}", printable(after.name), what); };
  if (after.key_id != before.key_id) say(before.key_id.empty() ? "was added" : "has a new certificate");
  if (after.revoked && !before.revoked) say("was revoked");
  if (after.limits != before.limits) say("has new limits");
}

void log_members(const std::map<NodeId, Member>& before, const std::map<NodeId, Member>& after) {
  for (const auto& [id, member] : after) {
    const auto old = before.find(id);
    if (old == before.end()) {
      log_info("node {} was added at {}", id, to_string(member.address()));
    } else if (old->second.draining != member.draining) {
      log_info("node {} {}", id, member.draining ? "is draining" : "takes streams");
    } else if (old->second.rack != member.rack) {
      log_info("node {} is in rack {}", id, printable(member.rack));
    }
  }
  for (const auto& [id, member] : before) {
    if (!after.contains(id)) log_info("node {} at {} was removed", id, to_string(member.address()));
  }
}

}  // namespace

void log_changes(const Catalog& before, const Catalog& after) {
  if (before.revision == 0) return;
  log_members(before.members, after.members);
  for (const auto& [name, user] : after.users) {
    log_user(before.users.contains(name) ? before.users.at(name) : User{}, user);
  }
  if (after.version != before.version) {
    log_info("every node runs the new program, so the cluster is at version {}",
             static_cast<int>(after.version));
  }
}

void log_peers(const std::set<NodeId>& were_down, const std::set<NodeId>& down) {
  for (const NodeId id : down) {
    if (!were_down.contains(id)) log_warning("node {} can't be reached", id);
  }
  for (const NodeId id : were_down) {
    if (!down.contains(id)) log_info("node {} is no longer missing", id);
  }
}

bool log_changes(const Catalog& before, const CatalogUpdate& update) {
  CatalogUpdate noteworthy;
  for (const CatalogWrite& write : update.writes) {
    const auto* const metadata = std::get_if<ClusterMetadata>(&write);
    if (std::holds_alternative<User>(write) || std::holds_alternative<Member>(write) ||
        std::holds_alternative<MemberRemoval>(write) || (metadata && metadata->version != before.version)) {
      noteworthy.writes.push_back(write);
    }
  }
  if (noteworthy.writes.empty()) return false;
  IndexedCatalog after({.members = before.members, .users = before.users, .version = before.version});
  after.apply(noteworthy);
  log_changes(before, *after);
  return true;
}

}  // namespace seamgrid
