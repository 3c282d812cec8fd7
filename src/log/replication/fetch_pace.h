#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/backoff.h"

namespace seamgrid::roundlog {

/// The times and sizes by which a replica copies. journal/decisions/returns.md says what each gains.
struct RepairPolicy {
  using Ms = std::chrono::milliseconds;

  /// Streams that are fetched from one peer at a time.
  static constexpr size_t kPlaces = 4;
  /// A stream keeps its place for this long. Its rounds are released as it is read, so one that queued again
  /// after each piece would copy them for nothing, and never reach its writer.
  static constexpr Duration kTurn = Ms(1000);
  /// The least piece is this part of the greatest.
  static constexpr size_t kPieceRange = 64;

  /// What copies may add to the delay of live rounds, which share their links and loops.
  static constexpr Duration kQueue = Ms(4);
  /// They may add more if they can't catch up otherwise, but heartbeats must pass. Or the peer would seem
  /// silent, and each fetch that was given up and asked for again would lengthen the queue.
  static constexpr Duration kLongestAnswer = Ms(200);
  /// The pace starts afresh this often, with a few round trips of the least pieces. Their median is what an
  /// answer takes anyway. The least would make a noisy network seem full.
  static constexpr Duration kPeriod = Ms(2000);
  /// The periods double from this. A node that returns asks about all its streams at once, so its first
  /// answers take many times the usual.
  static constexpr Duration kFirstPeriod = Ms(250);
  static constexpr size_t kQuietTrips = 3;

  /// A peer that has given no answer for this long, and four times what its last one took, is passed over.
  static constexpr Duration kPatience = Ms(30);
  static constexpr Backoff kTimeout{Ms(700), Ms(8000)};

  static_assert(kQueue < kPatience && kLongestAnswer < kTimeout.first && kTurn < kPeriod);
};

/// How much a node asks one peer for at a time, and how long it waits. Copies take only the room that live
/// rounds leave, wherever that is least: they grow until all of a round trip's answers have had to queue.
class FetchPace {
 public:
  explicit FetchPace(size_t most_bytes) : most_bytes_(most_bytes) {}

  /// For each fetch, while so many streams want this peer.
  size_t bytes(size_t streams) const {
    return std::min(most_bytes_, window_ / std::clamp<size_t>(streams, 1, Policy::kPlaces));
  }
  Duration patience() const { return Policy::kPatience + 4 * last_answer_; }
  Duration timeout() const { return timeout_; }

  /// Call it before each fetch.
  void review(Time now) {
    if (now < period_end_) return;
    const bool goes_on = now < period_end_ + Policy::kPeriod;
    const Duration queue = std::exchange(has_lost_ground_, false) ? 4 * queue_ : queue_ / 2;
    queue_ = goes_on ? std::clamp(queue, Policy::kQueue, Policy::kLongestAnswer) : Policy::kQueue;
    period_ = goes_on ? std::min(2 * period_, Policy::kPeriod) : Policy::kFirstPeriod;
    period_end_ = now + period_;
    window_ = least_window();
    quiet_trips_.clear();
    trip_ = {now};
  }

  /// `was_cut_short` if the peer has more.
  void on_answer(Time asked, Time now, bool was_cut_short) {
    last_answer_ = now - asked;
    timeout_ = std::clamp(std::max(4 * last_answer_, timeout_ - timeout_ / 8), Policy::kTimeout.first,
                          Policy::kTimeout.longest);
    trip_.quickest = std::min(trip_.quickest, last_answer_);
    trip_.wants_more |= was_cut_short;
    if (asked < trip_.began) return;
    if (quiet_trips_.size() < Policy::kQuietTrips) {
      quiet_trips_.insert(std::ranges::upper_bound(quiet_trips_, trip_.quickest), trip_.quickest);
    } else if (trip_.quickest > longest_answer()) {
      shrink();
    } else if (trip_.wants_more) {
      window_ = std::min(Policy::kPlaces * most_bytes_, window_ + (window_ + 3) / 4);
    }
    trip_ = {now};
  }
  void on_timeout() { shrink(); }
  /// So the fetch wasn't lost.
  void on_late_answer() { timeout_ = Policy::kTimeout.after(timeout_); }
  /// A stream has had a whole turn, and was written over half as fast as it was copied.
  void on_lost_ground() { has_lost_ground_ = true; }

 private:
  using Policy = RepairPolicy;

  /// It lasts until a fetch that was sent in it is answered.
  struct Trip {
    Time began;
    Duration quickest = Duration::max();
    bool wants_more = false;
  };

  size_t least_window() const {
    return Policy::kPlaces * std::max<size_t>(most_bytes_ / Policy::kPieceRange, 1);
  }
  Duration longest_answer() const {
    const Duration usual = quiet_trips_[Policy::kQuietTrips / 2];
    return std::min(usual + std::max(queue_, usual / 2), Policy::kLongestAnswer);
  }
  void shrink() { window_ = std::max(least_window(), window_ - window_ / 4); }

  const size_t most_bytes_;
  size_t window_ = least_window();  ///< The bytes of all fetches under way.
  Trip trip_;
  Duration period_ = Policy::kFirstPeriod / 2;
  Time period_end_;
  std::vector<Duration> quiet_trips_;  ///< The quickest answer of each, in order.
  Duration queue_ = Policy::kQueue;    ///< What copies may add to the usual answer.
  bool has_lost_ground_ = false;
  Duration last_answer_{};
  Duration timeout_ = Policy::kTimeout.first;
};

}  // namespace seamgrid::roundlog
