#include "job/takeover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "base/overloaded.h"
#include "job/takeover_policy.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;
using std::chrono::milliseconds;

}  // namespace

Takeover::Takeover(NodeId self, SendTakeoverMail send, Time now)
    : self_(self), send_(std::move(send)), crew_(self, now), ticked_at_(now), called_at_(now) {}

Time Takeover::awake(Time now) {
  SG_CHECK(now >= called_at_);
  stalled_ += std::max(now - std::exchange(called_at_, now) - Policy::kBeat, Duration());
  return now - stalled_;
}

void Takeover::follow(const std::vector<StreamRecord>& streams, std::map<RunTag, Run> runs, Time now) {
  now = awake(now);
  runs_ = std::move(runs);
  for (auto& [id, stream] : streams_) stream.is_placed = false;
  for (const StreamRecord& record : streams) {
    KnownStream& stream = streams_[record.id];
    stream.record = record;
    stream.is_placed = std::ranges::count(record.replicas, self_) != 0;
    watches_.try_emplace(record.id, Watch{.progress_at = now});
  }
  std::erase_if(streams_, [&](const auto& each) {
    return !runs_.contains(each.second.record.job_run) || (!each.second.is_placed && !each.second.spell);
  });
  std::erase_if(watches_, [&](const auto& each) { return !streams_.contains(each.first); });
  std::set<NodeId> peers;
  for (auto& [id, stream] : streams_) {
    const Run& run = runs_.at(stream.record.job_run);
    if (std::exchange(stream.share, run.share) != run.share) {
      stream.work = run.share != nullptr ? run.share->expected_work(stream.record.job_stream) : 0;
      stream.spell.reset();
    }
    if (std::exchange(stream.has_started, run.has_started) != run.has_started) stream.moved_at = now;
    peers.insert(stream.record.replicas.begin(), stream.record.replicas.end());
  }
  peers.erase(self_);
  crew_.set_peers(peers);
  look_at_shares();
  hand_overs_.review(now);
  SG_CHECK(watches_.size() == streams_.size());
}

void Takeover::on_replica(StreamId stream, Round committed, bool is_done, Duration unused, Time now) {
  now = awake(now);
  const auto found = watches_.find(stream);
  if (found == watches_.end()) return;
  Watch& watch = found->second;
  const bool has_grown = std::exchange(watch.committed, committed) < committed;
  watch.is_done = is_done;
  // Rounds count only with a client's word, since replicas also copy them from each other. A client that
  // claims nothing is a generator of an older release, or one whose beats don't come here.
  const Time used_at = now - unused;
  if ((has_grown || watch.claims.empty()) && used_at > watch.closed_at + Policy::kClientsSpeakEvery)
    watch.progress_at = std::max(watch.progress_at, used_at);
}

void Takeover::on_mail(NodeId from, const TakeoverMail& mail, Time now) {
  now = awake(now);
  std::visit(Overloaded{[&](const Beat& beat) { on_beat(from, beat, now); },
                        [&](const SpareBaton& spare) {
                          if (watches_.contains(spare.stream)) watches_.at(spare.stream).baton = spare.state;
                        },
                        [&](const auto& step) { hand_overs_.on_mail(from, step, now); }},
             mail);
}

void Takeover::on_beat(NodeId from, const Beat& beat, Time now) {
  crew_.on_vitals(from, beat.vitals, now);
  const Beat before = std::exchange(beats_[from], beat);
  has_news_ |= before.votes != beat.votes;
  for (const Claim& claim : before.claims) {
    const auto watch = watches_.find(claim.stream);
    if (watch == watches_.end() || std::ranges::binary_search(beat.claims, claim.stream, {}, &Claim::stream))
      continue;
    watch->second.end_claim(from);
  }
  for (const Claim& claim : beat.claims) {
    const auto watch = watches_.find(claim.stream);
    if (watch == watches_.end()) continue;
    const Duration stalled = milliseconds(claim.stalled_ms);
    watch->second.claims[from] = {now - stalled, stalled >= Policy::kPatience};
    if (stalled < Policy::kPatience) watch->second.heir = claim.heir;
  }
}

