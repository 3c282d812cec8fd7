#include "node/admission.h"

#include "base/error.h"
#include "base/prefetch.h"
#include "control/disk_room.h"
#include "rounds/batch.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitForDecoding = 10ms;
constexpr Duration kWaitForReading = 100ms;

bool nearly_full(uint64_t total, uint64_t bound) { return total >= bound - bound / 4; }

bool overloaded(bool was, uint64_t total, uint64_t bound) {
  return was ? total >= bound / 8 : nearly_full(total, bound);
}

/// A bound that several share.
struct SharedBound {
  uint64_t bound;
  uint64_t total;
  size_t sharers;
  bool of_work;
  bool overloaded;  ///< With work.

  bool stops(uint64_t own) const {
    if (!of_work && total >= bound) return true;
    return ((of_work && overloaded) || nearly_full(total, bound)) && own > bound / 4 / sharers;
  }
};

}  // namespace

std::optional<NoRoom> check_models(uint64_t bytes, const UserLimits& limits) {
  if (bytes <= limits.model_bytes) return std::nullopt;
  return NoRoom{
      fmt::format("the models of this user's streams would take {} bytes, over the limit of {}. "
                  "Delete streams, closed ones too, or raise the user's model_mib",
                  bytes, limits.model_bytes)};
}

std::optional<NoRoom> Admission::check_room(const StreamRecord& stream, const UserLimits& limits,
                                            uint64_t reserve, uint64_t model_bytes, uint64_t awaited) const {
  const UserHolding user = holding_of_user(stream);
  const uint64_t user_held = user.unread_bytes + awaited;
  model_bytes = user.has_model ? 0 : user.model_bytes + model_bytes;
  if (auto no_room = check_models(model_bytes, limits)) return no_room;
  for (const auto& [whose, held, bound] : {std::tuple{"stream", uint64_t{0}, limits_.stream.unread_bytes},
                                           {"user", user_held, limits.bounds.unread_bytes},
                                           {"node", node_held_.unread_bytes, limits_.node.unread_bytes}}) {
    if (held + reserve <= bound) continue;
    return NoRoom{fmt::format(
        "no room for the stream's two windows of {} bytes: the {} holds {} of its {} unread_bytes. Read or "
        "delete other streams, or raise the limit",
        reserve, whose, held, bound)};
  }
  if (node_held_.unread_bytes + reserve <= node_bound_for(user.unread_bytes) && model_bytes <= disk_bound_)
    return std::nullopt;
  return NoRoom{"the node's disk is too full for another stream. Delete streams, or free some of it", true};
}

OpeningRoom Admission::room_for(const StreamRecord& stream, const UserLimits& limits,
                                uint64_t awaited) const {
  const auto left = [](uint64_t held, uint64_t bound) { return bound - std::min(bound, held); };
  const UserHolding user = holding_of_user(stream);
  return {.unread_bytes = std::min(left(user.unread_bytes + awaited, limits.bounds.unread_bytes),
                                   left(node_held_.unread_bytes, node_bound_for(user.unread_bytes))),
          .model_bytes = left(user.model_bytes, limits.model_bytes),
          .has_model = user.has_model};
}

Admission::UserHolding Admission::holding_of_user(const StreamRecord& stream) const {
  const auto user = users_.find(stream.user);
  if (user == users_.end()) return {};
  UserHolding holding{user->second.held.unread_bytes, 0, user->second.models.contains(stream.model_id)};
  for (const auto& [id, model] : user->second.models) holding.model_bytes += model.bytes;
  return holding;
}

uint64_t Admission::unread_bytes(const std::string& user, RunTag run) const {
  const auto account = users_.find(user);
  if (account == users_.end()) return 0;
  const auto found = account->second.runs.find(run);
  return found != account->second.runs.end() ? found->second.unread_bytes : 0;
}

std::set<std::string> Admission::model_ids() const {
  std::set<std::string> ids;
  for (const auto& [user, account] : users_) {
    for (const auto& [id, model] : account.models) ids.insert(id);
  }
  return ids;
}

