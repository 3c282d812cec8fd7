#pragma once

#include <algorithm>
#include <condition_variable>
#include <string>
#include <vector>

#include "base/clock.h"
#include "protocol/messages.h"

namespace seamgrid {

/// The `Open` questions that nodes have yet to answer. Another node's answer may have ended the call, and one
/// of these would then make the stream again if it were deleted first. For any thread.
class LateOpenings {
 public:
  void add(uint64_t question, NodeId node, std::string name) {
    // A node that runs gives up on its catalog after 4 s.
    constexpr Duration kLongest = std::chrono::seconds(5);
    const std::lock_guard lock(mutex_);
    const Time now = Clock::now();
    std::erase_if(openings_, [&](const Opening& opening) { return opening.until <= now; });
    openings_.push_back({question, node, std::move(name), now + kLongest});
  }

  void on_answer(uint64_t question, NodeId node) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(openings_, [&](const Opening& opening) {
      return opening.question == question && opening.node == node;
    });
    if (found == openings_.end()) return;
    openings_.erase(found);
    answered_.notify_all();
  }

  /// Until those of streams with this name are answered, or too old to wait for.
  void wait_for(const std::string& name) {
    std::unique_lock lock(mutex_);
    const auto latest = [&] {
      Time until;
      for (const Opening& opening : openings_) {
        if (opening.name == name) until = opening.until;
      }
      return until;
    };
    answered_.wait_until(lock, latest(), [&] { return latest() <= Clock::now(); });
  }

 private:
  struct Opening {
    uint64_t question;
    NodeId node;
    std::string name;
    Time until;
  };

  std::mutex mutex_;
  std::condition_variable answered_;
  std::vector<Opening> openings_;  ///< Oldest first.
};

}  // namespace seamgrid
