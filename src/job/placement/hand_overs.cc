#include "job/placement/hand_overs.h"

#include <algorithm>

#include "job/placement/takeover_policy.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;

}  // namespace

HandOvers::Move* HandOvers::find(Moves& moves, StreamId stream, NodeId peer, Stage stage) {
  const auto found = moves.find(stream);
  if (found == moves.end()) return nullptr;
  return found->second.peer == peer && found->second.stage == stage ? &found->second : nullptr;
}

void HandOvers::on_mail(NodeId from, const StreamOffer& offer, Time now) {
  const KnownStream* const stream = streams_.find(offer.stream);
  const bool takes = stream != nullptr && stream->may_be_taken() && !stream->is_cold &&
                     (crew_.health() == Health::kFit || crew_.health() == Health::kLate) &&
                     (!offer.most_work || (now >= next_welcome_ && work() + stream->work < *offer.most_work));
  if (!takes) return send_(from, OfferAnswer{offer.stream, false});
  if (offer.most_work) next_welcome_ = now + Policy::kOfferEvery / 2;
  // It outlasts the other side's, which therefore stops no stream in vain.
  incoming_[offer.stream] = {from, now + 2 * Policy::kOfferLifetime};
  stream->share->prepare(stream->record);
}

void HandOvers::on_prepared(StreamId stream) {
  const auto found = incoming_.find(stream);
  if (found == incoming_.end() || found->second.stage != Stage::kOffered) return;
  found->second.stage = Stage::kAccepted;
  send_(found->second.peer, OfferAnswer{stream, true});
}

void HandOvers::on_mail(NodeId from, const OfferAnswer& answer, Time now) {
  Move* const move = find(outgoing_, answer.stream, from, Stage::kOffered);
  if (move == nullptr) return;
  const KnownStream& stream = streams_.all.at(answer.stream);
  if (!answer.is_prepared || !stream.spell) return void(outgoing_.erase(answer.stream));
  *move = {from, now + Policy::kOfferLifetime, Stage::kAccepted,
           stream.spell->waited > Policy::kLongestDrain};
  stream.share->release(stream.record.job_stream);
}

void HandOvers::on_stopped(StreamId stream) {
  const auto found = outgoing_.find(stream);
  if (found == outgoing_.end() || found->second.stage != Stage::kAccepted || found->second.has_backlog)
    return;
  found->second.stage = Stage::kStopped;
  send_(found->second.peer, StreamStopped{stream});
}

void HandOvers::on_mail(NodeId from, const StreamStopped& stopped, Time now) {
  Move* const move = find(incoming_, stopped.stream, from, Stage::kAccepted);
  if (move == nullptr) return;
  KnownStream& stream = streams_.all.at(stopped.stream);
  if (!stream.may_be_taken()) return void(incoming_.erase(stopped.stream));
  *move = {from, now + Policy::kAwaitBaton, Stage::kStopped};
  streams_.bid(stream, std::nullopt, now);
}

void HandOvers::on_baton(StreamId stream, Blob state) {
  if (outgoing_.contains(stream)) outgoing_.at(stream).has_backlog = false;
  on_stopped(stream);
  if (const auto move = outgoing_.extract(stream)) send_(move.mapped().peer, Baton{stream, std::move(state)});
}

void HandOvers::on_mail(NodeId from, const Baton& baton, Time /*now*/) {
  if (find(incoming_, baton.stream, from, Stage::kStopped) == nullptr) return;
  incoming_.erase(baton.stream);
  const KnownStream& stream = streams_.all.at(baton.stream);
  stream.share->pass(stream.record.job_stream, baton.state);
}

void HandOvers::on_down(NodeId node) {
  for (Moves* moves : {&outgoing_, &incoming_}) {
    for (auto& [stream, move] : *moves) {
      if (move.peer == node) move.deadline = Time::min();
    }
  }
}

void HandOvers::review(Time now) {
  end_failed(now);
  make_offers(now);
}

void HandOvers::end_failed(Time now) {
  std::erase_if(outgoing_, [&](const auto& move) {
    const KnownStream* const stream = streams_.find(move.first);
    return stream == nullptr || !stream->spell || now >= move.second.deadline;
  });
  std::erase_if(incoming_, [&](const auto& move) {
    const KnownStream* const stream = streams_.find(move.first);
    if (stream == nullptr || stream->share == nullptr) return true;
    if (now < move.second.deadline) return false;
    if (move.second.stage == Stage::kStopped) stream->share->pass(stream->record.job_stream, {});
    return true;
  });
}

double HandOvers::work() const {
  double sum = 0;
  for (const KnownStream* const stream : streams_.held)
    sum += is_leaving(stream->record.id) ? 0 : stream->work;
  for (const auto& [id, move] : incoming_) sum += streams_.all.at(id).spell ? 0 : streams_.all.at(id).work;
  for (const auto& [id, promise] : streams_.expected) sum += incoming_.contains(id) ? 0 : promise.work;
  return sum;
}

