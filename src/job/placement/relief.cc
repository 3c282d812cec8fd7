#include "job/placement/relief.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid {

using Policy = TakeoverPolicy;

void Relief::step(Duration gap, double busy, double work, Time now) {
  if (!gauge_.usual()) return void(delayed_at_ = now);
  for (const auto& [node, vitals] : peers_.present_mates(now)) busy += vitals->busy;
  cell_busy_ = std::lerp(busy, cell_busy_, Policy::fading(gap, Policy::kLatenessMemory));
  plead(gap, /*is_empty=*/work == 0, now);
  give_way(gap, work, now);
  const double needed = share_needed(work, now);
  const double share = plea_ == 0 ? 1 : std::max(share_left(now), needed);
  // Each change moves streams. An old plea may be met only now, and is then no reason for that.
  if (share < share_ && !is_late_ && work != 0) return;
  if (share == 0 || share == 1 || overloaded_at_ == now || std::abs(share - share_) >= Policy::kShareStep)
    share_ = share;
  SG_CHECK(plea_ == 0 || (plea_ >= Policy::kBusy && plea_ <= Policy::kFullest));
}

void Relief::plead(Duration gap, bool is_empty, Time now) {
  is_late_ = gauge_.stalls() || gauge_.passes(Policy::kLate);
  if (!is_late_) late_since_ = now;
  if ((gauge_.stalls() && gauge_.just_stalled()) || (is_late_ && gauge_.just_passed(Policy::kCalm)))
    delayed_at_ = now;
  if (plea_ == 0) {
    // Its mates' lateness is a beat or two older than its own, and may have the same cause.
    if (now < late_since_ + 2 * Policy::kBeat && !(is_empty && gauge_.is_crowded())) return;
    probation_ = Policy::next_probation(probation_, probation_ + (now - freed_at_));
    plea_ = Policy::kBusy;
    most_busy_ = Policy::kFullest;
  }
  if (is_late_) {
    const double excess = std::max(0.0, gauge_.own().worst() - gauge_.usual()->streams);
    const double rise = Policy::kPleaPerSecond * std::max(0.0, excess - Policy::kTolerated) * to_seconds(gap);
    const double by_degrees =
        std::min(std::max(plea_ + rise, Policy::kBusy + Policy::kPleaAtOnce * excess), Policy::kFull);
    plea_ = std::max(plea_, gauge_.stalls()                    ? Policy::kFullest
                            : gauge_.passes(Policy::kHopeless) ? Policy::kFull
                                                               : by_degrees);
  } else if (!gauge_.is_crowded()) {
    plea_ = std::lerp(Policy::kBusy, plea_, Policy::fading(gap, Policy::kPleaMemory));
    if (now < delayed_at_ + probation_ || gauge_.passes(Policy::kCalm)) return;
    plea_ = 0;
    freed_at_ = now;
  }
}

void Relief::give_way(Duration gap, double work, Time now) {
  const auto mates = peers_.present_mates(now);
  double cell_work = work;
  for (const auto& [node, vitals] : mates) cell_work += vitals->work;
  double latest = 0;
  for (const auto& [node, vitals] : mates) {
    // By its part of the work, since a machine that falls behind leaves its own units idle.
    const bool is_busy = cell_busy_ * vitals->work >= Policy::kBusy * cell_work;
    if (is_busy && vitals->work > work && !vitals->is_relieved)
      latest = std::max(latest, vitals->lateness.streams);
  }
  const Lateness& usual = *gauge_.usual();
  const double excess =
      latest - std::max({Policy::kKeepingUp, gauge_.own().worst(), usual.machine, usual.disk});
  if (share_ == 1 || excess <= 0) {
    most_busy_ = std::lerp(Policy::kFullest, most_busy_, Policy::fading(gap, Policy::kOverloadMemory));
    return;
  }
  const double fall = Policy::kYieldPerSecond * excess * to_seconds(gap);
  most_busy_ = std::max(Policy::kBusy, std::min(most_busy_, plea_) - fall);
  // That mate's own plea then comes before this one.
  if (!gauge_.stalls()) plea_ = std::min(plea_, most_busy_);
}

double Relief::share_needed(double work, Time now) {
  double takers = 0;
  double taken = 0;
  double pleaders = 1;
  for (const auto& [node, vitals] : peers_.present_mates(now)) {
    work += vitals->work;
    pleaders += vitals->is_relieved ? 1 : 0;
    if (vitals->is_relieved || vitals->health == Health::kProving) continue;
    ++takers;
    taken += vitals->work;
  }
  if (takers == 0) return 0;
  // A stall of all machines or disks says nothing about room.
  const Lateness& usual = *gauge_.usual();
  if ((share_ < 1 || pleaders > 1) && taken > 0 && now >= overloaded_at_ + 2 * Policy::kLatenessMemory &&
      usual.streams > std::max(Policy::kOverloaded, Policy::kLate.at(std::max(usual.machine, usual.disk)))) {
    overloaded_at_ = now;
    if (plea_ != 0) probation_ = Policy::kProbation.longest;
    most_work_ = Policy::kBelowOverload * taken / takers;
  }
  if (now >= overloaded_at_ + Policy::kOverloadMemory) return 0;
  return std::clamp((work / most_work_ - takers) / pleaders, 0.0, 1.0);
}

double Relief::share_left(Time now) const {
  const bool stalls = plea_ > Policy::kFull;
  size_t stronger = 0;  // The mates whose pleas come first.
  size_t alike = 1;     // They share what is left over, so that no stream goes back and forth between them.
  size_t takers = 0;
  size_t working = 0;
  size_t present = 0;
  for (const auto& [node, vitals] : peers_.present_mates(now)) {
    if (vitals->health == Health::kProving) continue;
    const bool is_shunned = vitals->health == Health::kShunned;
    const double plea =
        is_shunned && vitals->plea == 0 ? Policy::kFull : vitals->plea;  // As of an earlier release.
    working += is_shunned ? 0 : 1;
    stronger += std::pair(plea, node) > std::pair(plea_, peers_.self()) ? 1 : 0;
    if (plea == 0 || (stalls && plea <= Policy::kFull)) {
      ++takers;
    } else if (stalls || plea <= Policy::kFull) {
      ++alike;
    }
    ++present;
  }
  const size_t majority = peers_.cell_size() / 2 + 1;
  const size_t fewest = stalls ? Policy::kFewest : majority;
  if (present < stronger + fewest) return 1;
  // One whose place it takes has yet to hear of that.
  if (working < fewest) return share_;
  // The weakest pleas beyond those that can be met are takers too.
  for (; takers < fewest; ++takers) --alike;
  const double level = std::min({plea_, most_busy_, takers >= majority ? Policy::kFullest : Policy::kFull});
  return std::clamp((cell_busy_ / level - double(takers)) / double(alike), 0.0, 1.0);
}

}  // namespace seamgrid
