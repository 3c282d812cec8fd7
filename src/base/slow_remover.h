#pragma once

#include <condition_variable>
#include <deque>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "base/file.h"

namespace seamgrid {

/// Removes a file's name at once, and frees its blocks a few at a time. A file system that discards freed
/// blocks holds up every sync meanwhile, and all of a stream's replicas free the same things together. See
/// journal/measurements/many-streams.md. For any threads.
class SlowRemover {
 public:
  struct Policy {
    off_t step_bytes = off_t{1} << 20;
    Duration rest = std::chrono::milliseconds(40);
    /// On a disk with less room, it frees all at once.
    uint64_t least_room = uint64_t{2} << 30;
  };

  explicit SlowRemover(const Policy& policy) : policy_(policy) {}

  /// A file that has another name stays whole. Removing one that is absent is no failure.
  std::error_code remove(const Path& path);

 private:
  void run(const std::stop_token& stop);
  /// Nothing if it is time to close the file.
  std::optional<off_t> size_to_shrink(const Fd& file) const;

  const Policy policy_;
  std::mutex mutex_;
  std::condition_variable_any signal_;
  std::deque<Fd> nameless_;  ///< `mutex_` guards it.
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

/// By the process's own `SlowRemover`.
std::error_code remove_slowly(const Path& path);

}  // namespace seamgrid
