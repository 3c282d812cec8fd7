#include "log/proposer.h"

#include "base/backoff.h"
#include "base/hash.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

constexpr Backoff kRebid{20ms, 200ms};
constexpr uint32_t kMostDoublings = 6;
constexpr Duration kSilenceOfARestore = 1s;

/// That of the request which it answers.
Epoch epoch_of(const Reply& reply) {
  const auto find = [](const auto& body) {
    if constexpr (requires { body.epoch; }) {
      return body.epoch;
    } else if constexpr (requires { body.version; }) {
      return body.version.epoch;
    } else {
      return Epoch{};
    }
  };
  return std::visit(find, reply.body);
}

/// The epoch under which the replica holds its log or cursor, if the reply says.
Epoch accepted_in(const Reply& reply) {
  if (const auto* promise = std::get_if<Promise>(&reply.body)) return promise->accepted;
  if (const auto* claimed = std::get_if<CursorClaimed>(&reply.body)) return claimed->version.epoch;
  if (const auto* fenced = std::get_if<Fenced>(&reply.body)) return fenced->accepted;
  return {};
}

}  // namespace

Proposer::Proposer(ProposerOptions options)
    : options_(std::move(options)), greatest_seen_(options_.coordinates_for.value_or(Epoch{})) {}

void Proposer::receive(NodeId from, const Reply& reply, Time now) {
  if (superseded_ || reply.stream != options_.stream || !placement().has(from)) return;
  if (!std::holds_alternative<NotHere>(reply.body)) answered_at_ = now;
  if (const auto* moved = std::get_if<Moved>(&reply.body)) return set_placement(moved->placement, now);
  if (const auto* not_here = std::get_if<NotHere>(&reply.body)) {
    doubt_ |= !not_here->stranger;
    if (not_here->stranger != epoch_) return;
    // An owner outbids a failed opener in the next generation, and there it may pass a successor's epoch.
    superseded_ = is_newer_owner(not_here->accepted);
    if (!superseded_) on_disowned(from, not_here->lacks_read, now);
    return;
  }
  if (is_opening() && epoch_of(reply).owner == options_.identity) note_predecessor(from, reply);
  if (epoch_of(reply) != epoch_) return;
  const auto* const fenced = std::get_if<Fenced>(&reply.body);
  if (is_opening())
    generations_[from] = std::max(generations_[from], (fenced ? fenced->promised : epoch_).generation);
  if (surveying_) return on_surveyed(reply, now);
  if (is_newer_owner(accepted_in(reply))) {
    superseded_ = true;
    return;
  }
  if (fenced != nullptr) return on_fenced(*fenced, now);
  for (const auto& [node, count] : reply.incarnations.counts) {
    if (!incarnations_.raise(node, count)) continue;
    std::erase(voters_, node);
    if (!campaigning_) on_rejoined(node, now);
  }
  if (backing_off_) return;
  greatest_accepted_ = std::max(greatest_accepted_, accepted_in(reply));
  std::erase(dissenters_, from);
  if (reply.incarnations.of(from) == incarnations_.of(from)) return on_reply(from, reply, now);
  count_dissent(from, now);
}

/// A replica may have missed the opening, and its answer may be late. But once a quorum has saved something
/// of this owner's, every quorum that answers a later bid has one that knows it, unless disks have gone back.
/// It also has one with what the owner has read, which may be another. So the two denials don't add up.
void Proposer::on_disowned(NodeId from, bool lacks_read, Time now) {
  if (!campaigning_) {
    count_dissent(from, now);
  } else if (owned_) {
    std::vector<NodeId>& deniers = lacks_read ? lackers_ : disowners_;
    if (!contains(deniers, from)) deniers.push_back(from);
    if (placement().has_quorum([&](NodeId node) { return contains(deniers, node); })) stop_for_loss();
  }
}

bool Proposer::count_dissent(NodeId from, Time now) {
  if (!contains(dissenters_, from)) dissenters_.push_back(from);
  if (!placement().has_quorum([&](NodeId node) { return contains(dissenters_, node); })) return false;
  campaign(now);
  return true;
}

void Proposer::tick(Time now) {
  if (now < deadline_) return;
  deadline_ = Time::max();
  if (superseded_) return;
  if (backing_off_) return campaign(now);
  if (campaigning_) return send_bids(now);
  on_deadline(now);
}

void Proposer::set_placement(const Placement& placement, Time now) {
  if (superseded_ || placement == options_.placement || placement.token != options_.placement.token) return;
  // A stale one does no harm, since its replicas turn it away.
  if (placement.version <= options_.placement.version && now - answered_at_ < kSilenceOfARestore) return;
  answered_at_ = now;
  options_.placement = placement;
  campaign(now);
}

void Proposer::campaign(Time now) {
  if (superseded_) return;
  epoch_ = greatest_seen_;
  surveying_ = false;
  if (options_.coordinates_for) {
    epoch_.attempt++;
    epoch_.proposer = static_cast<uint32_t>(options_.identity) | 1U;
  } else if (epoch_.generation > 0 && epoch_.owner == options_.identity && !generation_is_taken_) {
    epoch_.attempt++;
    epoch_.proposer = 0;
  } else if (const std::optional<Epoch> survey = next_survey()) {
    epoch_ = *survey;
    surveying_ = true;
  } else {
    epoch_ = {.generation = epoch_.generation + 1, .owner = options_.identity};
    generation_is_taken_ = false;
  }
  greatest_seen_ = std::max(greatest_seen_, epoch_);
  voters_.clear();
  dissenters_.clear();
  disowners_.clear();
  lackers_.clear();
  incarnations_ = {};
  campaigning_ = true;
  backing_off_ = false;
  bid_interval_ = kRebid.first;
  deadline_ = Time::max();
  send_bids(now);
}

