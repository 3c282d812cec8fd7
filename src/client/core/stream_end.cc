#include "client/core/stream_end.h"

#include "base/error.h"
#include "base/prefetch.h"
#include "client/core/producer_core.h"
#include "protocol/placement.h"

namespace seamgrid {
namespace {

constexpr Duration kLocateEvery = std::chrono::milliseconds(100);
/// All the replicas that this end knows may have been replaced while it was idle.
constexpr Duration kSilenceRaisesDoubt = std::chrono::seconds(1);

}  // namespace

StreamEnd::StreamEnd(ClientCore& core, Role role, StreamRecord record, std::function<void()> on_change)
    : core_(core), record_(std::move(record)), role_(role), on_change_(std::move(on_change)) {
  core_.add(*this);
}

StreamEnd::~StreamEnd() { core_.remove(*this); }

roundlog::ProposerOptions StreamEnd::proposer_options(bool needs_leave) {
  return {.stream = record_.id,
          .placement = placement_of(record_),
          .identity = core_.loop().random(),
          .send = std::bind_front(&StreamEnd::send, this),
          .round_trip = std::bind_front(&Links::round_trip, &core_.links()),
          .needs_leave = needs_leave};
}

void StreamEnd::send(NodeId to, const roundlog::Request& request) {
  const bool is_commit = std::holds_alternative<roundlog::Commit>(request.body);
  asked_ |= !is_commit && !std::holds_alternative<roundlog::Release>(request.body);
  if (is_commit || std::holds_alternative<roundlog::Append>(request.body)) {
    const auto priority = is_commit ? SendQueue::Priority::kUrgent : SendQueue::Priority::kBehindRounds;
    core_.links().send_soonest(to, request, proposer().placement(), priority);
  } else {
    core_.links().send(to, request);
  }
}

void StreamEnd::on_reply(NodeId from, const roundlog::Reply& reply, Time now) {
  if (!touched_ && role_ == Role::kProducer) prefetch_with_parts(static_cast<const ProducerCore*>(this));
  if (!failure_.empty()) return;
  silent_since_.reset();
  proposer().receive(from, reply, now);
  touch();
}

void StreamEnd::on_located(const std::optional<StreamRecord>& record, Time now) {
  if (!failure_.empty()) return;
  if (!record || record->token != record_.token) return fail(std::string(kDeleted));
  proposer().set_placement(placement_of(*record), now);
  touch();
}

void StreamEnd::tick(Time now) {
  if (!failure_.empty()) return;
  if (now - silent_since_.value_or(now) >= kSilenceRaisesDoubt) {
    locate(now);
    on_silence(now);
  }
  proposer().tick(now);
  touch();
}

void StreamEnd::locate(Time now) {
  may_locate_ = now + kLocateEvery;
  silent_since_.reset();
  const std::vector<NodeId> nodes = core_.links().usable_for_catalog();
  if (!nodes.empty()) core_.links().send(nodes[locates_++ % nodes.size()], wire::Locate{record_.id});
}

void StreamEnd::fail(const std::string& reason) {
  if (!failure_.empty()) return;
  failure_ = reason;
  touch();
}

void StreamEnd::touch() {
  if (!std::exchange(touched_, true)) core_.touch(*this);
}

Time StreamEnd::end_turn(Time now) {
  if (proposer().found_loss())
    fail("the cluster has lost rounds that it had acknowledged; open it again to see where it ends");
  if (proposer().superseded()) {
    fail(fmt::format("a newer {} has opened it", role_ == Role::kProducer ? "producer" : "consumer"));
  }
  const bool changed = failure_.empty() && advance(now);
  if (std::exchange(asked_, false) && !silent_since_) silent_since_ = now;
  if (proposer().take_doubt() && now >= may_locate_) locate(now);  // Replicas disown each request again.
  touched_ = false;
  if (changed || !failure_.empty()) on_change_();
  return failure_.empty() ? proposer().deadline() : Time::max();
}

}  // namespace seamgrid
