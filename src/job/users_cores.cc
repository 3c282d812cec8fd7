#include "job/users_cores.h"

#include <algorithm>
#include <utility>

#include "job/policy.h"

namespace seamgrid {

std::map<std::string, double> UsersCores::limit(const std::map<std::string, double>& cores) {
  for (const auto& [name, most] : cores) users_.try_emplace(name);
  const Time now = Clock::now();
  std::map<std::string, double> taken;
  for (auto& [name, user] : users_) {
    user.budget.set_cores(cores.contains(name) ? cores.at(name) : INFINITY);
    user.budget.charge(0, now);  // It saves from now on.
    if (now == user.noted_at) continue;
    const double total = user.budget.cpu_seconds();
    const double passed = to_seconds(now - std::exchange(user.noted_at, now));
    taken[name] = user.cores =
        std::lerp((total - std::exchange(user.cpu_seconds, total)) / passed, user.cores,
                  std::exp2(-passed / to_seconds(JobPolicy::kShareHalfLife)));
  }
  return taken;
}

void UsersCores::charge_the_rest(double cpu_seconds) {
  // About what the smallest batches take in all, for what is timed. Any more is the generator's own.
  constexpr double kMostFactor = 10;
  std::map<User*, double> timed;
  double all_timed = 0;
  for (auto& [name, user] : users_) all_timed += timed[&user] = user.budget.cpu_seconds() - user.settled;
  // What is timed is a sample, so it may be too much, and if it is too little some of the rest waits.
  constexpr double kMostWaitingSeconds = 0.05;
  const double factor =
      all_timed > 0 ? std::clamp((cpu_seconds - settled_) / all_timed, 0.0, kMostFactor) : 1;
  settled_ = std::max(settled_ + factor * all_timed, cpu_seconds - kMostWaitingSeconds);
  for (const auto& [user, seconds] : timed) {
    user->budget.charge((factor - 1) * seconds);
    user->settled += factor * seconds;
  }
}

}  // namespace seamgrid
