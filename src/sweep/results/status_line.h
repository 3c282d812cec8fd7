#pragma once

#include <spdlog/common.h>

#include <atomic>
#include <string>
#include <vector>

#include "base/clock.h"

namespace seamgrid {

/// A line on standard error that says how things stand. A terminal shows one line that changes, and a log
/// gets one now and then.
///
/// It uses `queue_for_log`, so a terminal that takes no output, as after Ctrl-S, holds up nobody. While
/// this lasts, spdlog's messages go the same way. Make and destroy it while no other thread logs.
class StatusLine {
 public:
  StatusLine();
  StatusLine(const StatusLine&) = delete;
  StatusLine& operator=(const StatusLine&) = delete;
  ~StatusLine();

  void show(const std::string& text);
  /// A line that stays. It is dropped if very many are waiting.
  void say(const std::string& text);
  /// Waits until all has been written.
  void flush();

 private:
  const bool on_terminal_;
  std::atomic<Time> last_shown_{Clock::now()};
  std::vector<spdlog::sink_ptr> earlier_sinks_;
};

}  // namespace seamgrid
