#include "control/etcd/keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;
using Kind = SeatAction::Kind;

constexpr Duration kAskTimeout = 1s;
/// Several elections' worth. A shorter gap isn't reported as a lost quorum.
constexpr Duration kQuorumLostAfter = 3s;
/// A view older than this, as after a pause, says nothing about the quorum.
constexpr Duration kViewLifetime = 6s;
constexpr Duration kSurveyPeriod = 3s;
/// So that an etcd that can't start, as on a full disk, doesn't flood the others with changes of membership.
constexpr Duration kJoinSpacing = 2s;
constexpr Duration kRetryDamagedAfter = 15s;

}  // namespace

EtcdKeeper::EtcdKeeper(ClusterFile cluster, NodeId self, const Path& directory, LocalCatalog catalog)
    : cluster_(std::move(cluster)),
      self_(cluster_.node(self)),
      tls_(node_identity(cluster_, self)),
      keys_(cluster_),
      peers_(cluster_, tls_),
      catalog_(std::move(catalog)),
      process_(self_, tls_, directory),
      rules_(self),
      members_(catalog_()->members),
      loop_([this]() -> Duration {
        try {
          return step();
        } catch (const std::exception& error) {
          spdlog::error("can't look after etcd: {}", error.what());
          return 3s;
        }
      }) {}

EtcdKeeper::View EtcdKeeper::view() const {
  View view = view_.get();
  view.standing.has_data = process_.has_data();
  view.standing.program = kProgramVersion;
  view.standing.revision = catalog_()->revision;
  if (Clock::now() - view.seen_at > kViewLifetime) {
    view.standing.lost_quorum = view.standing.serving = view.settled = false;
  }
  return view;
}

Duration EtcdKeeper::step() {
  const std::optional<Member> previous = std::exchange(endpoint_, std::nullopt);
  if (previous) last_quorum_ = Clock::now();  // A loss counts from when it is noticed.
  seen_.seats.reset();
  bool found = process_.running() && !joining_ && !distrusted_ && read_quorum(self_);
  if (!found && previous && previous->id != self_.id) found = read_quorum(*previous);
  if (!found || Clock::now() >= next_survey_) survey();
  for (const auto& [id, standing] : seen_.answers) {
    if (found || !standing.serving || id == self_.id || !members_.contains(id)) continue;
    found = read_quorum(Member(members_.at(id)));
  }

  if (const auto own = members_.find(self_.id);
      own != members_.end() && etcd_peer_url(own->second, tls_) != etcd_peer_url(self_, tls_)) {
    throw Error("the cluster knows node {} at {}; to move it, use `seamgrid machine replace`", self_.id,
                to_string(own->second.address()));
  }
  seen_.now = Clock::now();
  seen_.members.clear();
  std::set<NodeId> silent;
  for (const auto& [id, member] : members_) {
    seen_.members.insert(id);
    if (id != self_.id && !seen_.answers.contains(id)) silent.insert(id);
  }
  const Standing own = seen_.answers[self_.id] = own_standing();
  const SeatAction action = rules_.decide(seen_);
  const bool settled = action.kind == Kind::kNone && founded_ && (!own.serving || save_seats());
  view_.set({own, seen_.now, settled, endpoint_, silent, uint32_t(seen_.seats ? seen_.seats->size() : 0)});
  try {
    act(action);
    last_action_ = action;
  } catch (const Unavailable& error) {
    spdlog::debug("{}", error.what());  // Such as a learner that hasn't caught up. The next step looks again.
  }
  return settled ? 1500ms : 50ms;
}

bool EtcdKeeper::save_seats() {
  try {
    if (saved_seats_ != *seen_.seats) etcd_of(self_).save_commit_point();
  } catch (const Unavailable&) {
    return false;
  }
  saved_seats_ = *seen_.seats;
  return true;
}

