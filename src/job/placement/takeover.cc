#include "job/placement/takeover.h"

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/pack.h"
#include "job/placement/takeover_policy.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;
using std::chrono::milliseconds;

}  // namespace

Takeover::Takeover(NodeId self, SendTakeoverMail send, Shedding::MoveReplica move, Time now)
    : self_(self),
      send_(std::move(send)),
      crew_(peer_health_, now),
      shedding_(self, streams_, crew_, hand_overs_, send_, std::move(move)),
      ticked_at_(now),
      called_at_(now) {}

Time Takeover::awake(Time now) {
  SG_CHECK(now >= called_at_);
  stalled_ += std::max(now - std::exchange(called_at_, now) - Policy::kBeat, Duration());
  return now - stalled_;
}

void Takeover::follow(const std::vector<StreamRecord>& streams, const std::map<RunTag, Run>& runs, Time now) {
  now = awake(now);
  runs_.clear();
  for (const auto& [tag, run] : runs) runs_[tag] = {run};
  for (auto& [id, stream] : streams_.all) stream.is_placed = stream.is_resting = false;
  std::map<std::pair<RunTag, uint32_t>, StreamId> in_place;
  for (const StreamRecord& record : streams) {
    in_place[{record.job_run, record.job_stream}] = record.id;
    KnownStream& stream = streams_.all[record.id];
    stream.record = record;
    stream.is_placed = std::ranges::count(record.replicas, self_) != 0;
    if (watches_.try_emplace(record.id, Watch{.progress_at = now}).second) doubtful_.insert(record.id);
  }
  std::erase_if(streams_.all, [&](const auto& each) {
    const auto& [id, stream] = each;
    const auto placed = in_place.find({stream.record.job_run, stream.record.job_stream});
    const bool is_replaced = placed != in_place.end() && placed->second != id;
    if (runs_.contains(stream.record.job_run) && !is_replaced && (stream.is_placed || stream.spell))
      return false;
    watches_.erase(id);
    doubtful_.erase(id);
    cold_ -= stream.is_cold ? 1 : 0;
    return true;
  });
  uint64_t window_bytes = 0;
  for (const auto& [id, stream] : streams_.all) window_bytes += stream.record.reserved_bytes;
  std::map<NodeId, size_t> peers;
  streams_.held.clear();
  for (auto& [id, stream] : streams_.all) {
    FollowedRun& run = runs_.at(stream.record.job_run);
    const uint32_t index = stream.record.job_stream;
    stream.share = run.share;
    stream.is_fragile = !stream.record.background && stream.record.reserved_bytes * streams_.all.size() >
                                                         Policy::kFragileFrom * window_bytes;
    const uint32_t microcores = stream.record.expected_microcores;
    stream.work = microcores != 0 ? microcores / 1e6 : Policy::kUnknownWork;
    if (stream.spell) streams_.held.push_back(&stream);
    if (std::exchange(stream.has_started, run.has_started) != run.has_started) stream.moved_at = now;
    for (const NodeId node : stream.record.replicas) ++peers[node];
    run.streams.resize(std::max<size_t>(run.streams.size(), index + size_t{1}));
    run.streams[index] = &stream;
  }
  peers.erase(self_);
  for (const auto& [node, peer] : peers_) {
    // It may have claimed streams that weren't known here yet.
    set_claims(node, peers.contains(node) ? peer.claims : std::vector<Claim>(), std::nullopt);
  }
  std::erase_if(peers_, [&](const auto& peer) { return !peers.contains(peer.first); });
  for (const auto& [node, shared] : peers) peers_[node];
  peer_health_.set_peers(peers);
  streams_.have_new_claims = true;
  look_at_shares();
  hand_overs_.review(now);
  SG_CHECK(watches_.size() == streams_.all.size());
}

std::set<NodeId> Takeover::peers() const {
  std::set<NodeId> nodes(shedding_.stand_ins().begin(), shedding_.stand_ins().end());
  for (const auto& [node, peer] : peers_) nodes.insert(node);
  return nodes;
}

