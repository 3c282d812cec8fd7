#pragma once

#include <set>

#include "catalog/catalog.h"

namespace seamgrid {

/// A catalog that is rebuilt from the copies that nodes keep. It reuses no id, revives no certificate that
/// any copy has revoked or replaced, and calls no stream deleted that was created after the copies were made.
struct RebuiltCatalog {
  Catalog catalog;
  /// The node with the newest copy.
  NodeId source = 0;
  /// By token, the id of each stream. It is a new one if another history had given out the same.
  std::map<uint64_t, StreamId> ids;
  /// Streams that are now called `recovered-ID`, each with the name that another has.
  std::map<StreamId, std::string> renamed;
  /// See `rival_runs`.
  RunsByJob runs_left_out;
  /// Machines that have left, each with the one that has its streams now.
  std::map<NodeId, NodeId> replaced;
  /// Each stream's latest placement that the catalog couldn't take, since it lacks one of those machines.
  std::map<StreamId, StreamRecord> on_strangers;
  /// The users who had other limits on each side of a fork.
  std::set<std::string> disputed_limits;
};

/// A `Lineage::base` for a recovery: far past `newest`, the highest revision or base that any node has named.
/// It also grows with the time, so that two recoveries from the same copies give out different ids.
uint64_t recovery_base(uint64_t newest, int64_t unix_seconds = 0);

/// Of the recovery's own ids, which lie just below its base, and so above all that any history has given out.
StreamId unused_id(const Catalog& merged, uint64_t base);

/// The copies of other clusters than most belong to are ignored. Throws `Error` if there is no copy, or no
/// cluster has most. `unlisted` has the streams that each node's journal holds, and its copy lacks.
RebuiltCatalog rebuild_catalog(const std::map<NodeId, Catalog>& copies, uint64_t base,
                               const std::map<NodeId, std::vector<StreamRecord>>& unlisted = {});

/// Two histories may have begun one run. Of the streams for each of its places, the one with most `rounds`
/// (by token) stays the run's. The others have the same rounds, and become temporary.
void keep_longest_streams_of_runs(RebuiltCatalog& rebuilt, const std::map<uint64_t, uint64_t>& rounds);

/// Where no node holds the result that a copy gives a job's last run, gives it an end whose result one holds.
/// `lacked` has, for each node, the runs whose results in its own copy it lacks.
void prefer_held_results(std::map<NodeId, Catalog>& copies,
                         const std::map<NodeId, std::vector<RunTag>>& lacked);

/// Takes in what the copy knows of them, and the catalog doesn't.
void keep_users_and_revocations(Catalog& catalog, const Catalog& copy);
/// Takes in what another history has done with the job.
void keep_job(RebuiltCatalog& rebuilt, const JobRecord& job);

/// `replace_strangers` then finds its streams other places.
void drop_machine(RebuiltCatalog& rebuilt, NodeId gone);
/// `successor` must be a member.
void replace_machine(RebuiltCatalog& rebuilt, NodeId gone, NodeId successor);

/// Whether its placement names a machine that is no member, as another history's may.
bool is_on_stranger(const StreamRecord& stream, const Catalog& catalog);

/// Replicas never go back to an earlier placement, and a stranger never answers. So each stream whose latest
/// placement names strangers gets a new one, and `on_strangers` then has just those streams. The places go to
/// listed replicas, and then to other members, the `silent` ones last. A stream on an `expected` machine
/// waits for it.
void replace_strangers(RebuiltCatalog& rebuilt, const std::set<NodeId>& expected,
                       const std::set<NodeId>& silent = {});

/// What `catalog` should hold of the users that only `copy` has, whose certificate it has revoked or
/// replaced, or for whom it has set a limit later.
std::vector<User> later_users(const Catalog& copy, const Catalog& catalog);
/// The machines' certificates that only `copy` has revoked, but for any that a member may be using.
/// `certificates` has those that members are known to use.
std::vector<RevokedMachine> later_revocations(const Catalog& copy, const Catalog& catalog,
                                              const std::map<NodeId, std::string>& certificates = {});
/// Those that `copy` has revoked or deferred, and `catalog` neither. What `later_revocations` leaves of them
/// must be deferred, or it would be forgotten with the copy.
std::vector<RevokedMachine> unknown_revocations(const Catalog& copy, const Catalog& catalog);
/// The deferred revocations that can shut no member out, for all that this node, with its own `certificate`,
/// knows: those of former members, and its own of another certificate.
std::vector<RevokedMachine> due_revocations(const Catalog& catalog, NodeId self,
                                            const std::string& certificate);

}  // namespace seamgrid
