#include "pool/unit/work_meter.h"

#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <utility>

namespace seamgrid::pool {
namespace {

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint64_t nanoseconds_of(Duration time) {
  return std::chrono::nanoseconds(std::max(time, Duration())).count();
}

}  // namespace

void WorkMeter::start() {
  polled_ = {};
  cpu_at_start_ = thread_cpu_time();
  started_ = Clock::now();
}

Duration WorkMeter::cpu_so_far() const { return thread_cpu_time() - cpu_at_start_; }

void WorkMeter::stop(Answer& answer) {
  const Duration held = Clock::now() - started_;
  const Duration cpu = thread_cpu_time() - cpu_at_start_;
  answer.cpu_ns = nanoseconds_of(cpu - polled_);
  answer.starved_ns = nanoseconds_of(held - cpu);

  // The system's time is sampled every few milliseconds, which is about what a fresh huge page takes.
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const Duration system_time =
      std::chrono::seconds(usage.ru_stime.tv_sec) + std::chrono::microseconds(usage.ru_stime.tv_usec);
  const Duration in_system = system_time - std::exchange(system_time_, system_time);
  if (std::exchange(page_faults_, usage.ru_minflt) != usage.ru_minflt)
    answer.cold_ns = std::min(nanoseconds_of(in_system), answer.cpu_ns);
}

}  // namespace seamgrid::pool
