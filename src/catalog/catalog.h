#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/cluster.h"
#include "catalog/cluster_version.h"
#include "catalog/job.h"
#include "stripes/striping.h"

namespace seamgrid {

/// The revision that created the stream. Never used again, even for a new stream of the same name.
using StreamId = uint64_t;
/// One etcd transaction writes up to this many streams, and so spans as many of the catalog's revisions.
constexpr uint64_t kStreamsPerTransaction = 128;

/// What makes a stream a substream of a user's striped one. See catalog/stripe_sets.h.
struct SubstreamPlace {
  std::string head_name;
  uint64_t head_token = 0;
  uint64_t set = 0;  ///< Sets count from 0, with no gaps.
  uint32_t index = 0;
  uint64_t set_id = 0;    ///< Random, since two histories of the catalog may each have a set of one number.
  uint64_t previous = 0;  ///< The id of the set whose number is one less, or 0.
  /// The id of the set that has the round before this one's start, or 0.
  uint64_t follows = 0;
  /// The set is this one record, and takes no rounds. It says that the stream was closed at its start.
  bool is_end = false;
  Striping striping;
  SG_FIELDS(head_name, head_token, set, index, set_id, previous, follows, is_end, striping)
  bool operator==(const SubstreamPlace&) const = default;
};

constexpr std::string_view kStripesNeedUpgrade =
    "striped streams need every node to run a release after 0.4.0; finish the upgrade first";

struct StreamRecord {
  StreamId id = 0;
  std::string user;
  std::string name;
  std::string model_id;
  uint8_t rule = 0;  ///< A `Rule`.
  uint32_t rule_version = 0;
  bool background = false;
  /// The first is the stream's preferred decoder, and streams are spread evenly by it.
  std::vector<NodeId> replicas;
  /// The revision at which `replicas` or `moving_to` last changed. At first it equals `id`.
  uint64_t placement = 0;
  /// Not empty while the stream moves. It then becomes `replicas`, or is emptied if the move is undone.
  std::vector<NodeId> moving_to;
  /// Tells this stream from any other that has the same id, in another cluster or after a restore. It never
  /// changes. It is never 0, and is random, or from `convert_stored`.
  uint64_t token = 0;
  /// A replica deletes it once its client seems to be gone. That client must be able to start over.
  bool temporary = false;
  /// The run of a job that it belongs to, or 0, and its place among that run's streams.
  RunTag job_run = 0;
  uint32_t job_stream = 0;
  /// The node that had the model when the stream was opened. Only a hint.
  std::optional<NodeId> model_source;
  /// The `Lineage::origin_of` its id, in the history that a journal has it from. Always 0 within a catalog.
  uint64_t origin = 0;
  /// The room that its opening took: for its windows, and for its model. Both are 0 if release 0.2.0 has
  /// made, written or copied the record.
  uint64_t reserved_bytes = 0;
  uint64_t model_bytes = 0;
  bool low_latency = false;  ///< See `StreamOptions`.
  /// What generating, saving and decoding it should take, in millionths of a core. 0 if that is unknown.
  uint32_t expected_microcores = 0;
  uint32_t substreams = 0;  ///< Of each set, if this is the head of a user's striped stream.
  std::optional<SubstreamPlace> place;
  /// Only a majority of its replicas get each batch's bytes. See `ClusterFile::jobs_are_thin`.
  bool is_thin = false;
  SG_FIELDS(id, user, name, model_id, rule, rule_version, background, replicas, placement, moving_to, token,
            temporary, job_run, job_stream, model_source, origin, reserved_bytes, model_bytes, low_latency,
            expected_microcores, substreams, place, is_thin)
  bool operator==(const StreamRecord&) const = default;