double HandOvers::most_load_elsewhere(double own_work) const {
  return own_work / crew_.capacity() /
         (1 + (crew_.is_busy() || crew_.pleads() ? Policy::kSlackWhenBusy : Policy::kSlack));
}

void HandOvers::offer(NodeId to, const StreamOffer& offer, Time now) {
  if (outgoing_.try_emplace(offer.stream, Move{to, now + Policy::kOfferLifetime}).second) send_(to, offer);
}

void HandOvers::make_offers(Time now) {
  const bool is_due = now >= next_offer_;
  if (is_due) next_offer_ = now + Policy::kOfferEvery - Policy::kTick;
  if (!is_due && !crew_.is_relieved()) return;
  double own = work();
  // What a late machine has too much goes at once.
  const double most = crew_.is_relieved() ? crew_.even_share(own, now) * (1 + Policy::kSlack) : HUGE_VAL;
  const auto must_go = [&](const KnownStream& stream) {
    return crew_.health() == Health::kShunned || own - stream.work / 2 > most || !stream.is_placed;
  };
  const bool is_uneven = std::ranges::any_of(crew_.peers().present_peers(now), [&](const auto& peer) {
    const Vitals& vitals = *peer.second;
    return crew_.is_a_better_place(vitals) && vitals.work / vitals.capacity < most_load_elsewhere(own);
  });
  const double least_jitter = crew_.gauge().least_jitter_ms();
  const auto seeks_calm = [&](const KnownStream& stream) {
    return stream.is_fragile && (crew_.health() == Health::kLate || crew_.gauge().is_unsteady());
  };
  // One whose streams are late evens out at once. A few at a time would take tens of seconds.
  const double urgent = crew_.gauge().own().streams > Policy::kKeepingUp
                            ? crew_.even_share(own, now) * (1 + Policy::kSlack)
                            : HUGE_VAL;
  const auto hurries = [&](const KnownStream& stream) { return own - stream.work / 2 > urgent; };
  const auto may_go = [&](const KnownStream& stream) {
    if (hurries(stream)) return true;
    const Duration rest = stream.is_fragile && stream.has_moved ? Policy::kFragileRests : Policy::kSettle;
    return is_due && (seeks_calm(stream) || (is_uneven && outgoing_.empty())) &&
           now >= stream.moved_at + rest;
  };
  std::vector<KnownStream*> candidates;
  for (KnownStream* const stream : streams_.held) {
    if ((must_go(*stream) || may_go(*stream)) && stream->spell->stage == Spell::Stage::kFeeding &&
        !is_leaving(stream->record.id))
      candidates.push_back(stream);
  }
  // A move may cost a stream some lag, as may a machine that fails its trial. So streams take turns, and
  // fragile ones even out the work last. Small ones go by size, or ten thousand would take all night.
  std::ranges::sort(candidates, {}, [&](const KnownStream* stream) {
    return std::tuple(!stream->is_fragile                       ? 1
                      : must_go(*stream) || seeks_calm(*stream) ? 0
                                                                : 2,
                      -std::min(stream->work, Policy::kSmallShare * own), stream->moved_at,
                      stream->record.id);
  });
  std::map<NodeId, double> offered;
  for (const auto& [id, move] : outgoing_) offered[move.peer] += streams_.all.at(id).work;
  for (KnownStream* const stream : candidates) {
    if (outgoing_.size() >= Policy::kOffersAtOnce) break;
    if (!must_go(*stream) && !may_go(*stream)) continue;
    std::optional<std::tuple<bool, double, NodeId>> best;
    for (const NodeId node : stream->record.replicas) {
      if (!crew_.welcomes(node, stream->record.job_run, now)) continue;
      const Vitals& vitals = *crew_.peers().present(node, now);
      const std::tuple rank(stream->is_fragile && vitals.jitter_ms > Policy::kSteady.at(least_jitter),
                            (vitals.work + offered[node] + stream->work) / vitals.capacity, node);
      best = std::min(best.value_or(rank), rank);
    }
    if (!best) continue;
    const auto [is_risky, load_there, successor] = *best;
    // Other streams then come back in its place.
    const double most_load = most_load_elsewhere(own) * (seeks_calm(*stream) ? 2 : 1);
    if (!must_go(*stream) && (is_risky || load_there >= most_load)) continue;
    const bool is_paced = !must_go(*stream) && !seeks_calm(*stream) && !hurries(*stream);
    // Or it would take the turns of those that are fuller, and then be given their streams.
    if (is_paced && crew_.peers().is_mate(successor) && own <= crew_.even_share(own, now)) continue;
    const double most_work = most_load * crew_.peers().present(successor, now)->capacity;
    offer(successor, {stream->record.id, is_paced ? std::optional(most_work) : std::nullopt}, now);
    offered[successor] += stream->work;
    own -= stream->work;
    stream->moved_at = now;
  }
}

}  // namespace seamgrid