std::map<std::string, uint64_t> Admission::unread_outside_jobs() const {
  std::map<std::string, uint64_t> bytes;
  for (const auto& [user, account] : users_) bytes[user] = unread_bytes(user, 0);
  return bytes;
}

void Admission::set_disk_room(uint64_t bytes, uint64_t free) {
  disk_bound_ = unread_share(bytes);
  free_disk_share_ = unread_share(free);
}

uint64_t Admission::node_bound_for(uint64_t held) const {
  const uint64_t part = free_disk_share_ / 4 / std::max<size_t>(users_.size(), 1);
  const uint64_t with_part = held < part ? node_held_.unread_bytes - held + part : 0;
  return std::min(limits_.node.unread_bytes, std::max(disk_bound_, with_part));
}

void Admission::set_model_bytes(StreamId id, uint64_t bytes) { streams_.at(id).model->second.bytes = bytes; }

void Admission::set_named_models(StreamId id, const std::map<std::string, uint64_t>& bytes) {
  KeptModels& models = streams_.at(id).user->second.models;
  while (const auto named = named_models_.extract(id)) {
    if (--named.mapped()->second.streams == 0) models.erase(named.mapped());
  }
  for (const auto& [model_id, size] : bytes) {
    KeptModel& model = named_models_.emplace(id, models.try_emplace(model_id).first)->second->second;
    model = {model.streams + 1, std::max(model.bytes, size)};
  }
}

void Admission::add(const StreamRecord& stream, const Bounds& user_bounds) {
  const auto user = users_.try_emplace(stream.user).first;
  user->second.bounds = user_bounds;
  if (streams_.contains(stream.id)) return;
  const auto model = user->second.models.try_emplace(stream.model_id).first;
  const auto run = user->second.runs.try_emplace(stream.job_run).first;
  streams_.emplace(stream.id, Stream{user, model, run, stream.background});
  run->second.streams++;
  model->second.streams++;
  user->second.streams++;
}

void Admission::remove(StreamId id) {
  if (!streams_.contains(id)) return;
  set_named_models(id, {});
  Stream stream = streams_.at(id);
  streams_.erase(id);
  count(stream, -1);
  forgive(stream);
  if (--stream.model->second.streams == 0) stream.user->second.models.erase(stream.model);
  if (--stream.run->second.streams == 0) stream.user->second.runs.erase(stream.run);
  if (--stream.user->second.streams == 0) users_.erase(stream.user);
}

void Admission::prefetch(StreamId id) const {
  if (const auto found = streams_.find(id); found != streams_.end()) prefetch_with_parts(&found->second);
}

void Admission::hold(StreamId id, const Holding& holding) {
  Stream& stream = streams_.at(id);
  count(stream, -1);
  stream.holding = holding;
  count(stream, 1);
  Account& user = stream.user->second;
  user.overloaded = overloaded(user.overloaded, user.held.undecoded_bytes, user.bounds.undecoded_bytes);
  node_overloaded_ = overloaded(node_overloaded_, node_held_.undecoded_bytes, limits_.node.undecoded_bytes);
  if (stream.trusted_bytes != 0 && !judge(id, stream.trusted_bytes)) forgive(stream);
}

bool Admission::take_on_trust(StreamId id, uint64_t bytes) {
  Stream& stream = streams_.at(id);
  const bool is_admitted = !judge(id, bytes);
  if (is_admitted && bytes <= kMaxBatchBytes) return true;
  const Account& user = stream.user->second;
  if (stream.holding.unread_bytes + bytes > limits_.stream.unread_bytes ||
      user.held.unread_bytes + bytes > user.bounds.unread_bytes)
    return false;
  if (is_admitted) return bytes <= kTrustedBytes;
  uint64_t& of_user = stream.user->second.trusted_bytes;
  if (of_user + bytes > kTrustedBytes) return false;
  of_user += bytes;
  stream.trusted_bytes += bytes;
  return true;
}

void Admission::forgive(Stream& stream) {
  stream.user->second.trusted_bytes -= std::exchange(stream.trusted_bytes, 0);
}

