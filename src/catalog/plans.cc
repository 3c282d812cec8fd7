#include "catalog/plans.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/error.h"
#include "catalog/job_plans.h"
#include "catalog/known_rules.h"
#include "catalog/stripe_sets.h"

namespace seamgrid {
namespace {

/// These are judged by all the members, and no plan sees the writes of the others in its edit.
template <class Change>
constexpr bool kIsOfMachines = std::is_same_v<Change, RegisterNode> || std::is_same_v<Change, AdmitNode> ||
                               std::is_same_v<Change, DrainNode> || std::is_same_v<Change, RemoveNode> ||
                               std::is_same_v<Change, SetRacks>;

std::array<uint16_t, 5> ports_of(const Member& member) {
  return {member.port, member.control_port, member.etcd_port, member.etcd_peer_port, member.page_port};
}

struct ChangePlanner {
  const PlanContext& context;
  CatalogEdit& edit;
  const Catalog& catalog = *edit.catalog();

  User user(const std::string& name) const {
    check_name("user's name", name);
    const auto found = catalog.users.find(name);
    return found != catalog.users.end() ? found->second : User{.name = name};
  }

  Member member(NodeId id) const {
    if (!catalog.members.contains(id)) throw Error("the cluster has no node {}", id);
    return catalog.members.at(id);
  }

  size_t least_nodes() const { return std::max<size_t>(kLeastReplicas, context.cluster.replicas); }

  /// A repeat only moves streams, so that a command which waits undoes no later one.
  void check_still(NodeId id, bool draining) const {
    if (member(id).draining == draining) return;
    throw Error("node {} has been {} by a later command, so this one stops", id,
                draining ? "put back to work" : "drained");
  }

  /// The same edit may admit a `successor`.
  Member drained(NodeId id, std::optional<NodeId> successor = {}) const {
    Member leaving = member(id);
    const size_t staying = std::ranges::count_if(
        catalog.members | std::views::values,
        [&](const Member& other) { return other.id != id && (!other.draining || other.id == successor); });
    // A cluster that is smaller than that may still swap one machine for another.
    const bool is_swap = successor && successor != id && member(*successor).draining;
    if (!leaving.draining && !is_swap && staying < least_nodes()) {
      throw Error("without node {} there would be {} nodes, but streams need {}; add or replace one instead",
                  id, staying, least_nodes());
    }
    leaving.draining = true;
    return leaving;
  }

  /// Leaves alone a stream that is already moving. The operator's command repeats its change until none is.
  void place(StreamRecord stream, std::vector<NodeId> replicas) const {
    if (replicas == stream.replicas || !stream.moving_to.empty()) return;
    stream.moving_to = std::move(replicas);
    if (!is_stopped_by_move(stream, context.silent)) edit.put(stream);
  }

  void operator()(const NoChange&) const {}
  void operator()(const JobChange& change) const { plan_job_change(change, context, edit); }

  void operator()(const SetRacks& change) const { plan_racks(change.racks, edit); }

  void operator()(const AddUser& change) const {
    User added = user(change.name);
    if (added.key_id == change.key_id && change.replaces) return;
    if (change.replaces.value_or(added.key_id) != added.key_id)
      throw Error("user {} has just been given another certificate; run this again to replace it",
                  change.name);
    if (added.key_id != change.key_id)
      added.replaced_keys.push_back(std::exchange(added.key_id, change.key_id));
    added.revoked = false;
    edit.put(added);
  }

  void operator()(const LimitUser& change) const {
    User limited = user(change.name);
    const auto set = [&](auto& limit, const auto& wanted, uint64_t& date) {
      if (!wanted) return;
      date = std::max(change.time_ms, date + (limit != *wanted ? 1 : 0));
      limit = *wanted;
    };
    UserLimits& limits = limited.limits;
    LimitDates& dates = limited.limit_dates;
    set(limits.bounds.undecoded_bytes, change.undecoded_bytes, dates.undecoded_bytes);
    set(limits.bounds.unread_bytes, change.unread_bytes, dates.unread_bytes);
    set(limits.streams, change.streams, dates.streams);
    set(limits.model_bytes, change.model_bytes, dates.model_bytes);
    set(limits.weight, change.weight, dates.weight);
    set(limits.cores, change.cores, dates.cores);
    if (const double cores = limits.cores; cores != 0 && !(cores >= 0.01 && cores <= 1e6))
      throw Error("a limit on cores must be from 0.01 to a million, or 0 for none, not {}", cores);
    edit.put(limited);
  }