void Takeover::on_down(NodeId node, Time now) {
  now = awake(now);
  crew_.on_down(node, now);
  hand_overs_.on_down(node);
  beats_.erase(node);
  for (auto& [id, watch] : watches_) {
    if (watch.end_claim(node)) watch.closed_at = now;
  }
  has_news_ = true;
}

void Takeover::look_at_shares() {
  std::map<RunTag, Share::Look> looks;
  for (const auto& [tag, run] : runs_) {
    if (run.share != nullptr) looks[tag] = run.share->look();
  }
  double lateness = 0;
  size_t clocked = 0;
  for (auto& [id, stream] : streams_) {
    if (stream.share == nullptr) continue;
    Share::Look& look = looks.at(stream.record.job_run);
    const uint32_t index = stream.record.job_stream;
    const auto spell = look.spells.find(index);
    stream.spell = spell != look.spells.end() ? std::optional(spell->second) : std::nullopt;
    stream.is_resting = look.resting.contains(index);
    if (look.prepared.contains(index)) hand_overs_.on_prepared(id);
    if (stream.spell && stream.spell->stage == Spell::Stage::kStopped) hand_overs_.on_stopped(id);
    if (auto baton = look.batons.extract(index)) hand_overs_.on_baton(id, std::move(baton.mapped()));
    // A machine that is late has better uses for its link.
    const NodeId heir = watches_.at(id).heir.value_or(self_);
    if (auto baton = look.spare_batons.extract(index);
        baton && heir != self_ && crew_.health() < Health::kLate)
      send_(heir, SpareBaton{id, std::move(baton.mapped())});
    if (!stream.spell || !stream.spell->behind) continue;
    lateness += Crew::lateness_of(*stream.spell->behind, Policy::kPromptCommit);
    ++clocked;
  }
  streams_lateness_ = lateness / static_cast<double>(std::max<size_t>(clocked, 1));
}

void Takeover::tick(Time now) {
  const Duration gap = now - std::exchange(ticked_at_, now);
  now = awake(now);
  const Health before = crew_.health();
  const bool has_started = std::ranges::any_of(runs_, [](const auto& run) { return run.second.has_started; });
  crew_.measure({gap, streams_lateness_, disk_is_stalled_, has_started}, now);
  if (crew_.health() != before) spdlog::info("this machine is {}", crew_.describe(now));
  bool beats = now >= next_beat_;
  if (!std::exchange(has_news_, false) && !beats) return;
  look_at_shares();
  for (auto& [id, stream] : streams_) beats |= consider(stream, watches_.at(id), now);
  hand_overs_.review(now);
  if (now >= next_heirs_) name_heirs(now);
  if (beats) send_beats(now);
}

bool Takeover::Watch::end_claim(NodeId node) {
  const auto ended = claims.extract(node);
  if (ended) progress_at = std::max(progress_at, ended.mapped().progress_at);
  return !ended.empty();
}

Time Takeover::last_progress(const Watch& watch) {
  // New rounds don't make up for a generator's own word that the stream is held up.
  const bool is_withheld = !watch.claims.empty() && std::ranges::all_of(watch.claims, [](const auto& claim) {
    return claim.second.is_withheld;
  });
  Time last = is_withheld ? Time::min() : watch.progress_at;
  for (const auto& [node, claim] : watch.claims) last = std::max(last, claim.progress_at);
  return last;
}

bool Takeover::consider(KnownStream& stream, Watch& watch, Time now) {
  if (stream.spell) watch.progress_at = now;
  const Time last = last_progress(watch);
  const Duration patience = stream.has_started || !watch.heir ? Policy::kPatience : Policy::kWhileOpening;
  const bool votes = stream.is_placed && !stream.spell && watch.committed && !watch.is_done &&
                     (now >= last + patience || (watch.claims.empty() && last <= watch.closed_at));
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
  spdlog::debug("bidding for {}", record.name);
  if (watch.baton.size() != 0) stream.share->pass(record.job_stream, std::exchange(watch.baton, {}));
  stream.bid(last + stalled_, now);
  watch.heir = self_;
  watch.votes = false;
  return true;
}

