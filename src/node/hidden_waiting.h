#pragma once

#include <optional>
#include <utility>

#include "base/clock.h"
#include "rounds/batch.h"

namespace seamgrid {

/// Compares what a consumer says with what the node that decodes for it does. A word and that node's report
/// may cross, so only a lasting difference counts.
class HiddenWaiting {
 public:
  /// The consumer has said here that it waits.
  void on_waiting() { unclaimed_until_ = {}; }
  /// A node has a backlog from `next` on. The consumer has `claimed` to be that far, and that it waits or
  /// not.
  void on_decoding(const Position& next, const Position& claimed, bool claims_to_wait, Time now) {
    if (now >= claim_noted_ + kLongestDelay) {
      older_claim_ = std::exchange(claim_, claimed);
      claim_noted_ = now;
    }
    if ((!claims_to_wait && now < unclaimed_until_) || older_claim_ > next) {
      next_ = next;
      until_ = now + kReportLasts;
    }
    unclaimed_until_ = claims_to_wait ? Time() : now + kReportLasts;
  }
  /// From where the stream is undecoded, if its consumer hides that.
  std::optional<Position> from(Time now) const { return now < until_ ? std::optional(next_) : std::nullopt; }

 private:
  /// A report comes every 100 ms.
  static constexpr Duration kReportLasts = std::chrono::milliseconds(500);
  /// Of a report on its way.
  static constexpr Duration kLongestDelay = std::chrono::seconds(1);

  Position next_;
  Time until_;
  Time unclaimed_until_;  ///< While this is ahead, the last report found no word that the consumer waits.
  Position claim_;        ///< As of `claim_noted_`.
  Position older_claim_;  ///< At least `kLongestDelay` before that.
  Time claim_noted_;
};

}  // namespace seamgrid