bool EtcdKeeper::read_quorum(const Member& node) {
  std::vector<EtcdSeat> seats;
  Catalog listed;
  try {
    EtcdClient& etcd = etcd_of(node);
    // In this order: the first read brings the seats up to date, and every seat is younger than its member.
    etcd.list({.prefix = keys_.charter(), .keys_only = true}, kAskTimeout);
    seats = etcd.seats();
    for (const EtcdEntry& entry : etcd.list({.prefix = keys_.members()}, kAskTimeout).entries) {
      keys_.apply(entry, listed);
    }
  } catch (const Error&) {
    return false;
  }
  // Another cluster's etcd may have come to use the port.
  if (listed.members.empty() && (founded_ || catalog_()->revision != 0)) return false;
  founded_ = !listed.members.empty();
  if (founded_) members_ = std::move(listed.members);

  seen_.seats.emplace();
  for (const EtcdSeat& listed_seat : seats) {
    Seat& seat = seen_.seats->emplace_back(Seat{.id = listed_seat.id, .learner = listed_seat.learner});
    for (const auto& [id, member] : members_) {
      if (etcd_peer_url(member, tls_) == listed_seat.peer_url) seat.node = id;
    }
    if (seat.node == self_.id) joining_ = seat.learner;
  }
  endpoint_ = node;
  return true;
}

void EtcdKeeper::survey() {
  std::map<NodeId, Member> others = members_;
  others.erase(self_.id);
  seen_.answers.clear();
  for (const auto& [id, answer] : peers_.ask_all<Standing>(others, AskStanding{}, kAskTimeout)) {
    if (answer.reply) seen_.answers[id] = *answer.reply;
  }
  next_survey_ = Clock::now() + kSurveyPeriod;
}

Standing EtcdKeeper::own_standing() {
  const Time now = Clock::now();
  const bool running = process_.running();
  const bool serving = running && endpoint_ && endpoint_->id == self_.id;
  if (resuming_ && !running) damaged_until_ = now + kRetryDamagedAfter;
  resuming_ = resuming_ && running && !serving;
  return {.running = running,
          .serving = serving,
          .lost_quorum = !endpoint_ && (!last_quorum_ || now - *last_quorum_ >= kQuorumLostAfter),
          .has_data = process_.has_data(),
          .data_damaged = now < damaged_until_,
          .revision = catalog_()->revision,
          .program = kProgramVersion};
}

void EtcdKeeper::act(const SeatAction& action) {
  switch (action.kind) {
    case Kind::kNone:
      if (!founded_ && std::ranges::count(*seen_.seats, false, &Seat::learner) >=
                           std::ptrdiff_t(majority_of(std::min(members_.size(), kMaxVoters)))) {
        const auto programs = seen_.answers | std::views::values | std::views::transform(&Standing::program);
        etcd_of(*endpoint_).commit(keys_.founding(members_, std::ranges::min(programs)));
      }
      break;
    case Kind::kWait:
      if (action != last_action_ && !endpoint_) spdlog::info("etcd: waiting for a quorum of the nodes");
      break;
    case Kind::kFound:
      spdlog::info("etcd: founding a new cluster");
      joining_ = false;
      process_.found();
      break;
    case Kind::kResume:
      spdlog::info("etcd: a majority have no quorum, so resuming from this disk");
      joining_ = false;
      resuming_ = true;
      process_.resume();
      break;
    case Kind::kStop:
      spdlog::info("etcd: stopping a member that isn't doing its part");
      resuming_ = false;
      process_.stop();
      break;
    case Kind::kRemove:
      etcd_of(*endpoint_).remove(action.seat);
      spdlog::info("etcd: removed seat {:x}", action.seat);
      break;
    case Kind::kWipe:
      process_.wipe();
      break;
    case Kind::kJoin:
      if (Clock::now() < next_join_) break;
      next_join_ = Clock::now() + kJoinSpacing;
      distrusted_ = false;
      process_.join(etcd_of(*endpoint_).add_learner(etcd_peer_url(self_, tls_)));
      joining_ = true;
      spdlog::info("etcd: joined as a learner");
      break;
    case Kind::kPromote:
      etcd_of(self_).check_started();  // etcd itself only checks that the log has arrived.
      etcd_of(*endpoint_).promote(action.seat);
      spdlog::info("etcd: caught up, and now a voter");
      break;
  }
}

EtcdClient& EtcdKeeper::etcd_of(const Member& node) {
  return clients_.try_emplace({node.host, node.etcd_port}, node, tls_).first->second;
}

}  // namespace seamgrid
