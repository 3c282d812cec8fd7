#include "control/write_meter.h"

#include <sys/resource.h>

namespace seamgrid {

using namespace std::chrono_literals;

WriteMeter::WriteMeter(Threads& threads)
    : sampler_(threads.repeat([this]() -> Duration {
        const std::lock_guard lock(mutex_);
        samples_.push_back(sample());
        while (samples_.front().time + 1min < samples_.back().time) samples_.pop_front();
        return 10s;
      })) {}

WriteMeter::Sample WriteMeter::sample() {
  constexpr double kBlockBytes = 512;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {Clock::now(), kBlockBytes * static_cast<double>(usage.ru_oublock)};
}

uint64_t WriteMeter::bytes_a_day() const {
  const std::lock_guard lock(mutex_);
  const Sample now = sample();
  const Sample& first = samples_.front();
  return static_cast<uint64_t>((now.bytes - first.bytes) * to_seconds(24h) /
                               to_seconds(std::max<Duration>(now.time - first.time, 1s)));
}

}  // namespace seamgrid
