#include "job/placement/crew.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.h"
#include "job/placement/takeover_policy.h"

namespace seamgrid {
namespace {

using Policy = TakeoverPolicy;
using std::chrono::microseconds;

int64_t to_us(Duration time) { return time / microseconds(1); }

/// `sound_for` includes the `last` probation.
Duration next_probation(Duration last, Duration sound_for) {
  return Policy::kProbation.after(sound_for < last + Policy::kRelapseWithin ? last : Duration());
}

double fading(Duration gap, Duration memory) { return std::exp(-to_seconds(gap) / to_seconds(memory)); }

/// A machine's stalls count only if they are worse than what streams suffer elsewhere.
bool passes(const Lateness& lateness, const Policy::Bound& bound, const Lateness& usual) {
  return lateness.machine > std::max(bound.at(usual.machine), usual.streams) ||
         lateness.streams > bound.at(usual.streams);
}

/// Of the delays to a machine's mates: that within which it has a majority.
Duration of_a_majority(std::vector<Duration> delays) {
  std::ranges::sort(delays);
  return delays.empty() ? Duration() : delays[(delays.size() - 1) / 2];
}

}  // namespace

void Crew::set_peers(const std::map<NodeId, size_t>& peers) {
  SG_CHECK(!peers.contains(self_));
  std::erase_if(peers_, [&](const auto& peer) { return !peers.contains(peer.first); });
  size_t most = 0;
  for (const auto& [node, shared] : peers) most = std::max(most, shared);
  for (const auto& [node, shared] : peers)
    peers_[node].is_mate = double(shared) > Policy::kMatesShare * double(most);
  mates_ = std::ranges::count_if(peers_, [](const auto& peer) { return peer.second.is_mate; });
}

std::vector<NodeId> Crew::peers() const {
  std::vector<NodeId> nodes;
  nodes.reserve(peers_.size());
  for (const auto& [node, peer] : peers_) nodes.push_back(node);
  return nodes;
}

void Crew::on_vitals(NodeId from, const Vitals& vitals, Time now) {
  const auto found = peers_.find(from);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (!peer.vitals) peer.back_at = now;
  const Duration overdue = peer.vitals ? now - peer.heard_at - Policy::kBeat : Duration();
  peer.vitals = vitals;
  if (!peer.is_mate) peer.vitals->capacity *= worth_of(vitals.usual_speed);
  peer.heard_at = peer.stirred_at = now;
  peer.delay = vitals.echo_us ? (now - Time(microseconds(*vitals.echo_us))) / 2 : Duration();
  peer.worst_delay_s = std::max(peer.worst_delay_s,
                                to_seconds(std::min(std::max(overdue, peer.delay), Policy::kLongestDelay)));
}

void Crew::on_down(NodeId node, Time now) {
  const auto found = peers_.find(node);
  if (found == peers_.end() || !found->second.vitals) return;
  Peer& peer = found->second;
  peer = {.is_mate = peer.is_mate, .probation = next_probation(peer.probation, now - peer.back_at)};
}

void Crew::on_rounds(NodeId from, Time came_at, Time now) {
  Time& stirred_at = peers_.at(from).stirred_at;
  if (came_at > stirred_at && !is_silent(from, now)) stirred_at = came_at;
}

bool Crew::is_silent(NodeId node, Time now) const {
  const Peer& peer = peers_.at(node);
  const Duration own =
      std::clamp(Policy::kPatiencePerDelay * from_seconds(peer.worst_delay_s), Policy::kSilence, patience_);
  return now >= peer.stirred_at + (has_prompt_links() ? own : patience_);
}

double Crew::lateness_of(Duration delay, Duration prompt) {
  return std::log2(to_seconds(std::clamp(delay, prompt, Policy::kLongestDelay)) / to_seconds(prompt));
}

Duration Crew::link_delay(Time now) const {
  std::vector<Duration> delays;
  for (const auto& [node, peer] : peers_) {
    if (peer.vitals && peer.is_mate)
      delays.push_back(std::max(peer.delay, now - peer.heard_at - 2 * Policy::kBeat));
  }
  return of_a_majority(std::move(delays));
}

void Crew::set_patience(Duration gap, Time now) {
  const double kept = fading(gap, Policy::kDelayMemory);
  std::vector<Duration> delays;
  for (auto& [node, peer] : peers_) {
    peer.worst_delay_s *= kept;
    if (present_mate(node, now) != nullptr) delays.push_back(from_seconds(peer.worst_delay_s));
  }
  patience_ = std::max(Policy::kPatience, Policy::kPatiencePerDelay * of_a_majority(std::move(delays)));
}

void Crew::measure(const Sample& sample, Time now) {
  set_patience(sample.gap, now);
  const double weight = 1 - fading(sample.gap, Policy::kLatenessMemory);
  const auto add = [&](double& mean, double value) { mean += weight * ((sample.counts ? value : 0) - mean); };
  // What fell due in a stall has waited half of it.
  const Duration stall = std::max((sample.gap - Policy::kTick) / 2, link_delay(now));
  add(lateness_.machine, lateness_of(std::min(stall, Policy::kLongestStall), Policy::kPrompt));
  add(lateness_.streams, sample.streams);
  add(lateness_.disk, lateness_of(std::min(sample.node.write_time, Policy::kDiskStall), Policy::kPrompt));
  busy_ = sample.node.busy;
  if (sample.counts && sample.gap > Duration()) {
    measured_for_ = std::min(measured_for_, Policy::kJitterMemory) + sample.gap;
    const double delay_ms =
        1e3 * to_seconds(std::clamp(sample.gap - Policy::kTick, Duration(), Policy::kTick));
    jitter_ms_ = std::lerp(jitter_ms_, delay_ms, to_seconds(sample.gap) / to_seconds(measured_for_));
    add(recent_jitter_ms_, delay_ms);
    if (recent_jitter_ms_ > Policy::kCrowded.at(least_jitter_ms(now))) crowded_at_ = now;
  }
  record_ = std::max(lateness_.worst(),
                     record_ * fading(sample.gap, std::max(probation_, Policy::kProbation.first)));
  if (const std::optional<Lateness> usual = usual_lateness(now)) {
    const Lateness of_sample{lateness_of(stall, Policy::kPrompt), sample.streams};
    if (health_ != Health::kShunned || passes(of_sample, Policy::kCalm, *usual)) delayed_at_ = now;
    // A first probation counts from the last delay. The means take about as long again to fade.
    if (probation_ == Policy::kProbation.first &&
        now >= std::max(delayed_at_, majority_since_) + probation_) {
      lateness_.machine = std::min(lateness_.machine, usual->machine);
      lateness_.streams = std::min(lateness_.streams, usual->streams);
      late_until_ = std::min(late_until_, delayed_at_);
    }
    has_slow_disk_ = lateness_.disk > (has_slow_disk_ ? Policy::kLate : Policy::kSlowDisk).at(usual->disk);
    judge(*usual, take_census(now), sample, now);
    compare_speeds(sample, now);
  } else {
    majority_since_ = now;
    if (health_ == Health::kFit) health_ = Health::kProving;
  }
  SG_CHECK(health_ != Health::kFit || now >= majority_since_ + Policy::kProving);
}

std::optional<Lateness> Crew::usual_lateness(Time now, Rank rank) const {
  std::vector<Lateness> all{lateness_};
  bool any_is_shunned = health_ == Health::kShunned;
  std::vector<Lateness> working(any_is_shunned ? 0 : 1, lateness_);
  for (const auto& [node, peer] : peers_) {
    const Vitals* const vitals = present_mate(node, now);
    if (vitals == nullptr) continue;
    all.push_back(vitals->lateness);
    any_is_shunned |= vitals->health == Health::kShunned;
    if (vitals->health != Health::kShunned && vitals->work > 0) working.push_back(vitals->lateness);
  }
  if (2 * all.size() <= mates_ + 1) return std::nullopt;
  const auto median = [&](std::vector<Lateness>& some, double Lateness::*part) {
    const auto middle =
        some.begin() + std::ssize(some) / 2 - (rank == Rank::kBetter && some.size() >= 4 ? 1 : 0);
    std::ranges::nth_element(some, middle, {}, part);
    return (*middle).*part;
  };
  const double machine = median(all, &Lateness::machine);
  const double disk = median(all, &Lateness::disk);
  // Where few have streams, the other two tell what theirs would be at the least.
  const double streams =
      median(working.size() >= (any_is_shunned ? 2 : 3) ? working : all, &Lateness::streams);
  return Lateness{machine, std::max({streams, machine, disk}), disk};
}

void Crew::compare_speeds(const Sample& sample, Time now) {
  std::vector<double> speeds;
  for (const auto& [node, peer] : peers_) {
    const Vitals* const vitals = present_mate(node, now);
    if (vitals != nullptr && vitals->speed > 0) speeds.push_back(vitals->speed);
  }
  if (speed_ > 0 || speeds.empty()) speeds.push_back(speed_ > 0 ? speed_ : sample.node.speed);
  std::ranges::sort(speeds);
  const double usual = usual_speed_ = speeds[speeds.size() / 2];
  if (!(usual > 0)) return;
  // One that is too idle to tell is taken for usual, by and by.
  const bool tells = sample.node.speed > 0;
  speed_ = std::lerp(tells ? sample.node.speed : usual, speed_ > 0 ? speed_ : usual,
                     fading(sample.gap, tells ? Policy::kSpeedMemory : Policy::kIdleSpeedMemory));
  const double tolerance = std::log(Policy::kSpeedStep) / (relative_speed_ == 1 ? 1 : 2);
  relative_speed_ = std::abs(std::log(speed_ / usual)) < tolerance ? 1 : speed_ / usual;
}

Crew::Census Crew::take_census(Time now) const {
  Census census{.spare = -static_cast<int>((mates_ + 1) / 2), .busy = busy_};
  for (const auto& [node, peer] : peers_) {
    const Vitals* const vitals = present_mate(node, now);
    if (vitals == nullptr) continue;
    ++census.spare;
    census.working += vitals->health != Health::kShunned ? 1 : 0;
    census.busy += vitals->busy;
    census.stalling += vitals->lateness.machine > Policy::kCalm.plus ? 1 : 0;
    const int before = node < self_ ? 1 : 0;
    if (vitals->health == Health::kFit) {
      ++census.fit;
    } else if (vitals->health == Health::kLate) {
      census.late_before += before;
      census.latest = std::max(census.latest, vitals->lateness.worst());
    } else if (vitals->health == Health::kShunned) {
      ++census.shunned;
      census.shunned_before += before;
      census.least_record = std::min(census.least_record, vitals->record);
    }
  }
  return census;
}

void Crew::judge(const Lateness& usual, const Census& census, const Sample& sample, Time now) {
  // Three of five may stall at once. A commit then waits for the quickest of them, and their own streams for
  // each. Only its own stalls tell, since full machines' streams are late too.
  const bool is_among_most =
      census.spare >= 2 && census.busy < Policy::kFull * census.fit && census.stalling >= census.spare &&
      lateness_.machine > Policy::kFarBehind.at(usual_lateness(now, Rank::kBetter)->machine);
  const bool is_late = is_among_most || passes(lateness_, Policy::kLate, usual);
  const bool is_far_behind = is_among_most || passes(lateness_, Policy::kFarBehind, usual);
  is_only_full_ = (is_only_full_ || !is_late) && lateness_.machine < Policy::kLate.at(usual.machine) &&
                  sample.work * (1 - Policy::kSlack) > even_share(sample.work, now);
  const bool has_room = others_have_room(usual, census, now) && !is_only_full_;
  // Freed, it would get no streams and only lose its place.
  const bool stutters = is_late && lateness_.machine > Policy::kKeepingUp;
  (is_late ? late_until_ : late_since_) = now;
  if (health_ != Health::kShunned || (!stutters && is_freed(usual, census, now))) {
    if (health_ == Health::kShunned) freed_at_ = now;
    const bool is_proven =
        now >= majority_since_ + Policy::kProving && (sample.is_warm || health_ == Health::kFit);
    health_ = now < late_until_ + Policy::kPatience ? Health::kLate
              : is_proven                           ? Health::kFit
                                                    : Health::kProving;
  }
  // After two beats it has heard of any other that wants the same place.
  const int extra = is_among_most ? 1 : 0;
  const bool has_place = now >= late_since_ + 2 * Policy::kBeat && census.fit >= Policy::kFewest &&
                         2 * (census.fit + extra) > static_cast<int>(mates_) + 1 &&
                         census.shunned + census.late_before < census.spare + extra;
  Lateness incurable = lateness_;
  incurable.streams -= Policy::kCuredByAShare * (vigour_ - Policy::kLeastVigour);
  const bool is_worth_it =
      has_room && (is_among_most || passes(incurable, Policy::kFarBehind, usual) ||
                   census.busy < (is_crowded(now) ? Policy::kStrained : Policy::kBusy) * census.fit);
  if (health_ == Health::kLate && has_place && is_worth_it) {
    health_ = Health::kShunned;
    probation_ = next_probation(probation_, probation_ + (now - freed_at_));
  }
  was_far_behind_ = health_ == Health::kShunned && (was_far_behind_ || is_far_behind);
  is_to_blame_ =
      health_ == Health::kShunned || (is_late && is_worth_it && usual.streams < Policy::kKeepingUp);

  const bool is_wanted = census.busy >= Policy::kBusy * census.fit;
  if (is_wanted && was_far_behind_) {
    vigour_ = Policy::kLeastVigour;
  } else if (is_wanted && is_late && has_room) {
    vigour_ = std::max(vigour_ * fading(sample.gap, Policy::kVigourFalls), Policy::kLeastVigour);
  } else if (probation_ == Policy::kProbation.first && now < freed_at_ + Policy::kRelapseWithin &&
             late_until_ < freed_at_ && !passes(lateness_, Policy::kCalm, usual)) {
    // Its only fault so far has passed.
    vigour_ = std::min(vigour_ / fading(sample.gap, Policy::kVigourFalls), 1.0);
  } else {
    vigour_ =
        std::min(vigour_ / fading(sample.gap, usual.streams > Policy::kOverloaded ? Policy::kLatenessMemory
                                                                                  : Policy::kVigourReturns),
                 1.0);
  }
}

bool Crew::others_have_room(const Lateness& usual, const Census& census, Time now) {
  if (health_ == Health::kShunned || census.shunned != 0) saw_shunned_at_ = now;
  if (all_are_needed(now)) {
    if (std::max(census.latest, lateness_.streams) >= Policy::kOverloaded) all_needed_at_ = now;
    return false;
  }
  if (usual.streams < Policy::kOverloaded) return true;
  // A stall of all machines, or of their disks, says nothing about room.
  if (now < saw_shunned_at_ + Policy::kRelapseWithin &&
      usual.streams > Policy::kLate.at(std::max(usual.machine, usual.disk))) {
    const bool is_again = now < all_needed_at_ + 4 * all_needed_for_;
    all_needed_for_ = Policy::kAllNeeded.after(is_again ? all_needed_for_ : Duration());
    all_needed_at_ = now;
  }
  return false;
}

bool Crew::is_freed(const Lateness& usual, const Census& census, Time now) const {
  // Without streams, only its wake-ups show that its host is still busy.
  const bool would_relapse = is_crowded(now) || (probation_ > Policy::kProbation.first &&
                                                 jitter_ms_ > Policy::kUnsteady.at(least_jitter_ms(now)));
  const double worse = std::max(Policy::kLate.at(record_), would_relapse ? Policy::kKeepingUp : 0);
  // One more than can be spared stays out only while it is seen to stall.
  const bool is_extra =
      census.spare >= 2 ? census.shunned_before > census.spare ||
                              (census.shunned >= census.spare && lateness_.machine < Policy::kCalm.plus / 2)
                        : census.shunned_before >= census.spare;
  const bool is_needed = usual.streams > worse || is_extra;
  const bool gives_way =
      census.shunned + 1 >= census.spare && census.latest > worse && record_ <= census.least_record;
  const bool is_missed = census.busy > Policy::kStrained * census.working;
  Duration to_serve = would_relapse ? Policy::kProbation.longest : probation_;
  if (is_missed) to_serve = was_far_behind_ ? probation_ / Policy::kShortenedBy : Duration();
  if (is_crowded(now)) to_serve = Policy::kProbation.longest;
  const bool has_served =
      now >= std::max(late_until_, majority_since_) + to_serve && !passes(lateness_, Policy::kCalm, usual);
  return is_needed || gives_way || has_served;
}

bool Crew::wants_room(Time now) const {
  const Census census = take_census(now);
  const bool is_short = census.shunned != 0 || census.spare < static_cast<int>(mates_ / 2);
  return busy_ >= (is_short ? Policy::kStrained : Policy::kFull);
}

double Crew::even_share(double own_work, Time now) const {
  double work = own_work;
  double capacities = capacity();
  for (const auto& [node, peer] : peers_) {
    const Vitals* const vitals = present_mate(node, now);
    if (vitals == nullptr) continue;
    work += vitals->work;
    capacities += vitals->health != Health::kShunned ? vitals->capacity : 0;
  }
  return work * capacity() / capacities;
}

double Crew::least_jitter_ms(Time now) const {
  double least = health_ == Health::kFit ? jitter_ms_ : HUGE_VAL;
  for (const auto& [node, peer] : peers_) {
    const Vitals* const vitals = present_mate(node, now);
    if (vitals != nullptr && vitals->health == Health::kFit && vitals->work > 0)
      least = std::min(least, vitals->jitter_ms);
  }
  return least;
}

std::string Crew::describe(Time now) const {
  constexpr std::array kNames{"fit", "yet to prove fit", "late", "late, and shunned"};
  const Lateness usual = usual_lateness(now).value_or(Lateness{});
  return fmt::format(
      "{}. Its own lateness is {:.2f} and its streams' {:.2f}, where {:.2f} and {:.2f} are usual. Its "
      "wake-ups take {:.2f} ms, and its units are {:.0f}% busy",
      kNames.at(size_t(health_)), lateness_.machine, lateness_.streams, usual.machine, usual.streams,
      jitter_ms_, 100 * busy_);
}

Vitals Crew::vitals_for(NodeId peer, Time now) const {
  Vitals vitals{.health = health_,
                .lateness = lateness_,
                .sent_us = to_us(now.time_since_epoch()),
                .record = record_,
                .capacity = capacity_to_take(),
                .speed = speed_,
                .jitter_ms = jitter_ms_,
                .usual_speed = usual_speed_,
                .busy = busy_};
  if (const Peer& known = peers_.at(peer); known.vitals)
    vitals.echo_us = known.vitals->sent_us + to_us(now - known.heard_at);
  return vitals;
}

const Vitals* Crew::present(NodeId peer, Time now) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || !found->second.vitals) return nullptr;
  return now < found->second.heard_at + patience_ && !is_silent(peer, now) ? &*found->second.vitals : nullptr;
}

bool Crew::welcomes(NodeId peer, RunTag run, Time now) const {
  const Vitals* const vitals = present(peer, now);
  const bool wants_help = health_ == Health::kShunned || is_busy() || lateness_.streams > Policy::kKeepingUp;
  return vitals != nullptr && vitals->health == Health::kFit && vitals->is_ready(run) &&
         now >= peers_.at(peer).back_at + peers_.at(peer).probation / (wants_help ? Policy::kShortenedBy : 1);
}

bool Crew::has_majority_of(const std::vector<NodeId>& nodes, Time now) const {
  const auto is_here = [&](NodeId node) { return node == self_ || present(node, now) != nullptr; };
  return 2 * std::ranges::count_if(nodes, is_here) > std::ssize(nodes);
}

}  // namespace seamgrid