void Proposer::send_bids(Time now) {
  for (const NodeId node : placement().members()) {
    if (!contains(voters_, node)) send(node, bid());
  }
  wake_at(now + bid_interval_);
  bid_interval_ = kRebid.after(bid_interval_);
}

bool Proposer::count_promise(NodeId from) {
  if (!contains(voters_, from)) voters_.push_back(from);
  if (!placement().has_quorum([&](NodeId node) { return contains(voters_, node); })) return false;
  // A coordinator takes its name from the greatest promise. If another opened first in that generation, the
  // promise is a failed opener's, and writing under it would end the owner. It goes on in the owner's name.
  if (options_.coordinates_for && greatest_accepted_.generation == epoch_.generation &&
      !greatest_accepted_.same_owner(epoch_)) {
    greatest_seen_ = {.generation = epoch_.generation + 1, .owner = greatest_accepted_.owner};
    backing_off_ = true;
    deadline_ = {};
    return false;
  }
  campaigning_ = false;
  return true;
}

void Proposer::settle_ownership() {
  owned_ = epoch_;
  defeats_ = 0;
}

bool Proposer::has_heard_quorum() const {
  return placement().has_quorum([&](NodeId node) { return contains(first_answers_, node); });
}

void Proposer::note_predecessor(NodeId from, const Reply& reply) {
  if (has_heard_quorum()) return;
  if (!contains(first_answers_, from)) first_answers_.push_back(from);
  const auto* fenced = std::get_if<Fenced>(&reply.body);
  if (fenced == nullptr) return;
  predecessor_ = std::max(predecessor_, fenced->promised);
  earlier_owners_.insert({fenced->promised.owner, fenced->accepted.owner});
}

bool Proposer::is_level() const {
  return placement().has_quorum([&](NodeId node) {
    const auto found = generations_.find(node);
    return found != generations_.end() && found->second >= greatest_seen_.generation;
  });
}

uint32_t Proposer::wanted_leave() const {
  const bool lacks_leave = options_.needs_leave && leave_ <= greatest_seen_.generation;
  return lacks_leave && surveying_ && has_heard_quorum() && is_level() ? greatest_seen_.generation + 1 : 0;
}

void Proposer::give_leave(uint32_t generation, Time now) {
  leave_ = std::max(leave_, generation);
  if (surveying_ && next_survey() != epoch_) campaign(now);
}

/// An opener bids in a new generation only once a quorum has promised the one before. Every later opener then
/// learns of that one, so it opens in no lower generation than any bid that was left on a minority.
///
/// It first asks with generation 0, which no replica grants. If too few have reached the greatest generation,
/// it brings them there with that generation's least epoch, which is nobody's, and fences nobody in it.
std::optional<Epoch> Proposer::next_survey() const {
  if (!is_opening()) return std::nullopt;
  const Epoch question{.owner = options_.identity};
  if (!has_heard_quorum()) return question;
  if (!is_level()) return Epoch{.generation = greatest_seen_.generation};
  if (options_.needs_leave && leave_ <= greatest_seen_.generation) return question;
  return std::nullopt;
}

void Proposer::on_surveyed(const Reply& reply, Time now) {
  if (const auto* fenced = std::get_if<Fenced>(&reply.body)) {
    superseded_ = is_successor(fenced->accepted);
    greatest_seen_ = std::max(greatest_seen_, fenced->promised);
  }
  if (next_survey() != epoch_) campaign(now);
}

/// An opener yields to a successor, but not to one that its own bid may have stopped, or all could end.
bool Proposer::is_successor(const Epoch& accepted) const {
  const bool has_bid = !surveying_ || defeats_ != 0;
  if (has_bid && accepted.generation < greatest_seen_.generation) return false;
  return !options_.needs_leave && accepted > predecessor_ && !earlier_owners_.contains(accepted.owner) &&
         accepted.owner != options_.identity;
}

bool Proposer::is_newer_owner(const Epoch& accepted) const {
  return owned_ && accepted > *owned_ && accepted.owner != owned_->owner;
}

void Proposer::on_fenced(const Fenced& fenced, Time now) {
  const Epoch& promised = fenced.promised;
  // A replica may deny an opener that is too late, but that matters only while it has no quorum.
  if (promised <= epoch_ && !(campaigning_ && is_opening())) return;
  // A rival in the owner's own generation began no later than it did, and has only a promise from a replica
  // that missed the opening. The owner outbids that, and its quorum would show if the rival had opened after
  // all.
  const auto is_later_rival = [&] {
    return promised.generation > owned_->generation && promised.owner != owned_->owner;
  };
  if (options_.coordinates_for || (owned_ ? is_later_rival() : is_successor(fenced.accepted))) {
    superseded_ = true;
    return;
  }
  greatest_seen_ = std::max(greatest_seen_, promised);
  if (backing_off_) return;
  generation_is_taken_ = promised <= epoch_;
  if (defeats_++ < 2) return campaign(now);
  // Two rivals that outbid each other at once might never finish, so wait for a time of our own.
  const uint64_t longest_ms = uint64_t{4} << std::min(defeats_, kMostDoublings);
  campaigning_ = backing_off_ = true;
  deadline_ = now + 1ms * (checksum({}, options_.identity + defeats_) % longest_ms);
}

void Proposer::send(NodeId to, decltype(Request::body) body) const {
  options_.send(to, {options_.stream, placement().version, std::move(body), placement().token});
}

void Proposer::broadcast(decltype(Request::body) body) const {
  const Request request{options_.stream, placement().version, std::move(body), placement().token};
  for (const NodeId node : placement().members()) options_.send(node, request);
}

}  // namespace seamgrid::roundlog