void Takeover::on_replica(StreamId stream, const Replica& replica, Time now) {
  now = awake(now);
  const auto found = watches_.find(stream);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  const bool has_grown = std::exchange(watch.committed, replica.committed) < replica.committed;
  if (std::exchange(watch.is_done, replica.is_done) && !replica.is_done) doubtful_.insert(stream);
  if (const bool is_cold = replica.is_cold && !replica.is_done; is_cold || cold_ != 0)
    cold_ += size_t(is_cold) - size_t(std::exchange(streams_.all.at(stream).is_cold, is_cold));
  // Rounds count only with a client's word, since replicas also copy them from each other. A client that
  // claims nothing is a generator of an older release, or one whose beats don't come here.
  const Time used_at = now - replica.unused;
  if ((has_grown || watch.claimants.empty()) && used_at > watch.closed_at + Policy::kClientsSpeakEvery)
    watch.progress_at = std::max(watch.progress_at, used_at);
  if (has_grown && watch.claimants.size() == 1) peer_health_.on_rounds(watch.claimants.front(), used_at, now);
}

void Takeover::on_mail(NodeId from, const TakeoverMail& mail, Time now) {
  now = awake(now);
  std::visit(Overloaded{[&](const Beat& beat) { on_beat(from, beat, now); },
                        [&](const SpareBatons& spares) {
                          for (const auto& [stream, state] : spares.states) {
                            if (watches_.contains(stream)) watches_.at(stream).baton = state;
                          }
                        },
                        [&](const RoomRequest& request) {
                          shedding_.on_mail(from, request,
                                            follows_catalog_ ? ready_runs() : std::vector<RunTag>(), now);
                        },
                        [&](const RoomAnswer& answer) { shedding_.on_mail(from, answer, now); },
                        [&](const auto& step) { hand_overs_.on_mail(from, step, now); }},
             mail);
}

void Takeover::on_beat(NodeId from, const Beat& beat, Time now) {
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (beat.claims_sum != peer.claims_sum) {
    // Without them, it is told in the next beat that they aren't known.
    set_claims(from, beat.claims.value_or(std::vector<Claim>()), std::nullopt);
    peer.claims_sum = beat.claims ? beat.claims_sum : 0;
  }
  Vitals vitals = beat.vitals;
  if (!peer_health_.is_mate(from)) vitals.capacity *= crew_.worth_of(vitals.usual_speed);
  peer_health_.on_vitals(from, vitals, now);
  has_news_ |= peer.beat.votes != beat.votes;
  peer.beat = {.known_sum = beat.known_sum, .hold_ups = beat.hold_ups, .votes = beat.votes};
  for (const HoldUp& held_up : beat.hold_ups) {
    if (watches_.contains(held_up.stream)) doubtful_.insert(held_up.stream);
  }
}

void Takeover::set_claims(NodeId node, std::vector<Claim> claims, std::optional<Time> closed_at) {
  Peer& peer = peers_.at(node);
  for (const Claim& claim : peer.claims) {
    if (std::ranges::binary_search(claims, claim.stream, {}, &Claim::stream)) continue;
    const auto found = watches_.find(claim.stream);
    if (found == watches_.end() || std::erase(found->second.claimants, node) == 0) continue;
    Watch& watch = found->second;
    watch.progress_at =
        std::max(watch.progress_at, peer_health_.heard_at(node) - hold_up(peer, claim.stream));
    watch.closed_at = closed_at.value_or(watch.closed_at);
    doubtful_.insert(claim.stream);
  }
  for (const Claim& claim : claims) {
    const auto found = watches_.find(claim.stream);
    if (found == watches_.end()) continue;
    Watch& watch = found->second;
    if (std::ranges::count(watch.claimants, node) == 0) watch.claimants.push_back(node);
    // One that has been away repeats its old claims for a while.
    if (watch.claimants.back() == node)
      std::tie(watch.heir, watch.second_heir) = std::tie(claim.heir, claim.second_heir);
  }
  peer.claims = std::move(claims);
}

void Takeover::on_down(NodeId node, Time now) {
  now = awake(now);
  if (const auto peer = peers_.find(node); peer != peers_.end()) {
    set_claims(node, {}, now);
    peer->second.beat = {};
    peer->second.claims_sum = 0;
  }
  peer_health_.on_down(node, now);
  hand_overs_.on_down(node);
  has_news_ = true;
}