  void operator()(const RevokeUser& change) const {
    User revoked = user(change.name);
    if (revoked.key_id.empty()) throw Error("no certificate was ever issued to a user named {}", change.name);
    revoked.revoked = true;
    edit.put(revoked);
  }

  void operator()(const DeleteStreams& change) const {
    for (const auto& [id, rounds] : change.acknowledged) {
      const StreamRecord* const stream = catalog.stream(id);
      if (stream == nullptr) continue;
      if (stream->substreams == 0 && !stream->place) {
        edit.erase(*stream, rounds);
      } else {
        plan_striped_deletion(*stream, change.acknowledged, edit);
      }
    }
  }

  void operator()(const RegisterNode& change) const {
    if (!change.member.rack.empty()) check_rack_name(change.member.rack);
    for (const auto& [id, other] : catalog.members) {
      const bool same_id = id == change.member.id;
      const bool same_address = other.address() == change.member.address();
      if (same_id && same_address) return;
      if (same_id || same_address) {
        throw Error("node {} is already at {}; a new machine needs its own id and address", id,
                    to_string(other.address()));
      }
    }
    for (const auto& [id, other] : catalog.members) {
      for (const uint16_t port : ports_of(change.member)) {
        if (other.host != change.member.host || std::ranges::count(ports_of(other), port) == 0) continue;
        throw Error("node {} uses port {} of {}; a node takes its address's port and the next four", id, port,
                    other.host);
      }
    }
    Member registered = change.member;
    registered.draining = registered.is_new = true;
    edit.put(registered);
  }

  void operator()(const AdmitNode& change) const {
    if (change.is_repeat) {
      check_still(change.id, /*draining=*/false);
      if (change.replaces) check_still(*change.replaces, /*draining=*/true);
    }
    Member admitted = member(change.id);
    // Before any write, which a refusal would not take back.
    const auto leaving = change.replaces ? std::optional(drained(*change.replaces, change.id)) : std::nullopt;
    admitted.draining = false;
    admitted.is_new = false;  // It has caught up, and a node of release 0.2.0 doesn't drop the mark itself.
    edit.put(admitted);
    if (leaving) edit.put(*leaving);
    const Topology topology(catalog.members);
    for (const auto& [id, stream] : catalog.streams) {
      if (stream.is_on(change.id)) continue;
      std::vector<NodeId> replicas = stream.replicas;
      if (change.replaces && stream.is_on(*change.replaces)) {
        std::ranges::replace(replicas, *change.replaces, change.id);
        // The drain that follows finds such a stream a better place.
        if (context.cluster.replicas != 0 && topology.of(replicas) > topology.of(stream.replicas)) continue;
      } else if (context.cluster.replicas == 0) {
        replicas.push_back(change.id);
      }
      place(stream, replicas);
    }
  }

  void operator()(const DrainNode& change) const {
    if (change.is_repeat) check_still(change.id, /*draining=*/true);
    edit.put(drained(change.id));
    for (const auto& [id, stream] : catalog.streams) {
      if (!stream.is_on(change.id) || edit.full()) continue;
      std::vector<NodeId> spares = best_spares(stream, change.id, context, edit);
      spares.resize(std::min(spares.size(), least_nodes()));
      std::vector<NodeId> replicas = stream.replicas;
      if (spares.empty()) {
        std::erase(replicas, change.id);
      } else {
        // Loads don't change within one transaction, so its streams take turns among the spares.
        if (stream.moving_to.empty()) require_news(spares, context);
        std::ranges::replace(replicas, change.id, spares[edit.writes_wanted() % spares.size()]);
      }
      place(stream, replicas);
    }
  }

  void operator()(const RemoveNode& change) const {
    if (!catalog.members.contains(change.id)) {
      if (change.certificate.size() > 40 ||
          change.certificate.find_first_not_of("0123456789ABCDEF") != std::string::npos)
        throw Error("a certificate's serial number is malformed");
      if (!change.certificate.empty()) edit.revoke_machine({change.id, change.certificate});
      return;
    }
    const auto held = [&](const StreamRecord& stream) { return stream.is_on(change.id); };
    if (!member(change.id).draining || std::ranges::any_of(catalog.streams | std::views::values, held)) {
      throw Error("node {} must be drained before it is removed", change.id);
    }
    edit.erase(member(change.id));
  }
};

/// See `kOvertaken`. Once it has written, it has overtaken itself, and is refused only if more is missing.
template <class Command>
void plan_command(const Command& command, const PlanContext& context, CatalogEdit& edit) {
  const Catalog& catalog = *edit.catalog();
  if (command.as_of < std::max(catalog.last_command, catalog.lineage.base) ||
      command.as_of > catalog.revision) {
    CatalogEdit missing = edit.blank();
    ChangePlanner{context, missing}(command);
    if (missing.writes_wanted() != 0) throw Error("{}", kOvertaken);
    return;
  }
  ChangePlanner{context, edit}(command);
  if constexpr (requires { command.is_repeat; }) {
    if (command.is_repeat) return;
  }
  edit.note_command();  // Even if it changes nothing, since an earlier one may be yet to come.
}

/// What a wanted stream takes of its user's room, together with some others.
struct RoomTaken {
  explicit RoomTaken(const StreamRecord& wanted) : wanted(wanted) {}

