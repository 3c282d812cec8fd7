#include "base/stall_log.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/log.h"
#include "base/thread_cpu_time.h"

namespace seamgrid {

Duration StallLog::longest_from_environment() {
  const char* const text = std::getenv("SEAMGRID_STALL_MS");
  return std::chrono::milliseconds(text != nullptr ? std::clamp(std::strtol(text, nullptr, 10), 0L, 60'000L)
                                                   : 0);
}

StallLog::StallLog(Duration longest) : longest_(longest) {
  if (!is_on()) return;
  schedule_ = Fd(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  before_ = usage();
}

StallLog::Usage StallLog::usage() const {
  std::array<char, 64> text{};  // Nanoseconds on a core, and then waiting for one.
  char* second = text.data();
  if (pread(schedule_.get(), text.data(), text.size() - 1, 0) > 0) std::strtoll(text.data(), &second, 10);
  rusage counts{};
  getrusage(RUSAGE_THREAD, &counts);
  return {Clock::now(), thread_cpu_time(), std::chrono::nanoseconds(std::strtoll(second, nullptr, 10)),
          counts.ru_minflt + counts.ru_majflt, counts.ru_nvcsw};
}

void StallLog::start(Time due) {
  steps_.assign({{"waking", Clock::now()}});
  due_ = std::min(due, steps_.front().second);
}

void StallLog::finish(const char* work) {
  const Time end = steps_.back().second;
  const bool is_slow = end - due_ >= longest_;
  if (!is_slow && end - before_.at < longest_ / 10) return;
  const Usage before = std::exchange(before_, usage());
  if (!is_slow) return;
  const auto ms = [](Duration time) { return 1e3 * to_seconds(time); };
  std::string steps;
  for (Time from = due_; const auto& [name, until] : steps_) {
    if (const Duration time = until - std::exchange(from, until); time >= longest_ / 10)
      steps += fmt::format(", {} {:.1f}", name, ms(time));
  }
  std::array<char, 16> thread{};
  pthread_getname_np(pthread_self(), thread.data(), thread.size());
  log_info("stall: {} of {} took {:.1f} ms{}; ran {:.1f}, waited {:.1f} for a core, {} faults, {} sleeps",
           work, thread.data(), ms(end - due_), steps, ms(before_.ran - before.ran),
           ms(before_.waited - before.waited), before_.faults - before.faults,
           before_.sleeps - before.sleeps);
}

}  // namespace seamgrid