void Admission::count(const Stream& stream, int64_t sign) {
  for (Bounds* total : {&node_held_, &stream.user->second.held}) {
    total->undecoded_bytes += sign * stream.held().undecoded_bytes;
    total->unread_bytes += sign * stream.held().unread_bytes;
  }
  stream.run->second.unread_bytes += sign * stream.held().unread_bytes;
  stream.run->second.readable_bytes += sign * stream.readable_bytes();
  stream.user->second.readable_bytes += sign * stream.readable_bytes();
  stream.user->second.unused_bytes += sign * stream.unused_bytes();
  node_unused_bytes_ += sign * stream.unused_bytes();
}

Admission::Totals Admission::lasting(const Stream& stream, std::optional<uint64_t> call_bytes) const {
  const auto lasting_of = [&](const Account& user) {
    return user.held.unread_bytes - user.readable_bytes - (call_bytes ? user.unused_bytes : 0);
  };
  const Account& user = stream.user->second;
  const uint64_t own = lasting_of(user);
  if (stream.run->first != 0) {
    // Streams outside jobs may never be read. A job's lead judges whether to wait for them.
    const auto outside = user.runs.find(0);
    const uint64_t with_those = own + (outside != user.runs.end() ? outside->second.readable_bytes : 0);
    return {with_those, with_those};
  }
  if (!stream.outgrew_reserve() || (own + call_bytes.value_or(0)) * users_.size() < limits_.node.unread_bytes)
    return {own, own};
  uint64_t all = 0;
  for (const auto& [name, each] : users_) all += lasting_of(each);
  return {own, all};
}

bool Admission::fits_call(const Stream& stream, uint64_t bytes, Totals held, uint64_t node_bound) const {
  return stream.holding.unread_bytes + bytes <= limits_.stream.unread_bytes + kTrustedBytes &&
         held.of_user + bytes <= stream.user->second.bounds.unread_bytes + kTrustedBytes &&
         held.of_node + bytes <= node_bound;
}

bool Admission::has_room_for_call(const Stream& stream, uint64_t bytes, Totals granted) const {
  const Account& user = stream.user->second;
  return fits_call(stream, bytes,
                   {user.held.unread_bytes - user.unused_bytes + granted.of_user,
                    node_held_.unread_bytes - node_unused_bytes_ + granted.of_node},
                   node_bound_for(user.held.unread_bytes));
}

std::optional<BoundReached> Admission::judge_call(StreamId id, uint64_t bytes,
                                                  const std::map<StreamId, uint64_t>& granted) const {
  const Stream& stream = streams_.at(id);
  const uint64_t bound = std::min(limits_.stream.unread_bytes, stream.user->second.bounds.unread_bytes);
  // Some is left for what reading can't free, such as the last batch.
  const uint64_t most =
      std::max<uint64_t>(kMaxBatchBytes, std::min(bound + kTrustedBytes / 2, limits_.node.unread_bytes / 2));
  if (bytes > most) return BoundReached{fmt::format("unread_bytes of one call ({})", most), {}, true};
  if (std::optional<BoundReached> reached = judge(id, bytes)) return reached;
  Totals awaited;
  for (const auto& [other, its_bytes] : granted) {
    awaited.of_user += streams_.at(other).user == stream.user ? its_bytes : 0;
    awaited.of_node += its_bytes;
  }
  if ((bytes <= kMaxBatchBytes && awaited.of_user == 0) || has_room_for_call(stream, bytes, awaited))
    return std::nullopt;
  // Other shots can still end, in smaller calls. A stream within its reserve holds up none of them.
  if (bytes > kMaxBatchBytes && stream.outgrew_reserve() &&
      !fits_call(stream, bytes, lasting(stream, bytes), limits_.node.unread_bytes))
    return BoundReached{
        "unread_bytes that are left, so the shot can't be finished in calls so large", {}, true};
  return BoundReached{fmt::format("unread_bytes, with a call of {}", bytes), kWaitForReading};
}