void Takeover::look_at_shares() {
  const std::vector<KnownStream*> before = std::exchange(streams_.held, {});
  for (KnownStream* const stream : before) stream->spell.reset();
  streams_.held.reserve(before.size());
  double lateness = 0;
  size_t clocked = 0;
  for (auto& [tag, run] : runs_) {
    if (run.share == nullptr) continue;
    const auto [sum, count] = look_at(run);
    lateness += sum;
    clocked += count;
  }
  streams_lateness_ = lateness / static_cast<double>(std::max<size_t>(clocked, 1));
  streams_.have_new_claims |= before.size() != streams_.held.size();
  for (const KnownStream* const stream : before) {
    if (stream->spell) continue;
    watches_.at(stream->record.id).progress_at = looked_at_;
    doubtful_.insert(stream->record.id);
    streams_.have_new_claims = true;
  }
  looked_at_ = called_at_ - stalled_;
  for (auto& [heir, batons] : std::exchange(unsent_batons_, {})) send_(heir, std::move(batons));
}

std::pair<double, size_t> Takeover::look_at(FollowedRun& run) {
  Share::Look look = run.share->look();
  const auto with = [&](uint32_t index, const auto& act) {
    if (index < run.streams.size() && run.streams[index] != nullptr) act(*run.streams[index]);
  };
  std::pair<double, size_t> lateness;
  for (const auto& [index, spell] : look.spells) {
    with(index, [&, &spell = spell](KnownStream& stream) {
      stream.spell = spell;
      streams_.held.push_back(&stream);
      if (spell.behind > Policy::kPromptCommit)
        lateness.first += LatenessGauge::lateness_of(*spell.behind, Policy::kPromptCommit);
      lateness.second += spell.behind ? 1 : 0;
    });
  }
  for (const uint32_t index : std::exchange(run.resting, std::move(look.resting)))
    with(index, [](KnownStream& stream) { stream.is_resting = false; });
  for (const uint32_t index : run.resting) with(index, [](KnownStream& stream) { stream.is_resting = true; });
  for (const uint32_t index : look.prepared)
    with(index, [&](const KnownStream& stream) { hand_overs_.on_prepared(stream.record.id); });
  for (const auto& [index, spell] : look.spells) {
    if (spell.stage == Spell::Stage::kStopped)
      with(index, [&](const KnownStream& stream) { hand_overs_.on_stopped(stream.record.id); });
  }
  for (auto& baton : look.batons)
    with(baton.first,
         [&](const KnownStream& stream) { hand_overs_.on_baton(stream.record.id, std::move(baton.second)); });
  for (auto& baton : look.spare_batons) {
    with(baton.first, [&](const KnownStream& stream) {
      watches_.at(stream.record.id).baton = std::move(baton.second);
      bequeath(stream);
    });
  }
  return lateness;
}

void Takeover::bequeath(const KnownStream& stream) {
  const Blob& baton = watches_.at(stream.record.id).baton;
  // On full links, a second copy would delay the beats that a takeover waits for.
  const std::optional<NodeId> second = peer_health_.has_prompt_links() ? stream.second_heir : std::nullopt;
  for (const std::optional<NodeId> heir : {stream.heir, second}) {
    if (heir && baton.size() != 0) unsent_batons_[*heir].states[stream.record.id] = baton;
  }
}

void Takeover::tick(Time now) {
  const Duration gap = now - std::exchange(ticked_at_, now);
  now = awake(now);
  const std::pair before(crew_.health(), crew_.is_relieved());
  const bool has_started = std::ranges::any_of(runs_, [](const auto& run) { return run.second.has_started; });
  const bool is_warm = static_cast<double>(cold_) <= Policy::kMostCold * static_cast<double>(watches_.size());
  peer_health_.tick(gap, now);
  crew_.measure({gap, streams_lateness_, work_, gauges_, is_warm, has_started}, now);
  if (std::pair(crew_.health(), crew_.is_relieved()) != before)
    log_info("this machine is {}", crew_.describe());
  review(now);
}

