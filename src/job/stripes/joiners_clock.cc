#include "job/stripes/joiners_clock.h"

#include "job/policy.h"

namespace seamgrid {

void JoinersClock::on_word(const JoinerWord& word, Time now) {
  constexpr size_t kWords = 32;
  starts_.push_back(now - Duration(word.age_ns));
  if (starts_.size() > kWords) starts_.pop_front();
}

RunClock JoinersClock::correct(const RunClock& own) const {
  // Wall clocks that agree so well are more exact than a word's time of arrival.
  constexpr Duration kUsualWay = std::chrono::milliseconds(3);
  if (!is_known()) return own;
  const Duration by = std::ranges::min(starts_) - own.start;
  if ((by >= Duration() && by <= kUsualWay) || std::chrono::abs(by) > 2 * JobPolicy::kClockSlack) return own;
  RunClock corrected = own.staggered(by);
  corrected.stagger = own.stagger;
  return corrected;
}

}  // namespace seamgrid
