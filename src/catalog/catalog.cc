#include "catalog/catalog.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid {

bool StreamRecord::is_on(NodeId node) const {
  return std::ranges::count(replicas, node) + std::ranges::count(moving_to, node) != 0;
}

NameGroup name_group(const StreamRecord& stream) {
  return checksum(bytes_of(stream.name), checksum(bytes_of(stream.user)));
}

void Lineage::add(const Term& term) {
  is_uncut = has_all_terms() && terms.size() < kMaxTerms;
  terms.push_back(term);
  terms.erase(terms.begin(), terms.end() - std::min(terms.size(), kMaxTerms));
}

uint64_t Lineage::origin_of(uint64_t revision) const {
  if (const auto found = merged.find(revision); found != merged.end()) return found->second;
  const std::vector<Term>& list = revision >= base ? terms : earlier_terms;
  const auto next = std::ranges::upper_bound(list, revision, {}, &Term::first_revision);
  if (next != list.begin()) return std::prev(next)->id;
  return revision >= base && has_all_terms() ? base : 0;
}

bool Lineage::has_parted(uint64_t revision, uint64_t origin) const {
  const uint64_t own = origin_of(revision);
  return own != 0 && origin != 0 && own != origin;
}

const StreamRecord* Catalog::stream(StreamId id) const {
  const auto found = streams.find(id);
  return found == streams.end() ? nullptr : &found->second;
}

bool Catalog::deleted(StreamId id) const {
  const auto holds_it = [&](const auto& gap) { return gap.first <= id && id <= gap.second; };
  return id <= revision && !streams.contains(id) && std::ranges::none_of(lineage.gaps, holds_it);
}

bool Catalog::deleted(const StreamRecord& stream) const {
  return deleted(stream.id) && !lineage.has_parted(stream.id, stream.origin);
}

StreamRecord Catalog::with_origin(StreamRecord stream) const {
  stream.origin = lineage.origin_of(stream.id);
  return stream;
}

bool Catalog::may_have_deleted(const StreamRecord& stream, uint64_t after) const {
  const auto found = last_deletion.find(name_group(stream));
  return found != last_deletion.end() && found->second > after;
}

bool Catalog::has_never_come(NodeId id) const {
  const auto found = members.find(id);
  return found != members.end() && found->second.draining && found->second.is_new &&
         std::ranges::none_of(streams, [&](const auto& entry) { return entry.second.is_on(id); });
}

bool Catalog::has_removed(NodeId id) const { return std::ranges::count(former_members, id) != 0; }

std::vector<std::string> Catalog::revoked_serials() const {
  std::vector<std::string> serials;
  std::ranges::transform(revoked_machines, std::back_inserter(serials), &RevokedMachine::serial);
  return serials;
}

bool Catalog::revokes(const std::string& serial) const {
  return std::ranges::count(revoked_machines, serial, &RevokedMachine::serial) != 0;
}

bool Catalog::should_record(const RevokedMachine& used) const {
  return members.contains(used.node) && !used.serial.empty() && !revokes(used.serial) &&
         std::ranges::count(used_certificates, used) == 0;
}

UserLimits Catalog::limits_of(const std::string& user, const UserLimits& defaults) const {
  const auto found = users.find(user);
  if (found == users.end()) return defaults;
  const UserLimits& own = found->second.limits;
  const auto either = [](auto set, auto usual) { return set != 0 ? set : usual; };
  return {{either(own.bounds.undecoded_bytes, defaults.bounds.undecoded_bytes),
           either(own.bounds.unread_bytes, defaults.bounds.unread_bytes)},
          either(own.streams, defaults.streams),
          either(own.model_bytes, defaults.model_bytes),
          either(own.weight, defaults.weight),
          either(own.cores, defaults.cores)};
}

void check_name(std::string_view what, std::string_view name) {
  constexpr size_t kMaxBytes = 200;
  if (name.empty() || name.size() > kMaxBytes) {
    throw Error("the {} has {} bytes, but must have 1 to {}", what, name.size(), kMaxBytes);
  }
  if (std::ranges::any_of(name, [](unsigned char c) { return c < ' ' || c == 0x7f; })) {
    throw Error("the {} holds a control character", what);
  }
  try {
    nlohmann::json(name).dump();
  } catch (const nlohmann::json::type_error&) {
    throw Error("the {} isn't valid UTF-8", what);
  }
}

}  // namespace seamgrid