void Takeover::review(Time now) {
  bool beats = now >= next_beat_;
  for (auto& [node, peer] : peers_) {
    if (!std::exchange(peer.vouches, peer_health_.present(node, now) != nullptr) || peer.vouches) continue;
    for (const Claim& claim : peer.claims) {
      if (watches_.contains(claim.stream)) doubtful_.insert(claim.stream);
    }
    has_news_ = true;
  }
  if (!std::exchange(has_news_, false) && !beats && now < next_vote_) return;
  look_at_shares();
  beats |= consider_doubtful(now);
  hand_overs_.review(now);
  shedding_.review(now);
  if (now >= next_heirs_) name_heirs(now);
  if (beats) send_beats(now);
}

Duration Takeover::hold_up(const Peer& peer, StreamId stream) {
  const auto found = std::ranges::lower_bound(peer.beat.hold_ups, stream, {}, &HoldUp::stream);
  return milliseconds(found != peer.beat.hold_ups.end() && found->stream == stream ? found->ms : 0);
}

Time Takeover::last_progress(StreamId stream, const Watch& watch) const {
  Time last = Time::min();
  bool is_stranded = !watch.claimants.empty() && peer_health_.has_prompt_links();
  for (const NodeId node : watch.claimants) {
    const Duration held_up = hold_up(peers_.at(node), stream);
    last = std::max(last, peer_health_.heard_at(node) - held_up);
    is_stranded &= held_up >= Policy::kLongestDelay && peer_health_.is_shunned(node);
  }
  return is_stranded ? last : std::max(last, watch.progress_at);
}

bool Takeover::consider_doubtful(Time now) {
  bool is_urgent = false;
  next_vote_ = Time::max();
  std::erase_if(doubtful_, [&](StreamId id) {
    KnownStream& stream = streams_.all.at(id);
    Watch& watch = watches_.at(id);
    is_urgent |= consider(stream, watch, now);
    const bool is_sure =
        stream.spell || watch.is_done || std::ranges::any_of(watch.claimants, [&](NodeId node) {
          return peers_.at(node).vouches && hold_up(peers_.at(node), id) == Duration();
        });
    SG_CHECK(!is_sure || !watch.votes);
    return is_sure;
  });
  return is_urgent;
}

bool Takeover::consider(KnownStream& stream, Watch& watch, Time now) {
  const Time last = last_progress(stream.record.id, watch);
  const bool is_orphan = !watch.claimants.empty() && std::ranges::all_of(watch.claimants, [&](NodeId node) {
    return peer_health_.is_silent(node, now);
  });
  const Duration patience = std::max(is_orphan ? Policy::kSilence : peer_health_.patience(),
                                     stream.has_started || !watch.heir ? Duration() : Policy::kWhileOpening);
  const bool votes = stream.is_placed && !stream.spell && watch.committed && !watch.is_done &&
                     (now >= last + patience || (watch.claimants.empty() && last <= watch.closed_at));
  if (now < last + patience) next_vote_ = std::min(next_vote_, last + patience);
  const bool is_new = votes && !watch.votes;
  watch.votes = votes;
  // Before the clocks start, a bid harms nobody. So a job opens in a cluster that is being upgraded, too.
  const StreamRecord& record = stream.record;
  const bool needs_votes = stream.has_started || watch.heir || record.replicas.front() != self_;
  if (!votes || (needs_votes && 2 * count_votes(record, now) <= record.replicas.size())) {
    watch.outvoted_since.reset();
    return is_new;
  }
  watch.outvoted_since = watch.outvoted_since.value_or(now);
  if (!stream.may_be_taken() || now < *watch.outvoted_since + turns_before(stream, watch, now)) return is_new;
  log_debug("bidding for {}", record.name);
  if (watch.baton.size() != 0) stream.share->pass(record.job_stream, std::exchange(watch.baton, {}));
  streams_.bid(stream, last + stalled_, now);
  watch.heir = self_;
  watch.votes = false;
  watch.outvoted_since.reset();
  return true;
}

