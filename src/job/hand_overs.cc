#include "job/hand_overs.h"

#include <algorithm>

#include "job/takeover_policy.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;

/// Given one machine's load with a stream, and the other's with it.
bool evens_out(double from, double to) { return to < (1 - Policy::kSlack) * from; }

}  // namespace

HandOvers::Move* HandOvers::find(Moves& moves, StreamId stream, NodeId peer, Stage stage) {
  const auto found = moves.find(stream);
  if (found == moves.end()) return nullptr;
  return found->second.peer == peer && found->second.stage == stage ? &found->second : nullptr;
}

void HandOvers::on_mail(NodeId from, const StreamOffer& offer, Time now) {
  const auto found = streams_.find(offer.stream);
  const bool takes =
      found != streams_.end() && found->second.may_be_taken() && crew_.health() == Health::kFit &&
      (!offer.load ||
       (now >= next_welcome_ && evens_out(*offer.load, (work() + found->second.work) / crew_.capacity())));
  if (!takes) return send_(from, OfferAnswer{offer.stream, false});
  if (offer.load) next_welcome_ = now + Policy::kOfferEvery / 2;
  // It outlasts the other side's, which therefore stops no stream in vain.
  incoming_[offer.stream] = {from, now + 2 * Policy::kOfferLifetime};
  found->second.share->prepare(found->second.record);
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
  const KnownStream& stream = streams_.at(answer.stream);
  if (!answer.is_prepared || !stream.spell) return void(outgoing_.erase(answer.stream));
  *move = {from, now + Policy::kOfferLifetime, Stage::kAccepted};
  stream.share->release(stream.record.job_stream);
}

void HandOvers::on_stopped(StreamId stream) {
  const auto found = outgoing_.find(stream);
  if (found == outgoing_.end() || found->second.stage != Stage::kAccepted) return;
  found->second.stage = Stage::kStopped;
  send_(found->second.peer, StreamStopped{stream});
}

void HandOvers::on_mail(NodeId from, const StreamStopped& stopped, Time now) {
  Move* const move = find(incoming_, stopped.stream, from, Stage::kAccepted);
  if (move == nullptr) return;
  KnownStream& stream = streams_.at(stopped.stream);
  if (!stream.may_be_taken()) return void(incoming_.erase(stopped.stream));
  *move = {from, now + Policy::kAwaitBaton, Stage::kStopped};
  stream.bid(std::nullopt, now);
}

void HandOvers::on_baton(StreamId stream, Blob state) {
  on_stopped(stream);
  if (const auto move = outgoing_.extract(stream)) send_(move.mapped().peer, Baton{stream, std::move(state)});
}

void HandOvers::on_mail(NodeId from, const Baton& baton, Time /*now*/) {
  if (find(incoming_, baton.stream, from, Stage::kStopped) == nullptr) return;
  incoming_.erase(baton.stream);
  const KnownStream& stream = streams_.at(baton.stream);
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
    const auto stream = streams_.find(move.first);
    return stream == streams_.end() || !stream->second.spell || now >= move.second.deadline;
  });
  std::erase_if(incoming_, [&](const auto& move) {
    const auto stream = streams_.find(move.first);
    if (stream == streams_.end() || stream->second.share == nullptr) return true;
    if (now < move.second.deadline) return false;
    if (move.second.stage == Stage::kStopped)
      stream->second.share->pass(stream->second.record.job_stream, {});
    return true;
  });
}

double HandOvers::work() const {
  double sum = 0;
  for (const auto& [id, stream] : streams_) {
    if (stream.spell ? !outgoing_.contains(id) : incoming_.contains(id)) sum += stream.work;
  }
  return sum;
}

void HandOvers::make_offers(Time now) {
  const auto must_go = [&](const KnownStream& stream) {
    return crew_.health() == Health::kShunned || !stream.is_placed;
  };
  const auto evens = [&] { return now >= next_offer_ && outgoing_.empty(); };
  std::vector<KnownStream*> candidates;
  for (auto& [id, stream] : streams_) {
    const bool is_free =
        stream.spell && stream.spell->stage == Spell::Stage::kFeeding && !outgoing_.contains(id);
    if (is_free && (must_go(stream) || (evens() && now >= stream.moved_at + Policy::kSettle)))
      candidates.push_back(&stream);
  }
  // A move may cost a stream some lag, as may a machine that fails its trial. So streams take turns.
  std::ranges::stable_sort(candidates, {}, &KnownStream::moved_at);
  double own = work();
  std::map<NodeId, double> offered;
  for (const auto& [id, move] : outgoing_) offered[move.peer] += streams_.at(id).work;
  for (KnownStream* const stream : candidates) {
    if (outgoing_.size() >= Policy::kOffersAtOnce) break;
    std::optional<std::pair<double, NodeId>> least;
    for (const NodeId node : stream->record.replicas) {
      if (!crew_.welcomes(node, stream->record.job_run, now)) continue;
      const Vitals& vitals = *crew_.present(node, now);
      const std::pair load((vitals.work + offered[node] + stream->work) / vitals.capacity, node);
      least = std::min(least.value_or(load), load);
    }
    const double load = own / crew_.capacity();
    if (!least || !(must_go(*stream) || (evens() && evens_out(load, least->first)))) continue;
    const NodeId successor = least->second;
    send_(successor, StreamOffer{stream->record.id, must_go(*stream) ? std::nullopt : std::optional(load)});
    outgoing_[stream->record.id] = {successor, now + Policy::kOfferLifetime};
    offered[successor] += stream->work;
    own -= stream->work;
    stream->moved_at = now;
    next_offer_ = now + Policy::kOfferEvery;
  }
}

}  // namespace seamgrid
