#include "log/replication/held_probes.h"

#include "base/error.h"

namespace seamgrid::roundlog {
namespace {

using namespace std::chrono_literals;

/// A writer that is alive and has more to send has probed again by then.
constexpr Duration kLifetime = 500ms;
/// A writer that commits nothing between two probes this far apart may need this replica for a quorum.
constexpr Duration kLongestStandstill = 100ms;

}  // namespace

void HeldProbes::forget(StreamId stream) {
  unfed_.erase(stream);
  held_.erase(stream);
}

bool HeldProbes::hold(const Replica& replica, ClientId client, const Request& request) {
  const auto* const append = std::get_if<Append>(&request.body);
  if (append == nullptr || !unfed_.contains(replica.id)) return false;
  if (!append->entries.empty()) {
    if (replica.standing == Standing::kVoter) forget(replica.id);
    return false;
  }
  const auto [found, is_first] = held_.try_emplace(replica.id);
  Held& held = found->second;
  held.probe = {client, request};
  held.came = host_.now();
  if (std::exchange(held.commit, append->commit) != append->commit || is_first) held.commit_since = held.came;
  return true;
}

bool HeldProbes::must_wait(const Replica& replica, Held& held) {
  if (replica.standing != Standing::kVoter) return true;
  if (held.came - held.commit_since >= kLongestStandstill) return false;
  if (held.commit > replica.end() && !std::exchange(held.has_fetched, true)) repair_.request(replica);
  return repair_.is_repairing(replica.id);
}

std::vector<HeldProbes::Probe> HeldProbes::release() {
  std::vector<Probe> probes;
  for (auto at = held_.begin(); at != held_.end();) {
    auto& [stream, held] = *at;
    SG_CHECK(unfed_.contains(stream) && store_.find(stream) != nullptr);
    if (host_.now() - held.came > kLifetime) {
      at = held_.erase(at);
    } else if (must_wait(*store_.find(stream), held)) {
      ++at;
    } else {
      probes.push_back(std::move(held.probe));
      unfed_.erase(stream);
      at = held_.erase(at);
    }
  }
  return probes;
}

}  // namespace seamgrid::roundlog
