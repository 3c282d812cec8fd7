#include "log/replication/abandonment.h"

namespace seamgrid::roundlog {
namespace {

constexpr Duration kAnswerLifetime = std::chrono::seconds(2);

}  // namespace

bool Abandonment::check(const Replica& replica) {
  const Placement& placement = replica.votes.placement;
  const Time now = host_.now();
  const Poll fresh{.nonce = ++last_nonce_, .asked = now, .unused_at = {self_}};
  const Poll last = std::exchange(polls_[replica.id], fresh);
  for (const NodeId node : placement.members()) {
    if (node != self_)
      peers_.send(node,
                  RecoveryRequest{.stream = replica.id, .nonce = fresh.nonce, .token = placement.token});
  }
  return !last.is_used && now - last.asked < kAnswerLifetime &&
         placement.has_quorum([&](NodeId node) { return contains(last.unused_at, node); });
}

void Abandonment::on_response(NodeId from, const RecoveryResponse& response) {
  const auto found = polls_.find(response.stream);
  if (found == polls_.end() || found->second.nonce != response.nonce) return;
  found->second.is_used |= !response.is_unused;
  if (response.is_unused) found->second.unused_at.push_back(from);
}

}  // namespace seamgrid::roundlog
