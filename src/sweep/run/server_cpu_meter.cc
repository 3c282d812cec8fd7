#include "sweep/run/server_cpu_meter.h"

#include <utility>

#include "base/error.h"
#include "base/log.h"

namespace seamgrid {

ServerCpuMeter::ServerCpuMeter(Ask ask, Duration interval) : ask_(std::move(ask)), interval_(interval) {
  read();
  read_later();
}

void ServerCpuMeter::reset() {
  read();
  const std::lock_guard lock(mutex_);
  seconds_ = 0;
}

double ServerCpuMeter::finish() {
  workers_.stop();
  read();
  return seconds_;
}

void ServerCpuMeter::read() try {
  const std::lock_guard lock(mutex_);
  for (const auto& [node, seconds] : ask_()) {
    // A node that is first heard late may have been running for long, so it counts only from then.
    const double before = std::exchange(last_.try_emplace(node, seconds).first->second, seconds);
    // A count may also dip a little, while a child that has ended is being reaped.
    const bool restarted = seconds < before / 2;
    seconds_ += restarted ? seconds : seconds - before;
  }
} catch (const Error& error) {
  log_debug("the nodes' CPU time is unknown: {}", error.what());
}

void ServerCpuMeter::read_later() {
  workers_.post_at(Clock::now() + interval_, [this] {
    read();
    read_later();
  });
}

}  // namespace seamgrid
