#include "job/placement/shedding.h"

#include <algorithm>

#include "base/log.h"
#include "catalog/placement_policy.h"
#include "job/placement/takeover_policy.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;

}  // namespace

void Shedding::set_cells(Cells cells) {
  cells_ = std::move(cells);
  stand_ins_.clear();
  if (cells_.count() == 1) return;
  const size_t home = cells_.index_of(self_);
  std::vector<NodeId> mates = cells_[home];
  const ptrdiff_t place = std::ranges::find(mates, self_) - mates.begin();
  std::erase(mates, self_);
  const Topology& topology = cells_.topology();
  for (size_t step = 1; step < std::min(cells_.count(), PlacementPolicy::kStandInCells + 1); ++step) {
    // Among equals, each of a cell's machines prefers another.
    std::vector<NodeId> cell = cells_[(home + step) % cells_.count()];
    std::ranges::rotate(cell, cell.begin() + place % std::ssize(cell));
    stand_ins_.push_back(std::ranges::min(cell, {}, [&](NodeId node) {
      return std::pair(topology.added_by(node, mates), topology.rack_of(node) != topology.rack_of(self_));
    }));
  }
}

void Shedding::on_mail(NodeId from, const RoomRequest& request, const std::vector<RunTag>& ready, Time now) {
  if (request.choices.empty() || crew_.health() != Health::kFit) return send_(from, RoomAnswer{});
  // It is the asker's only way into this cell, which a little noise in its speed mustn't close.
  const double capacity = std::min(crew_.capacity(), crew_.capacity_to_take() * (1 + Policy::kSlack)) /
                          crew_.worth_of(request.usual_speed);
  const double work = hand_overs_.work();
  const auto chosen = std::ranges::find_if(request.choices, [&](const RoomRequest::Choice& choice) {
    return work + choice.work < request.most_load * capacity &&
           crew_.even_share(work + choice.work, now) < request.most_even_load * capacity &&
           std::ranges::count(ready, choice.run) != 0;
  });
  if (chosen == request.choices.end()) return send_(from, RoomAnswer{});
  streams_.expected[chosen->stream] = {from, chosen->work, now + Policy::kPromiseLifetime};
  send_(from, RoomAnswer{chosen->stream});
}

void Shedding::on_mail(NodeId from, const RoomAnswer& answer, Time now) {
  const KnownStream* const stream = answer.stream ? streams_.find(*answer.stream) : nullptr;
  if (stream == nullptr || !stream->spell || hand_overs_.is_leaving(stream->record.id)) return;
  const std::optional<ReplaceReplica> move = move_of(stream->record, from, now);
  if (!move) return;
  log_info("shedding {} to node {}: {:.2f} of its {:.2f} cores of work", stream->record.name, from,
           stream->work, hand_overs_.work());
  streams_.promised[stream->record.id] = {from, stream->work, now + Policy::kPromiseLifetime};
  move_(*move);
}

void Shedding::review(Time now) {
  if (now < next_request_) return;
  next_request_ = now + Policy::kAskEvery - Policy::kTick;
  keep_promises(now);
  if (stand_ins_.empty() || streams_.held.empty()) return;
  const NodeId stand_in = stand_ins_[++requests_ % stand_ins_.size()];
  send_(stand_in, crew_.wants_room(now) ? request_for(stand_in, now) : RoomRequest());
  const std::vector<NodeId>& home = cells_[cells_.index_of(self_)];
  if (const NodeId mate = home[requests_ % home.size()]; mate != self_ && crew_.is_busy()) {
    RoomRequest request = request_for(mate, now);
    request.most_load = hand_overs_.most_load_elsewhere(hand_overs_.work());
    request.most_even_load = HUGE_VAL;
    if (!request.choices.empty()) send_(mate, request);
  }
}

void Shedding::keep_promises(Time now) {
  std::erase_if(streams_.expected, [&](const auto& each) { return now >= each.second.deadline; });
  std::erase_if(streams_.promised, [&](const auto& each) {
    const KnownStream* const stream = streams_.find(each.first);
    // One that is shunned can't wait.
    return stream == nullptr || !stream->spell || now >= each.second.deadline ||
           crew_.health() == Health::kShunned;
  });
  for (const auto& [id, promise] : streams_.promised) {
    const KnownStream& stream = streams_.all.at(id);
    // Its record is no longer renewed once this node's own copy has gone.
    if (!stream.is_placed || std::ranges::count(stream.record.replicas, promise.peer) != 0) {
      hand_overs_.offer(promise.peer, {id}, now);
    } else if (const auto move = move_of(stream.record, promise.peer, now)) {
      move_(*move);
    }
  }
}

std::optional<ReplaceReplica> Shedding::move_of(const StreamRecord& stream, NodeId newcomer, Time now) const {
  const std::vector<NodeId>& replicas = stream.replicas;
  const auto is_at_home = [&](NodeId node) { return cells_.index_of(node) == cells_.index_of(self_); };
  const size_t at_home = std::ranges::count_if(replicas, is_at_home);
  if (!stream.moving_to.empty() || stream.is_on(newcomer) || 2 * at_home <= replicas.size())
    return std::nullopt;
  const auto is_here = [&](NodeId node) {
    return node == self_ || crew_.peers().present(node, now) != nullptr;
  };
  const size_t here = std::ranges::count_if(replicas, is_here);
  std::vector<NodeId> spent;  // The copies that could go, the least useful first.
  if (is_at_home(newcomer)) {
    std::ranges::remove_copy_if(replicas, std::back_inserter(spent), is_at_home);
  } else if (at_home == replicas.size()) {
    std::ranges::remove_copy_if(replicas, std::back_inserter(spent), is_here);
    spent.push_back(self_);
  }
  const Topology& topology = cells_.topology();
  for (const NodeId leaving : spent) {
    if (stream.is_on(leaving) && 2 * (here - (is_here(leaving) ? 1 : 0)) > replicas.size() &&
        topology.of(swapped(replicas, leaving, newcomer)) <= topology.of(replicas))
      return ReplaceReplica{stream.id, stream.placement,  leaving,
                            newcomer,  /*is_dead=*/false, /*sheds=*/true};
  }
  return std::nullopt;
}

RoomRequest Shedding::request_for(NodeId newcomer, Time now) const {
  if (crew_.health() == Health::kShunned || streams_.promised.size() >= PlacementPolicy::kMostMoves)
    return {};
  const double work = hand_overs_.work();
  // A stand-in may get as full as this machine is, since its mates have the room.
  RoomRequest request{
      .most_load = work / crew_.capacity() * (1 + Policy::kSlackWhenBusy),
      .most_even_load = crew_.even_share(work, now) / crew_.capacity() * (1 - Policy::kSlackOfCells),
      .usual_speed = crew_.usual_speed()};
  std::vector<KnownStream*> held = streams_.held;
  std::ranges::stable_sort(held, std::greater(), &KnownStream::work);
  double most = HUGE_VAL;
  for (const KnownStream* const stream : held) {
    const StreamRecord& record = stream->record;
    if (stream->work < Policy::kLeastShareToShed * work) break;
    if (stream->work > most || record.expected_microcores == 0 ||
        stream->spell->stage != Spell::Stage::kFeeding || hand_overs_.is_leaving(record.id) ||
        !move_of(record, newcomer, now))
      continue;
    request.choices.push_back({record.id, record.job_run, stream->work});
    most = Policy::kChoiceStep * stream->work;
  }
  return request;
}

}  // namespace seamgrid
