#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/file.h"

namespace seamgrid {

/// Logs each piece of one thread's work that takes over `$SEAMGRID_STALL_MS`: its slow steps, and how long
/// the thread ran and waited for a core. In the rest of the time it slept, or its host took the core.
///
/// It is off without that variable, since a busy host would fill the log. Set it to 10 or so to find out why
/// many streams are late together. See journal/measurements/stalls.md.
class StallLog {
 public:
  /// Use it only on the thread that made it. With zero, it is off.
  explicit StallLog(Duration longest = longest_from_environment());

  bool is_on() const { return longest_ != Duration(); }
  /// The work was ready at `due`, and starts now.
  void begin(Time due) {
    if (is_on()) start(due);
  }
  /// Names what was done since the last call.
  void step(const char* name) {
    if (is_on()) steps_.emplace_back(name, Clock::now());
  }
  void end(const char* work) {
    if (is_on()) finish(work);
  }

 private:
  struct Usage {
    Time at;
    Duration ran{};
    Duration waited{};
    long faults = 0;
    long sleeps = 0;
  };

  static Duration longest_from_environment();
  Usage usage() const;
  void start(Time due);
  void finish(const char* work);

  const Duration longest_;
  Fd schedule_;
  Usage
      before_;  ///< From the end of an earlier piece, at most a tenth of `longest_` before that of the last.
  Time due_;
  std::vector<std::pair<const char*, Time>> steps_;
};

}  // namespace seamgrid
