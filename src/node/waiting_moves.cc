#include "node/waiting_moves.h"

#include <algorithm>

#include "log/service.h"

namespace seamgrid {
namespace {

/// A newcomer that runs, but can't get the model or read the catalog, mustn't hold up a drain for ever.
constexpr Duration kLongestWait = std::chrono::seconds(30);

}  // namespace

void WaitingMoves::place(StreamId stream, const roundlog::Placement& placement, Time now) {
  Move& move = waiting_[stream];
  if (move.placement != placement) move = {placement, now};
  if (must_wait(stream, move, now)) return;
  waiting_.erase(stream);
  handlers_.place(stream, placement);
}

void WaitingMoves::on_request(const roundlog::Request& request) {
  const auto found = waiting_.find(request.stream);
  if (found == waiting_.end()) return;
  if (request.placement <= handlers_.in_force(request.stream)) return;
  handlers_.place(request.stream, waiting_.extract(found).mapped().placement);
}

void WaitingMoves::review(Time now) {
  std::erase_if(waiting_, [&](const auto& entry) {
    const auto& [stream, move] = entry;
    if (must_wait(stream, move, now)) return false;
    handlers_.place(stream, move.placement);
    return true;
  });
}

bool WaitingMoves::must_wait(StreamId stream, const Move& move, Time now) const {
  const roundlog::Placement& placement = move.placement;
  if (!placement.has(self_) || now - move.since >= kLongestWait) return false;
  if (roundlog::is_newcomer(placement, self_)) return !handlers_.has_model(stream);
  return handlers_.in_force(stream) && std::ranges::any_of(placement.moving_to, [&](NodeId node) {
           return roundlog::is_newcomer(placement, node) && !handlers_.is_down(node);
         });
}

}  // namespace seamgrid