size_t Takeover::count_votes(const StreamRecord& stream, Time now) const {
  return std::ranges::count_if(stream.replicas, [&](NodeId node) {
    return node == self_ || (peer_health_.present(node, now) != nullptr &&
                             std::ranges::binary_search(peers_.at(node).beat.votes, stream.id));
  });
}

Duration Takeover::turns_before(const KnownStream& stream, const Watch& watch, Time now) const {
  const StreamRecord& record = stream.record;
  const NodeId heir = watch.heir.value_or(record.replicas.front());
  const auto rank = [&](NodeId node, Health health) {
    return std::tuple(!watch.heir && health >= Health::kLate, node != heir, health, node != watch.second_heir,
                      checksum({}, record.id << 20 ^ node));
  };
  Duration turns{};
  for (const NodeId node : record.replicas) {
    if (node == self_ || std::ranges::count(watch.claimants, node) != 0) continue;
    const Vitals* const vitals = peer_health_.present(node, now);
    if (vitals != nullptr && vitals->is_ready(record.job_run)) {
      if (rank(node, vitals->health) < rank(self_, crew_.health()))
        turns += (stream.has_started ? Policy::kTurn : Policy::kWhileOpening) + peer_health_.patience() -
                 Policy::kPatience;
    } else if (!watch.heir && node == heir &&
               (vitals == nullptr || std::ranges::count(vitals->forgone, record.job_run) == 0)) {
      turns += vitals != nullptr && !stream.has_started ? Policy::kTurnOfALoader : Policy::kTurnOfAStarter;
    }
  }
  return turns;
}

void Takeover::name_heirs(Time now) {
  next_heirs_ = now + std::max(Policy::kNameHeirsEvery, Policy::kRestPerHeir * std::ssize(streams_.held));
  // A bid may fail while replicas load their models. It is then made again from the same place.
  std::vector<KnownStream*> held;
  std::ranges::copy_if(streams_.held, std::back_inserter(held), &KnownStream::has_started);
  // The largest first, each to whoever would have least. What they have now counts half, since one that has
  // nothing must not get them all to catch up with at once.
  std::ranges::stable_sort(held, std::greater(), &KnownStream::work);
  const double steady = Policy::kUnsteady.at(crew_.gauge().least_jitter_ms());
  std::map<NodeId, double> bequeathed;
  std::vector<std::tuple<Health, double, NodeId, const Vitals*>> others;
  for (KnownStream* const stream : held) {
    others.clear();
    for (const NodeId node : stream->record.replicas) {
      const Vitals* const vitals = peer_health_.present(node, now);
      if (vitals != nullptr && vitals->is_ready(stream->record.job_run))
        others.emplace_back(vitals->health, vitals->plea, node, vitals);
    }
    // One that isn't fit inherits too if every commit would then wait for it, unless it stalls even now. This
    // machine may only pause, and the streams would be left there.
    std::ranges::sort(others);
    while (others.size() > 1 && std::get<Health>(others.back()) != Health::kFit &&
           (others.size() > stream->record.replicas.size() / 2 + 1 ||
            std::get<const Vitals*>(others.back())->lateness.machine > Policy::kKeepingUp))
      others.pop_back();
    std::tuple best(true, HUGE_VAL, self_);
    for (const auto& [health, plea, node, vitals] : others)
      best = std::min(best, {stream->is_fragile && vitals->jitter_ms > steady,
                             (bequeathed[node] + stream->work + vitals->work / 2) / vitals->capacity, node});
    const std::optional<NodeId> heir = others.empty() ? std::nullopt : std::optional(std::get<NodeId>(best));
    if (std::exchange(stream->heir, heir) != heir) {
      streams_.have_new_claims = true;
      bequeath(*stream);
    }
    bequeathed[std::get<NodeId>(best)] += stream->work;
  }
  name_second_heirs(held, std::move(bequeathed), now);
}