  /// In either list.
  bool is_on(NodeId node) const;
};

/// Deleted names are remembered in 256 groups, so the memory is bounded and never needs to forget.
using NameGroup = uint8_t;
NameGroup name_group(const StreamRecord& stream);
/// Later than any revision of the catalog.
constexpr uint64_t kAnyRevision = UINT64_MAX;

/// A recovery took this key from a copy of this revision, and so knows of no later renewal.
struct RestoredKey {
  std::string key_id;
  uint64_t revision = 0;
  uint64_t origin = 0;  ///< The copy's `Lineage::origin_of` that revision.
  SG_FIELDS(key_id, revision, origin)
  bool operator==(const RestoredKey&) const = default;
};

/// When each of a user's limits was last set, in Unix milliseconds, or 0. Two histories share no other order.
/// Invariant: within one history a date grows whenever its limit changes, even if a clock goes back.
struct LimitDates {
  uint64_t undecoded_bytes = 0;
  uint64_t unread_bytes = 0;
  uint64_t streams = 0;
  uint64_t model_bytes = 0;
  uint64_t weight = 0;
  uint64_t cores = 0;
  SG_FIELDS(undecoded_bytes, unread_bytes, streams, model_bytes, weight, cores)
  bool operator==(const LimitDates&) const = default;
};

struct User {
  std::string name;
  /// Names the one certificate that is valid for this user. Empty without TLS.
  std::string key_id;
  bool revoked = false;
  /// A zero stands for the cluster file's value.
  UserLimits limits{{0, 0}, 0, 0, 0, 0};
  /// Each earlier `key_id`, so that a disk which is older can't bring one back.
  std::vector<std::string> replaced_keys;
  /// Dates `key_id`, if it names that. Release 0.2.0 lists no replaced keys, so only this shows its renewals.
  std::optional<RestoredKey> restored;
  /// How often nodes before cluster version 3 have changed `limits`. It stands in for a date that is missing.
  uint64_t limit_changes = 0;
  LimitDates limit_dates;
  SG_FIELDS(name, key_id, revoked, limits, replaced_keys, restored, limit_changes, limit_dates)
  bool operator==(const User&) const = default;
};

/// Who is at the other end of a connection.
struct Caller {
  enum class Role : uint8_t { kUser, kAdministrator, kNode };
  Role role = Role::kUser;
  /// Whose streams an empty user name means.
  std::string user;
  /// The name in their certificate, if they have one. It isn't sent.
  std::string certified;
  SG_FIELDS(role, user)

  bool may_touch(const std::string& owner) const { return role != Role::kUser || owner == user; }
};

/// The writes that one leader of etcd committed. Two histories that part, as when etcd goes back to old
/// disks, soon have the same revisions and term numbers, but never the same `id`.
struct Term {
  uint64_t number = 0;
  uint64_t id = 0;  ///< Random.
  uint64_t first_revision = 0;
  SG_FIELDS(number, id, first_revision)
  bool operator==(const Term&) const = default;
};

/// Where a catalog comes from.
struct Lineage {
  static constexpr size_t kMaxTerms = 1024;
  /// Releases before 0.4.0 cut `terms` down to this whenever they write the metadata.
  static constexpr size_t kTermsOfEarlierReleases = 32;

  /// Added to etcd's revisions. Each recovery raises it past every revision that any node can have seen.
  uint64_t base = 0;
  /// The first and last revision of each stretch of which a recovery found no record.
  std::vector<std::pair<uint64_t, uint64_t>> gaps;
  /// The latest terms that wrote anything, oldest first.
  std::vector<Term> terms;
  /// The latest terms before `base`, oldest first. Each recovery has one of its own, with its base as its id.
  std::vector<Term> earlier_terms;
  /// The streams that a recovery took from another history, each with its origin there.
  std::map<StreamId, uint64_t> merged;
  /// None has been cut from `terms`. An earlier release drops this when it cuts them.
  bool is_uncut = false;
  SG_FIELDS(base, gaps, terms, earlier_terms, merged, is_uncut)
  bool operator==(const Lineage&) const = default;