  void add(const StreamRecord& other) {
    if (other.user != wanted.user) return;
    const StreamRecord& sized = other.model_id == wanted.model_id ? wanted : other;
    is_known &= sized.model_bytes != 0;
    unread_bytes += sized.reserved_bytes;
    if (models.insert(other.model_id).second && other.model_id != wanted.model_id)
      model_bytes += sized.model_bytes;
  }
  bool needs_model(const OpeningRoom& room) const {
    return !room.has_model && !models.contains(wanted.model_id);
  }
  bool fits(const OpeningRoom& room) const {
    return is_known && unread_bytes <= room.unread_bytes &&
           (!needs_model(room) || model_bytes <= room.model_bytes);
  }

  const StreamRecord& wanted;
  uint64_t unread_bytes = wanted.reserved_bytes * (wanted.place ? size_of_set(*wanted.place) : 1);
  uint64_t model_bytes = wanted.model_bytes;
  std::set<std::string_view> models;  ///< The others'.
  bool is_known = true;               ///< Only a node can measure a stream whose record has no sizes.
};

/// False if other streams or runs may have taken the room. A transaction that this one can't yet see either
/// takes at most a share of each limit, or stops this one. So what is left says how many may come first.
bool take_room(const StreamRecord& wanted, const OpeningRoom& room, const Limits& limits, CatalogEdit& edit) {
  const Catalog& catalog = *edit.catalog();
  for (const JobRecord& job : catalog.jobs | std::views::values) {
    const JobRun& run = job.current();
    if (run.awaits_room_of(wanted.user) && !room.opening_runs.contains(run.tag)) return false;
  }
  RoomTaken all(wanted);
  for (auto newer = catalog.streams.upper_bound(room.revision); newer != catalog.streams.end(); ++newer)
    all.add(newer->second);
  if (!all.fits(room)) return false;
  RoomTaken by_edit(wanted);
  for (const StreamRecord& other : edit.created_records()) {
    all.add(other);
    by_edit.add(other);
  }
  if (!all.fits(room)) {
    edit.defer();
    return false;
  }
  constexpr uint64_t kShares = 128;
  const UserLimits own = catalog.limits_of(wanted.user, limits.user);
  const uint64_t unread_share = std::min(own.bounds.unread_bytes, limits.node.unread_bytes) / kShares + 1;
  const uint64_t model_share = own.model_bytes / kShares + 1;
  edit.share_room(wanted.user, by_edit.unread_bytes > unread_share || by_edit.model_bytes > model_share);
  uint64_t transactions = (room.unread_bytes - all.unread_bytes) / unread_share;
  if (all.needs_model(room))
    transactions = std::min(transactions, (room.model_bytes - all.model_bytes) / model_share);
  edit.bound_racing_creations(wanted.user, transactions);
  return true;
}

/// The user's streams that opening runs have yet to create.
size_t promised_streams(const Catalog& catalog, const std::string& user) {
  size_t promised = 0;
  for (const JobRecord& job : catalog.jobs | std::views::values) {
    const JobRun& run = job.current();
    if (run.state != RunState::kOpening || !run.streams.contains(user)) continue;
    const size_t created = std::ranges::count_if(
        catalog.streams | std::views::values,
        [&](const StreamRecord& stream) { return stream.job_run == run.tag && stream.user == user; });
    promised += run.streams.at(user) - std::min<size_t>(created, run.streams.at(user));
  }
  return promised;
}

bool may_be_thin(const StreamRecord& stream, ClusterVersion version, const ClusterFile& cluster) {
  return cluster.jobs_are_thin && version >= ClusterVersion::k6 && stream.job_run != 0 && !stream.low_latency;
}

}  // namespace

void plan_creation(const StreamRecord& wanted, uint64_t as_of, const PlanContext& context, CatalogEdit& edit,
                   const OpeningRoom& room) {
  const Catalog& catalog = *edit.catalog();
  if (const StreamRecord* existing = edit.catalog().stream(wanted.user, wanted.name)) {
    const auto differs = [&](std::string_view what) {
      return Error("stream {} of {} exists with another {}; delete it, or choose another name", wanted.name,
                   wanted.user, what);
    };
    if (existing->place.has_value() != wanted.place.has_value()) throw differs("purpose");
    if (existing->model_id != wanted.model_id) throw differs("model");
    if (existing->rule != wanted.rule) throw differs("rule");
    if (existing->rule_version != wanted.rule_version) {
      throw differs(
          fmt::format("version of its rule ({}, not {})", existing->rule_version, wanted.rule_version));
    }
    if (existing->substreams != wanted.substreams) {
      throw differs(fmt::format("number of substreams ({}, not {})", std::max(existing->substreams, 1U),
                                std::max(wanted.substreams, 1U)));
    }
    return;
  }
  check_name("user's name", wanted.user);
  check_name("stream's name", wanted.name);
  check_name("model's id", wanted.model_id);
  check_cluster_knows_model(catalog.version, wanted.rule_version);
  check_cluster_knows_rule(catalog.version, wanted.rule);
  if (catalog.may_have_deleted(wanted, as_of)) return;
  const size_t allowed = catalog.limits_of(wanted.user, context.cluster.limits.user).streams;
  if (wanted.substreams != 0 || wanted.place) check_striped_creation(wanted, edit.catalog(), allowed);
  // A stream can always be closed.
  if (wanted.place && wanted.place->is_end) return create_set(wanted, context, edit);
  const size_t siblings = wanted.place ? size_of_set(*wanted.place) - 1 : 0;
  const size_t promised = wanted.job_run == 0 ? promised_streams(catalog, wanted.user) : 0;
  const size_t held = edit.catalog().counts().of_user(wanted.user) + promised + siblings;
  if (held >= allowed) {
    throw Error("user {} has reached the limit of {} streams{}; delete some, or have the limit raised",
                wanted.user, allowed, promised != 0 ? ", with those of a job that is starting" : "");
  }
  // The streams already in this edit may use up the rest, but only if it commits.
  const size_t with_edit = held + edit.created().of_user(wanted.user);
  if (with_edit >= allowed) return edit.defer();
  if (room.revision != kAnyRevision && !take_room(wanted, room, context.cluster.limits, edit)) return;
  edit.bound_racing_creations(wanted.user, (allowed - with_edit - 1) / kStreamsPerTransaction);
  if (wanted.place) return create_set(wanted, context, edit);
  StreamRecord stream = wanted;
  stream.moving_to.clear();
  stream.replicas = choose_replicas(stream, context, edit);
  stream.is_thin = may_be_thin(stream, catalog.version, context.cluster);
  edit.create(std::move(stream));
}

void plan_end_of_move(StreamId id, uint64_t placement, CatalogEdit& edit) {
  const StreamRecord* moving = edit.catalog()->stream(id);
  if (moving == nullptr || moving->placement != placement || moving->moving_to.empty()) return;
  StreamRecord moved = *moving;
  moved.replicas = std::exchange(moved.moving_to, {});
  edit.put(moved);
}

void plan_first_service(NodeId id, CatalogEdit& edit) {
  const auto found = edit.catalog()->members.find(id);
  if (found == edit.catalog()->members.end()) return;
  Member member = found->second;
  member.is_new = false;
  edit.put(member);
}

void plan_upgrade(const std::set<NodeId>& upgraded, CatalogEdit& edit) {
  const auto is_upgraded = [&](NodeId id) { return upgraded.contains(id); };
  if (std::ranges::all_of(edit.catalog()->members | std::views::keys, is_upgraded)) {
    edit.raise_version(kProgramVersion);
  }
}

void plan_change(const CatalogChange& change, const PlanContext& context, CatalogEdit& edit) {
  std::visit(
      [&]<class Change>(const Change& wanted) {
        if (kIsOfMachines<Change> && edit.writes_a_member()) return edit.defer();
        if constexpr (requires { wanted.as_of; }) {
          if (wanted.as_of != kAnyRevision) return plan_command(wanted, context, edit);
        }
        ChangePlanner{context, edit}(wanted);
      },
      change);
}

}  // namespace seamgrid
