#include "control/administration.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <ranges>

#include "base/file_lock.h"
#include "base/log.h"
#include "base/random.h"
#include "control/certificate_facts.h"
#include "control/certificates.h"
#include "control/recovery/late_machines.h"
#include "control/revocation.h"

namespace seamgrid {

using namespace std::chrono_literals;

namespace {

/// It takes effect before this returns, or else at least before any later command. See `kOvertaken`.
Catalog change_once(const ControlClient& client, const std::map<NodeId, Member>& nodes,
                    CatalogChange change) {
  uint64_t* const as_of = std::visit(
      [](auto& wanted) -> uint64_t* {
        if constexpr (requires { wanted.as_of; }) return &wanted.as_of;
        return nullptr;
      },
      change);
  if (as_of == nullptr) return client.change(nodes, change);
  for (auto* const added = std::get_if<AddUser>(&change);;) {
    Catalog before = client.change(nodes, NoChange{});
    *as_of = before.revision;
    if (added != nullptr && !added->replaces) added->replaces = before.users[added->name].key_id;
    try {
      return client.change(nodes, change);
    } catch (const Error& error) {
      if (std::string_view(error.what()) != kOvertaken) throw;
    }
  }
}

/// Holds the file until it is replaced, if its file system can lock it.
Fd lock_file(const Path& path, Duration timeout) {
  for (const Time deadline = Clock::now() + timeout;; std::this_thread::sleep_for(20ms)) {
    Fd file = open_to_lock(path);
    if (take_lock(file, LOCK_EX | LOCK_NB, path) != Locking::kBusy && is_at(file, path)) return file;
    if (Clock::now() > deadline)
      throw Error("another command holds {}; run this one again to carry on", path.string());
  }
}

/// With the rack that was given, or else the one that is known for its machine, or that of the machine which
/// it replaces.
Member with_rack(Member member, std::optional<NodeId> replaces, const Catalog& catalog,
                 const ClusterFile& file) {
  std::vector<Member> known = file.nodes;
  for (const auto& [id, listed] : catalog.members) {
    if (!listed.rack.empty()) std::erase_if(known, [&](const Member& node) { return node.id == listed.id; });
    if (std::ranges::count(known, id, &Member::id) == 0) known.push_back(listed);
  }
  const auto take_from = [&](const auto& is_alike) {
    const auto found = std::ranges::find_if(known, is_alike);
    if (member.rack.empty() && found != known.end()) member.rack = found->rack;
  };
  take_from([&](const Member& node) { return node.address() == member.address(); });
  take_from([&](const Member& node) { return node.host == member.host && !is_loopback(node.host); });
  take_from([&](const Member& node) { return node.id == replaces; });
  if (member.rack.empty() && !catalog.members.contains(member.id) &&
      std::ranges::any_of(known, [](const Member& node) { return !node.rack.empty(); })) {
    throw Error("the cluster has racks, so say with --rack which one node {} is in", member.id);
  }
  if (!catalog.members.contains(member.id)) check_one_rack(member, known);
  return member;
}

/// A machine changes its rack with all its nodes.
SetRacks rack_of_machine(const Member& member, const Catalog& catalog) {
  SetRacks change;
  for (const auto& [id, other] : catalog.members) {
    if (id == member.id || (other.host == member.host && !is_loopback(member.host)))
      change.racks[id] = member.rack;
  }
  return change;
}

bool can_speak_as(const ClusterFile& cluster, NodeId id) try {
  node_tls(cluster, id);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

Administration::Administration(const Path& cluster_file)
    : path_(cluster_file),
      cluster_(read_cluster_file(cluster_file)),
      client_(cluster_, client_identity(cluster_)) {}

Administration::Administration(const Path& cluster_file, NodeId as_node)
    : path_(cluster_file),
      cluster_(read_cluster_file(cluster_file)),
      client_(cluster_, node_identity(cluster_, as_node)) {}

Path Administration::renew_administrator(const Path& cluster_file) {
  const ClusterFile cluster = read_cluster_file(cluster_file);
  const User user{.name = std::string(kAdministratorName), .key_id = random_name()};
  const std::string certificate = issue_user_certificate(cluster, user);
  const auto first =
      std::ranges::find_if(cluster.nodes, [&](const Member& node) { return can_speak_as(cluster, node.id); });
  // If none will do, the error says what is wrong with the first.
  const NodeId speaker = (first != cluster.nodes.end() ? *first : cluster.nodes.front()).id;
  const Administration node = or_better_admitted_node({cluster_file, speaker});
  const Catalog renewed = node.change(AddUser{user.name, user.key_id});
  Path file = CredentialFiles{cluster.credentials}.client();
  replace_file(file, bytes_of(certificate), 0600);
  warn_of_nodes_yet_to_hear(node.client_, renewed);
  return file;
}

Administration Administration::for_recovery(const Path& cluster_file) {
  return or_better_admitted_node(Administration(cluster_file));
}

void Administration::seek_admission() {
  Administration best = or_better_admitted_node(*this);
  client_ = std::move(best.client_);
}

Administration Administration::or_better_admitted_node(Administration best) {
  constexpr size_t kMostTries = 10;
  const Path cluster_file = best.path_;
  const ClusterFile cluster = best.cluster_;
  if (cluster.credentials.empty()) return best;
  // An old disk would give its etcd's report even to a machine that it never knew.
  const auto admissions_and_refusals = [&](const Administration& caller) {
    const auto answers =
        caller.client_.ask_all<NodeStatus>(cluster.members(), AskStatus{.only_own_streams = true}, 2s);
    return std::pair(
        std::ranges::count_if(answers, [](const auto& one) { return one.second.reply.has_value(); }),
        std::ranges::count_if(answers, [](const auto& one) { return one.second.refused; }));
  };
  auto most = admissions_and_refusals(best);
  for (const Member& member : cluster.nodes | std::views::take(kMostTries)) {
    if (!can_speak_as(cluster, member.id)) continue;
    Administration node(cluster_file, member.id);
    const auto found = admissions_and_refusals(node);
    if (found.first > most.first) std::tie(best, most) = std::pair(std::move(node), found);
    if (most.first != 0 && most.second == 0) break;
  }
  return best;
}

ClusterStatus Administration::status() const {
  ClusterStatus status = gather_status(cluster_, client_, 2s, CatalogCopies::kNewest);
  status.check_any_answers();
  return status;
}

Catalog Administration::change(CatalogChange change) const {
  Catalog catalog = change_once(client_, cluster_.members(), std::move(change));
  std::map<NodeId, Member> behind = catalog.members;
  for (const Time deadline = Clock::now() + 10s; Clock::now() < deadline; std::this_thread::sleep_for(50ms)) {
    for (const auto& [id, answer] : client_.ask_all<EtcdReport>(behind, EtcdReportRequest{}, 1s)) {
      const std::optional<EtcdReport>& report = answer.reply;
      if (!report || report->lost_quorum || report->revision >= catalog.revision) behind.erase(id);
    }
    if (behind.empty()) break;
  }
  return catalog;
}

ClusterStatus Administration::current_status() const {
  change(NoChange{});
  return status();
}

// Majorities excuse only one member that has yet to start, so a second would count as a failure.
Catalog Administration::register_in_turn(const Member& member) const {
  while (true) {
    const Catalog before = change(NoChange{});
    const auto ids = before.members | std::views::keys;
    const auto other = std::ranges::find_if(ids, [&](NodeId id) { return before.has_never_come(id); });
    if (other != ids.end() && !before.members.contains(member.id)) {
      wait_for(fmt::format("node {0} to start first, or for `seamgrid machine remove {0}`", *other),
               [&] { return !change(NoChange{}).has_never_come(*other); });
      continue;
    }
    if (!before.members.contains(member.id)) {
      const auto answer = client_.ask_all<NodeStatus>({{member.id, member}}, AskStatus{}, 2s).at(member.id);
      if (answer.reply && answer.reply->node == member.id) check_can_join(before, member.id, *answer.reply);
    }
    try {
      client_.change(cluster_.members(), RegisterNode{member, before.revision});
      return change(NoChange{});
    } catch (const Error& error) {
      if (std::string_view(error.what()) != kOvertaken) throw;
    }
  }
}

void Administration::add_machine(const Member& member, std::optional<NodeId> replaces) {
  check_host(member.host);
  if (member.port == 0) throw Error("a node can't have port 0");
  if (member.page_port < member.port) throw Error("a node needs its port and the next four, all below 65536");
  if (cluster_.credentials.empty() && !is_loopback(member.host)) {
    throw Error("{} is off loopback, which needs TLS, and this cluster has no credentials", member.host);
  }
  if (replaces == member.id) throw Error("a replacement needs an id of its own");
  const Catalog before = change(NoChange{});
  // One that never came goes first, so this may be a second run.
  const auto was_only_awaited = [&](NodeId id) {
    if (before.members.contains(id)) return before.has_never_come(id);
    return !before.has_removed(id) &&
           (cluster_.members().contains(id) || !serials_of_node(id, before).empty());
  };
  const std::optional<NodeId> awaited =
      replaces && was_only_awaited(*replaces) ? std::exchange(replaces, std::nullopt) : std::nullopt;
  if (replaces && !before.members.contains(*replaces) && before.has_never_come(member.id)) replaces.reset();
  if (replaces && !before.members.contains(*replaces)) {
    const auto successor = before.members.find(member.id);
    if (successor == before.members.end() || successor->second.draining ||
        successor->second.address() != member.address())
      throw Error("the cluster has no node {}; `machine add` adds one that replaces none", *replaces);
    record_members(before);
    return see_off(*replaces);
  }

  const Member arriving = with_rack(member, awaited ? awaited : replaces, before, cluster_);
  if (awaited) take_out(*awaited);
  Catalog registered = register_in_turn(arriving);
  if (registered.members.contains(member.id) && registered.members.at(member.id).rack != arriving.rack)
    registered = change(rack_of_machine(arriving, registered));
  try {
    record_members(registered);
    log_info("node {} is in {}; start it with that file", member.id, path_.string());
    wait_to_catch_up(member.id);
  } catch (const std::exception&) {
    if (before.members.contains(member.id) && !before.has_never_come(member.id)) throw;
    // It would count towards every majority. It holds no streams yet.
    const Catalog restored = change(RemoveNode{member.id});
    log_warning("node {} was taken out of the cluster again", member.id);
    if (read_cluster_file(path_).members().contains(member.id)) record_members(restored);
    throw;
  }
  move_streams(AdmitNode{member.id, replaces});
  if (!replaces) return;
  const Catalog moved = change(NoChange{});
  if (moved.members.contains(*replaces) && !moved.has_never_come(*replaces))
    drain({.id = *replaces, .is_repeat = true});
  take_out(*replaces);
}

void Administration::wait_to_catch_up(NodeId id) const {
  wait_for(fmt::format("node {} to start and catch up", id), [&] {
    const ClusterStatus now = status();
    if (!now.nodes.contains(id) || !now.nodes.at(id).reply) return false;
    // It may have started since it was registered.
    if (now.catalog.has_never_come(id)) check_can_join(now.catalog, id, *now.nodes.at(id).reply);
    return now.healthy(id);
  });
}

void Administration::take_in(NodeId id) const {
  if (!change(NoChange{}).members.contains(id)) {
    register_in_turn(cluster_.node(id));
    try {
      wait_to_catch_up(id);
    } catch (const Error&) {
      // It would count towards every majority, and a second run would take it for a drained member.
      if (change(NoChange{}).has_never_come(id)) change(RemoveNode{id});
      throw;
    }
  }
  move_streams(AdmitNode{id});
}

void Administration::drain_machine(NodeId id) const { drain({.id = id}); }

void Administration::drain(const DrainNode& command) const {
  const NodeId id = command.id;
  // A stream that moved to a set without a live majority would stand still.
  wait_for(fmt::format("the others to be healthy enough to spare node {}", id), [&] {
    ClusterStatus now = status();
    // Full disks take no rounds, so they can't spare a replica that does.
    const auto holds = [&](const auto& stream) { return stream.second.is_on(id); };
    if (!now.nodes.contains(id) || !now.healthy(id) || std::ranges::none_of(now.catalog.streams, holds))
      now.overlook_reserves();
    const bool will_be_refused = !now.nodes.contains(id) || now.nodes.size() <= kLeastReplicas;
    return will_be_refused || now.why_needed(id, /*is_leaving=*/true).empty();
  });
  move_streams(command);
}

void Administration::remove_machine(NodeId id) {
  const Catalog before = change(NoChange{});
  const bool listed = cluster_.members().contains(id) || !serials_of_node(id, before).empty();
  if ((!listed || before.members.contains(id)) && !before.has_never_come(id)) {
    check_recovery_can_spare(id);
    drain_machine(id);
  }
  take_out(id);
}

void Administration::check_recovery_can_spare(NodeId id) const {
  const ClusterStatus now = status();
  if (!now.nodes.contains(id) || !now.is_needed_for_recovery(id)) return;
  throw Error(
      "node {} stays, since it has streams or jobs that the catalog lacks; run `seamgrid recover` to keep "
      "them, or stop the node to give them up, and then run this again",
      id);
}

void Administration::take_out(NodeId id) {
  check_recovery_can_spare(id);  // It may have returned while its streams moved.
  record_members(change(RemoveNode{id}));
  see_off(id);
}

// The operator's folder may have a later one than the machine.
std::set<std::string> Administration::serials_of_node(NodeId id, const Catalog& catalog) const {
  std::set<std::string> serials;
  for (const RevokedMachine& used : catalog.used_certificates) {
    if (used.node == id) serials.insert(used.serial);
  }
  const Path file = CredentialFiles{cluster_.credentials}.node(id);
  if (!cluster_.credentials.empty() && std::filesystem::exists(file))
    serials.insert(read_certificate(file).serial());
  return serials;
}

// In this order, since etcd may need its vote to remove it.
void Administration::see_off(NodeId id) const {
  wait_to_leave_etcd(id);
  if (cluster_.credentials.empty()) return;
  const std::set<std::string> serials = serials_of_node(id, change(NoChange{}));
  if (serials.empty()) {
    log_warning("node {}'s certificate isn't revoked, since {} is missing; put it back and run this again",
                id, CredentialFiles{cluster_.credentials}.node(id).string());
  }
  for (const std::string& serial : serials) change(RemoveNode{.id = id, .certificate = serial});
  wait_for("the voters to close its connections", [&] { return !status().voters_are_restarting(); });
}

bool Administration::has_valid_certificate(NodeId id, const Catalog& catalog) const {
  return !std::ranges::all_of(serials_of_node(id, catalog),
                              [&](const std::string& serial) { return catalog.revokes(serial); });
}

// Until its member of etcd is removed, and another votes in its place, the cluster survives fewer failures.
void Administration::wait_to_leave_etcd(NodeId id) const {
  const uint64_t removed_by = change(NoChange{}).revision;
  wait_for(fmt::format("node {} to leave etcd", id), [&] { return status().has_left_etcd(id, removed_by); });
}

void Administration::wait_for(std::string_view what, const std::function<bool()>& done) const {
  log_info("waiting for {}", what);
  for (const Time deadline = Clock::now() + timeout; !done(); std::this_thread::sleep_for(200ms)) {
    if (Clock::now() > deadline) {
      throw Error("waited {} s for {}; run the same command again to carry on", to_seconds(timeout), what);
    }
  }
}

void Administration::move_streams(std::variant<AdmitNode, DrainNode> cause) const {
  wait_for("the streams to move", [&] {
    const Catalog catalog = std::visit([&](const auto& command) { return change(command); }, cause);
    std::visit([](auto& command) { command.is_repeat = true; }, cause);
    // A move may have been undone, or put off, for lack of a live majority.
    return std::ranges::all_of(catalog.streams | std::views::values, [&](const StreamRecord& stream) {
      if (!stream.moving_to.empty()) return false;
      if (const auto* const drained = std::get_if<DrainNode>(&cause)) return !stream.is_on(drained->id);
      return cluster_.replicas != 0 || stream.is_on(std::get<AdmitNode>(cause).id);
    });
  });
}

void Administration::record_members(const Catalog& known) {
  // Other commands may have come since, and written the file.
  const Fd lock = lock_file(path_, std::max<Duration>(timeout, 1min));
  const Catalog catalog = client_.change(known.members, NoChange{});
  std::map<NodeId, Member> listed = read_cluster_file(path_).members();
  cluster_.nodes.clear();
  for (auto [id, member] : catalog.members) {
    // No node may have started with the file's racks yet.
    if (member.rack.empty() && listed[id].address() == member.address()) member.rack = listed[id].rack;
    cluster_.nodes.push_back(member);
  }
  if (!cluster_.credentials.empty()) make_credentials(cluster_, catalog.revoked_serials());
  replace_nodes_in_cluster_file(path_, cluster_.nodes);
}

}  // namespace seamgrid