size_t Takeover::count_votes(const StreamRecord& stream, Time now) const {
  return std::ranges::count_if(stream.replicas, [&](NodeId node) {
    return node == self_ || (crew_.present(node, now) != nullptr &&
                             std::ranges::binary_search(beats_.at(node).votes, stream.id));
  });
}

Duration Takeover::turns_before(const KnownStream& stream, const Watch& watch, Time now) const {
  const StreamRecord& record = stream.record;
  const NodeId heir = watch.heir.value_or(record.replicas.front());
  const auto rank = [&](NodeId node, Health health) {
    return std::tuple(!watch.heir && health >= Health::kLate, node != heir, health,
                      checksum({}, record.id << 20 ^ node));
  };
  Duration turns{};
  for (const NodeId node : record.replicas) {
    if (node == self_ || watch.claims.contains(node)) continue;
    const Vitals* const vitals = crew_.present(node, now);
    if (vitals != nullptr && vitals->is_ready(record.job_run)) {
      if (rank(node, vitals->health) < rank(self_, crew_.health()))
        turns += stream.has_started ? Policy::kTurn : Policy::kWhileOpening;
    } else if (!watch.heir && node == heir) {
      turns += vitals != nullptr && !stream.has_started ? Policy::kTurnOfALoader : Policy::kTurnOfAStarter;
    }
  }
  return turns;
}

void Takeover::name_heirs(Time now) {
  next_heirs_ = now + Policy::kNameHeirsEvery;
  std::vector<const KnownStream*> held;
  for (const auto& [id, stream] : streams_) {
    // A bid may fail while replicas load their models. It is then made again from the same place.
    if (stream.spell && stream.has_started) held.push_back(&stream);
  }
  // The largest first, each to whoever would have least. What they have now counts half, since one that has
  // nothing must not get them all to catch up with at once.
  std::ranges::stable_sort(held, std::greater(), &KnownStream::work);
  std::map<NodeId, double> bequeathed;
  std::vector<std::tuple<Health, double, NodeId, const Vitals*>> others;
  for (const KnownStream* stream : held) {
    others.clear();
    for (const NodeId node : stream->record.replicas) {
      const Vitals* const vitals = crew_.present(node, now);
      if (vitals != nullptr && vitals->is_ready(stream->record.job_run))
        others.emplace_back(vitals->health, vitals->record, node, vitals);
    }
    // One that isn't fit inherits too if every commit would then wait for it.
    std::ranges::sort(others);
    while (others.size() > stream->record.replicas.size() / 2 + 1 &&
           std::get<Health>(others.back()) != Health::kFit)
      others.pop_back();
    std::pair best(HUGE_VAL, self_);
    for (const auto& [health, record, node, vitals] : others)
      best = std::min(best, {(bequeathed[node] + stream->work + vitals->work / 2) / vitals->capacity, node});
    const NodeId heir = best.second;
    watches_.at(stream->record.id).heir = heir;
    bequeathed[heir] += stream->work;
  }
}

void Takeover::send_beats(Time now) {
  next_beat_ = now + Policy::kBeat - Policy::kTick / 2;
  std::map<NodeId, Beat> beats;
  for (const auto& [id, stream] : streams_) {
    const Watch& watch = watches_.at(id);
    const std::vector<NodeId>& replicas = stream.record.replicas;
    if (watch.votes) {
      for (const NodeId node : replicas) beats[node].votes.push_back(id);
    }
    if (!stream.spell) continue;
    const bool is_to_blame = crew_.is_to_blame() || !crew_.has_majority_of(replicas, now);
    const Duration stalled = is_to_blame ? std::min(stream.spell->waited, Policy::kLongestDelay) : Duration();
    const Claim claim{id, watch.heir.value_or(self_), static_cast<uint32_t>(stalled / milliseconds(1))};
    for (const NodeId node : replicas) beats[node].claims.push_back(claim);
  }
  const double work = hand_overs_.work();
  for (const NodeId peer : crew_.peers()) {
    Beat& beat = beats[peer];
    beat.vitals = crew_.vitals_for(peer, now);
    beat.vitals.work = work;
    for (const auto& [tag, run] : runs_) {
      if (run.share != nullptr) beat.vitals.ready.push_back(tag);
    }
    send_(peer, std::move(beat));
  }
}

}  // namespace seamgrid