std::optional<BoundReached> Admission::judge(StreamId id, uint64_t bytes, bool of_call) const {
  const Stream& stream = streams_.at(id);
  const bool is_granted = of_call && has_room_for_call(stream, bytes, {});
  const auto unread = [](const std::string& whose) {
    return BoundReached{"unread_bytes of the " + whose, kWaitForReading};
  };
  const auto undecoded = [](const std::string& whose) {
    return BoundReached{"undecoded_bytes of the " + whose, kWaitForDecoding};
  };
  // One batch may fill the bound, and it stays until later rounds have completed its last window.
  const uint64_t excused =
      stream.holding.within_reserve && stream.holding.holds_read_rounds ? kMaxBatchBytes : 0;
  const uint64_t counted = stream.holding.unread_bytes - std::min(stream.holding.unread_bytes, excused);
  // An unfinished window may take twice the bound.
  if (stream.holding.needs_more_rounds ? counted / 2 >= limits_.stream.unread_bytes
                                       : counted >= limits_.stream.unread_bytes && !is_granted) {
    BoundReached reached = unread(fmt::format("stream ({})", limits_.stream.unread_bytes));
    reached.is_hopeless = stream.holding.needs_more_rounds;
    return reached;
  }
  // Two windows may outgrow their estimate, and must still be finished. But a client can say that it has
  // read rounds which it never lets go, so past the estimate this ends at twice the shared bounds.
  const Account& user = stream.user->second;
  // Calls may have taken her further, and each stays whole until its last window is complete.
  const uint64_t of_calls = excused != 0 ? std::min(user.held.unread_bytes, kTrustedBytes) : 0;
  const bool has_leeway = stream.holding.unread_bytes + bytes <= stream.holding.reserved_bytes ||
                          ((user.held.unread_bytes - of_calls) / 2 < user.bounds.unread_bytes &&
                           node_held_.unread_bytes / 2 < std::min(limits_.node.unread_bytes, disk_bound_));
  if (stream.holding.within_reserve && has_leeway) return std::nullopt;
  if (const auto whose = shared_bound(stream, &Bounds::unread_bytes);
      whose && (!is_granted || stream.holding.needs_more_rounds)) {
    BoundReached reached = unread(*whose);
    if (!stream.holding.needs_more_rounds) return reached;
    const Totals left = lasting(stream, std::nullopt);
    // Other users' streams may keep jobs that can never fit the node just short of twice its bound.
    const bool outgrew_node = stream.run->first != 0 &&
                              left.of_user - unread_bytes(stream.user->first, 0) >= limits_.node.unread_bytes;
    reached.is_hopeless = outgrew_node || left.of_user / 2 >= user.bounds.unread_bytes ||
                          left.of_node / 2 >= limits_.node.unread_bytes;
    return reached;
  }
  if (stream.holding.undecoded_bytes == 0) return std::nullopt;
  const uint64_t own_bound =
      std::min(limits_.stream.undecoded_bytes, stream.background ? kBackgroundUndecodedBytes : UINT64_MAX);
  if (stream.holding.undecoded_bytes >= own_bound) return undecoded(fmt::format("stream ({})", own_bound));
  if (const auto whose = shared_bound(stream, &Bounds::undecoded_bytes)) return undecoded(*whose);
  return std::nullopt;
}

std::optional<std::string> Admission::shared_bound(const Stream& stream, Measure measure) const {
  const bool of_work = measure == &Bounds::undecoded_bytes;
  // Background streams leave most of a shared bound on work to those with a clock.
  const uint64_t part = stream.background && of_work ? 4 : 1;
  const Account& user = stream.user->second;
  const uint64_t own = stream.held().*measure;
  const SharedBound of_user{user.bounds.*measure / part, user.held.*measure, user.streams, of_work,
                            user.overloaded};
  if (of_user.stops(own)) return fmt::format("user ({})", of_user.bound);
  const uint64_t bound = of_work ? limits_.node.undecoded_bytes : node_bound_for(of_user.total);
  const SharedBound of_node{bound / part, node_held_.*measure, users_.size(), of_work, node_overloaded_};
  // A user's streams are judged as if they all held as much as this one, so that its light ones pass.
  if (of_node.stops(std::min(of_user.total, own * user.streams)))
    return fmt::format("node{} ({})", of_node.bound == disk_bound_ ? "'s disk" : "", of_node.bound);
  return std::nullopt;
}

}  // namespace seamgrid
