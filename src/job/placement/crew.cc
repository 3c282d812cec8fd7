#include "job/placement/crew.h"

#include <algorithm>
#include <array>

#include "base/error.h"

namespace seamgrid {

using Policy = TakeoverPolicy;

void Crew::measure(const Sample& sample, Time now) {
  busy_ = sample.node.busy;
  gauge_.measure({sample.gap, sample.streams, sample.node.write_time, sample.counts}, health_, now);
  relief_.step(sample.gap, busy_, sample.work, now);
  if (!gauge_.usual()) {
    majority_since_ = now;
    if (health_ == Health::kFit) health_ = Health::kProving;
    return;
  }
  compare_speeds(sample, now);
  if (relief_.is_late()) late_until_ = now;
  const bool is_proven =
      now >= majority_since_ + Policy::kProving && (sample.is_warm || health_ == Health::kFit);
  health_ = relief_.share() == 0                    ? Health::kShunned
            : now < late_until_ + Policy::kPatience ? Health::kLate
            : is_proven                             ? Health::kFit
                                                    : Health::kProving;
  SG_CHECK(capacity() > 0);
}

void Crew::compare_speeds(const Sample& sample, Time now) {
  std::vector<double> speeds;
  for (const auto& [node, vitals] : peers_.present_mates(now)) {
    if (vitals->speed > 0) speeds.push_back(vitals->speed);
  }
  if (speed_ > 0 || speeds.empty()) speeds.push_back(speed_ > 0 ? speed_ : sample.node.speed);
  std::ranges::sort(speeds);
  const double usual = usual_speed_ = speeds[speeds.size() / 2];
  if (!(usual > 0)) return;
  // One that is too idle to tell is taken for usual, by and by.
  const bool tells = sample.node.speed > 0;
  speed_ = std::lerp(tells ? sample.node.speed : usual, speed_ > 0 ? speed_ : usual,
                     Policy::fading(sample.gap, tells ? Policy::kSpeedMemory : Policy::kIdleSpeedMemory));
  const double tolerance = std::log(Policy::kSpeedStep) / (relative_speed_ == 1 ? 1 : 2);
  relative_speed_ = std::abs(std::log(speed_ / usual)) < tolerance ? 1 : speed_ / usual;
}

double Crew::even_share(double own_work, Time now) const {
  double work = own_work;
  double capacities = capacity();
  for (const auto& [node, vitals] : peers_.present_mates(now)) {
    work += vitals->work;
    capacities += vitals->health != Health::kShunned ? vitals->capacity : 0;
  }
  return work * capacity() / capacities;
}

bool Crew::wants_room(Time now) const {
  const size_t helpers = std::ranges::count_if(peers_.present_mates(now), [](const auto& mate) {
    return mate.second->health != Health::kShunned && !mate.second->is_relieved;
  });
  return busy_ >= (helpers + 1 < peers_.cell_size() ? Policy::kStrained : Policy::kFull);
}

bool Crew::is_a_better_place(const Vitals& peer) const {
  if (peer.health != Health::kLate) return peer.health == Health::kFit;
  return peer.is_relieved || Policy::kLate.at(peer.lateness.worst()) < gauge_.own().worst();
}

bool Crew::welcomes(NodeId peer, RunTag run, Time now) const {
  const Vitals* const vitals = peers_.present(peer, now);
  const bool wants_help = is_relieved() || is_busy() || gauge_.own().streams > Policy::kKeepingUp;
  return vitals != nullptr && is_a_better_place(*vitals) && vitals->is_ready(run) &&
         peers_.has_served_probation(peer, wants_help, now);
}

Vitals Crew::vitals_for(NodeId peer, Time now) const {
  return {.health = health_,
          .lateness = gauge_.own(),
          .sent_us = now.time_since_epoch() / std::chrono::microseconds(1),
          .echo_us = peers_.echo_for(peer, now),
          .record = gauge_.own().worst(),
          .capacity = capacity_to_take(),
          .speed = speed_,
          .jitter_ms = gauge_.jitter_ms(),
          .usual_speed = usual_speed_,
          .busy = busy_,
          .plea = relief_.plea(),
          .is_relieved = is_relieved()};
}

std::string Crew::describe() const {
  constexpr std::array kNames{"fit", "yet to prove fit", "late", "late, and shunned"};
  const Lateness usual = gauge_.usual().value_or(Lateness{});
  return fmt::format(
      "{}, with {:.0f}% of a share. Its own lateness is {:.2f} and its streams' {:.2f}, where {:.2f} and "
      "{:.2f} are usual. Its "
      "wake-ups take {:.2f} ms, and its units are {:.0f}% busy",
      kNames.at(size_t(health_)), 100 * relief_.share(), gauge_.own().machine, gauge_.own().streams,
      usual.machine, usual.streams, gauge_.jitter_ms(), 100 * busy_);
}

}  // namespace seamgrid