  /// Whether `terms` goes back to `base`.
  bool has_all_terms() const { return is_uncut || terms.size() < kTermsOfEarlierReleases; }
  bool is_in_term(uint64_t number) const { return !terms.empty() && terms.back().number == number; }
  void add(const Term& term);
  /// The id of the term that gave out this revision, or 0 if that is unknown.
  uint64_t origin_of(uint64_t revision) const;
  /// Whether this history is known to have the revision from another term than `origin`.
  bool has_parted(uint64_t revision, uint64_t origin) const;
};

/// The deletions that one node has made since cluster version 2. Each node has a count of its own, so that
/// their transactions don't conflict.
struct DeletionCount {
  NodeId node = 0;
  uint64_t rounds = 0;
  uint64_t streams = 0;
  SG_FIELDS(node, rounds, streams)
  bool operator==(const DeletionCount&) const = default;
};

/// The certificate of a machine that was removed, or may be.
struct RevokedMachine {
  NodeId node = 0;
  std::string serial;  ///< In hex.
  SG_FIELDS(node, serial)
  bool operator==(const RevokedMachine&) const = default;
};

/// What the cluster has agreed on, as of one moment.
struct Catalog {
  /// 0 until the node has first heard from etcd.
  uint64_t revision = 0;
  std::map<NodeId, Member> members;
  std::map<std::string, User> users;
  std::map<StreamId, StreamRecord> streams;
  /// Drawn when the catalog was founded or recovered, and so names one etcd cluster.
  std::string founding;
  /// Acknowledged rounds of the streams that have been deleted.
  uint64_t deleted_rounds = 0;
  /// How many those are. A stream that vanishes without raising this was lost by etcd, not deleted.
  uint64_t deleted_streams = 0;
  /// Empty. It only keeps the later fields in their places.
  std::vector<StreamId> last_deleted;
  /// For each `name_group`, the revision that last deleted one of its streams. Only plans need it, so it is
  /// neither saved nor sent.
  std::map<NameGroup, uint64_t> last_deletion;
  /// Parts of `deleted_rounds` and `deleted_streams`. Neither saved nor sent either.
  std::map<NodeId, DeletionCount> deleted_by;
  /// Tells this cluster from any other, even of the same name. Random, and kept through a recovery. 0 if, and
  /// only if, `revision` is.
  uint64_t identity = 0;
  /// `k1` if, and only if, `revision` is 0.
  ClusterVersion version = ClusterVersion::k1;
  Lineage lineage;
  JobRecords jobs;
  std::vector<RevokedMachine> revoked_machines;
  /// Above the revision at which the last command for a user or a machine was planned. See `kOvertaken`.
  uint64_t last_command = 0;
  /// Revoked in another history, while a member may be using them in this one. See `due_revocations`.
  std::vector<RevokedMachine> deferred_revocations;
  /// The ids of the machines that have been removed, which an old cluster file may still name.
  std::vector<NodeId> former_members;
  /// Those with which nodes have run since cluster version 5, until they are revoked.
  std::vector<RevokedMachine> used_certificates;
  /// So many nodes vote, if there are enough. It is another number only from cluster version 5 on.
  uint64_t most_voters = kUsualVoters;
  /// It was founded at cluster version 5 or later. Release 0.2.0 noted no removals.
  bool has_all_former_members = false;
  SG_FIELDS(revision, members, users, streams, founding, deleted_rounds, deleted_streams, last_deleted,
            identity, version, lineage, jobs, revoked_machines, last_command, deferred_revocations,
            former_members, used_certificates, most_voters, has_all_former_members)
  bool operator==(const Catalog&) const = default;

  uint64_t etcd_revision() const { return (revision - lineage.base) / kStreamsPerTransaction; }
  size_t voters_among(size_t nodes) const { return nodes < most_voters ? nodes : most_voters; }
  /// Null if the stream is deleted, or newer than this copy.
  const StreamRecord* stream(StreamId id) const;
  /// Of the stream that this history gave the id to. Certain, however old this copy is.
  bool deleted(StreamId id) const;
  /// The same for a stream that may be another history's. Nothing else justifies discarding its rounds.
  bool deleted(const StreamRecord& stream) const;
  /// One of `streams`, for use outside this history.
  StreamRecord with_origin(StreamRecord stream) const;
  /// False only if no stream with this one's user and name was deleted after that revision.
  bool may_have_deleted(const StreamRecord& stream, uint64_t after) const;
  /// Whether it is a member that was registered, and has neither served nor been given a stream.
  bool has_never_come(NodeId id) const;
  bool is_revoked(const std::string& user) const { return users.contains(user) && users.at(user).revoked; }
  /// Whether a machine with this id has left. Another may have it now.
  bool has_removed(NodeId id) const;
  std::vector<std::string> revoked_serials() const;
  bool revokes(const std::string& serial) const;
  /// Whether a running node's certificate belongs in `used_certificates`, and isn't there.
  bool should_record(const RevokedMachine& used) const;
  UserLimits limits_of(const std::string& user, const UserLimits& defaults) const;
};

/// Throws `Error` unless `name` is 1 to 200 bytes of UTF-8 without control characters. `what` is for the
/// message.
void check_name(std::string_view what, std::string_view name);

}  // namespace seamgrid
