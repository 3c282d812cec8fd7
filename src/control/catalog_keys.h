#pragma once

#include "control/catalog.h"
#include "control/etcd/client.h"

namespace seamgrid {

/// The fields of `Catalog` that belong to no member, user or stream.
struct Charter {
  std::string founding;
  uint64_t deleted_rounds = 0;
  uint64_t deleted_streams = 0;
  std::vector<StreamId> last_deleted;
  uint64_t identity = 0;  ///< 0 stands for `derived_identity`.
  ClusterVersion version = ClusterVersion::k1;
  SG_FIELDS(founding, deleted_rounds, deleted_streams, last_deleted, identity, version)
};

/// Written with each deletion in its group. Only the revision at which it was written matters.
struct Vacancy {
  NameGroup group = 0;
  SG_FIELDS(group)
};

/// How a cluster's catalog lies in etcd: a key for each member, user, stream and vacancy, and one for the
/// charter.
class CatalogKeys {
 public:
  explicit CatalogKeys(const ClusterFile& cluster);

  const std::string& all() const { return prefix_; }
  /// Exists from the founding on.
  std::string charter() const { return prefix_ + "/charter"; }
  std::string members() const { return prefix_ + "/member/"; }
  std::string of(const Member& member) const { return members() + std::to_string(member.id); }
  std::string of(const User& user) const { return prefix_ + "/user/" + user.name; }
  std::string vacancies() const { return prefix_ + "+vacancy/"; }
  /// None is a prefix of another.
  std::string of(const Vacancy& vacancy) const { return fmt::format("{}{:02x}", vacancies(), vacancy.group); }
  std::string streams_of(const std::string& user) const { return prefix_ + "/stream/" + user + "\n"; }
  std::string of(const StreamRecord& stream) const { return streams_of(stream.user) + stream.name; }

  /// The transaction that creates the catalog, unless there is one.
  EtcdTransaction founding(const std::map<NodeId, Member>& members, ClusterVersion version) const;

  /// Puts an entry into `catalog`. Throws `Error` if it is damaged.
  void apply(const EtcdEntry& entry, Catalog& catalog) const;
  /// Drops from `catalog` whatever isn't in `present`. A stream must also still be the same one.
  void retain(const std::vector<EtcdEntry>& present, Catalog& catalog) const;
  static size_t key_count(const Catalog& catalog);

 private:
  std::string prefix_;
};

}  // namespace seamgrid
