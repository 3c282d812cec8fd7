#include "job/gap_threads.h"

#include "job/policy.h"

namespace seamgrid {

std::shared_ptr<GapThreads> UsersGapThreads::of(const std::string& user) {
  std::shared_ptr<GapThreads> threads = users_[user].threads.lock();
  if (!threads) users_[user] = {threads = std::make_shared<GapThreads>(room_of(user))};
  return threads;
}

std::map<std::string, double> UsersGapThreads::limit(const std::map<std::string, double>& cores) {
  const Time now = Clock::now();
  std::map<std::string, double> taken;
  for (auto& [name, user] : users_) {
    const std::shared_ptr<GapThreads> threads = user.threads.lock();
    if (!threads || now == user.noted_at) continue;
    threads->budget.set_cores(cores.contains(name) ? cores.at(name) : INFINITY);
    const double total = threads->budget.cpu_seconds();
    const double passed = to_seconds(now - std::exchange(user.noted_at, now));
    taken[name] = user.cores =
        std::lerp((total - std::exchange(user.cpu_seconds, total)) / passed, user.cores,
                  std::exp2(-passed / to_seconds(JobPolicy::kShareHalfLife)));
  }
  return taken;
}

}  // namespace seamgrid