void Takeover::name_second_heirs(const std::vector<KnownStream*>& held, std::map<NodeId, double> bequeathed,
                                 Time now) {
  std::map<std::optional<NodeId>, std::map<NodeId, double>> in_place_of;
  for (KnownStream* const stream : held) {
    std::map<NodeId, double>& more = in_place_of[stream->heir];
    std::pair<double, std::optional<NodeId>> best(HUGE_VAL, std::nullopt);
    for (const NodeId node : stream->record.replicas) {
      const Vitals* const vitals = peer_health_.present(node, now);
      if (node == stream->heir || vitals == nullptr || !vitals->is_ready(stream->record.job_run)) continue;
      best = std::min(
          best, {(bequeathed[node] + more[node] + stream->work + vitals->work / 2) / vitals->capacity, node});
    }
    if (std::exchange(stream->second_heir, best.second) != best.second) {
      streams_.have_new_claims = true;
      bequeath(*stream);
    }
    if (best.second) more[*best.second] += stream->work;
  }
}

void Takeover::make_claims() {
  std::vector<KnownStream*> held = streams_.held;
  std::ranges::sort(held, {}, [](const KnownStream* stream) { return stream->record.id; });
  for (auto& [node, peer] : peers_) peer.own_claims.clear();
  for (const KnownStream* const stream : held) {
    const Claim claim{stream->record.id, stream->heir.value_or(self_), stream->second_heir};
    Watch& watch = watches_.at(claim.stream);
    std::tie(watch.heir, watch.second_heir) = std::tie(claim.heir, claim.second_heir);
    for (const NodeId node : stream->record.replicas) {
      if (node != self_) peers_.at(node).own_claims.push_back(claim);
    }
  }
  for (auto& [node, peer] : peers_) {
    const uint64_t sum = checksum(pack(peer.own_claims));
    if (std::exchange(peer.own_sum, sum) != sum) peer.beat.known_sum = 0;
  }
}

std::vector<RunTag> Takeover::ready_runs() const {
  std::vector<RunTag> ready;
  for (const auto& [tag, run] : runs_) {
    if (run.share != nullptr) ready.push_back(tag);
  }
  return ready;
}

void Takeover::send_beats(Time now) {
  next_beat_ = now + Policy::kBeat - Policy::kTick / 2;
  if (std::exchange(streams_.have_new_claims, false)) make_claims();
  std::map<NodeId, Beat> beats;
  for (const StreamId id : doubtful_) {
    if (!watches_.at(id).votes) continue;
    for (const NodeId node : streams_.all.at(id).record.replicas) beats[node].votes.push_back(id);
  }
  for (const KnownStream* const stream : streams_.held) {
    const Duration waited = std::min(stream->spell->waited, Policy::kLongestDelay);
    const std::vector<NodeId>& replicas = stream->record.replicas;
    const bool may_hand_over = waited < Policy::kLongestDelay && peer_health_.has_prompt_links();
    // Its heir's bid would meet its successor's, and each might win an end.
    const bool is_to_blame =
        crew_.health() == Health::kShunned && !may_hand_over && !hand_overs_.is_accepted(stream->record.id);
    if (waited < Policy::kBeat) continue;
    const bool tells_all = is_to_blame || !peer_health_.has_majority_of(replicas, now);
    const bool is_stuck =
        stream->spell->stage != Spell::Stage::kBidding && stream->spell->waited >= Policy::kStuckAfter;
    for (const NodeId node : replicas) {
      const Vitals* const vitals = is_stuck ? peer_health_.present(node, now) : nullptr;
      if (tells_all || (vitals != nullptr && vitals->lateness.worst() < Policy::kKeepingUp))
        beats[node].hold_ups.push_back({stream->record.id, static_cast<uint32_t>(waited / milliseconds(1))});
    }
  }
  work_ = hand_overs_.work();
  for (const auto& [node, peer] : peers_) {
    Beat& beat = beats[node];
    std::ranges::sort(beat.hold_ups, {}, &HoldUp::stream);
    std::tie(beat.claims_sum, beat.known_sum) = std::tie(peer.own_sum, peer.claims_sum);
    if (peer.beat.known_sum != peer.own_sum) beat.claims = peer.own_claims;
    beat.vitals = crew_.vitals_for(node, now);
    beat.vitals.work = work_;
    beat.vitals.ready = ready_runs();
    beat.vitals.forgone = forgone_;
    send_(node, std::move(beat));
  }
}

}  // namespace seamgrid
