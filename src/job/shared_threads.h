#pragma once

#include <map>

#include "base/parallel.h"
#include "sweep/run/stream_run.h"

namespace seamgrid {

/// The threads that run all of a generator's streams, so that their number doesn't grow with the jobs'.
struct SharedThreads {
  /// For `calls_at_once`: one machine's streams are taken over in a wave or two.
  static constexpr size_t kMostStreams = 1024;

  RunWorkers streams{kMostStreams};
  Workers ticks{"ticks", 2};
  Workers reference{"reference", 1, Workers::Priority::kLow};

  /// No estimate bounds the work on gaps, so each user's has threads of its own, at a low priority. For the
  /// generator's loop.
  std::shared_ptr<Workers> gaps_of(const std::string& user) {
    std::shared_ptr<Workers> workers = gaps_[user].lock();
    if (!workers)
      gaps_[user] = workers =
          std::make_shared<Workers>("gaps", 1 + usable_cores() / 4, Workers::Priority::kLow);
    return workers;
  }

 private:
  std::map<std::string, std::weak_ptr<Workers>> gaps_;
};

}  // namespace seamgrid
