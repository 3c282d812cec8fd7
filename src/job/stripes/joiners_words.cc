#include "job/stripes/joiners_words.h"

#include "job/policy.h"

namespace seamgrid {

void JoinersWords::on_word(const JoinerWord& word, Time now) {
  constexpr size_t kWords = 32;
  starts_.push_back(now - Duration(word.age_ns));
  if (starts_.size() > kWords) starts_.pop_front();
  words_at_saved_ = std::exchange(saved_, word.saved) == word.saved ? words_at_saved_ + 1 : 1;
}

bool JoinersWords::is_stuck() const {
  return JobPolicy::kJoinerSpeaksEvery * int64_t(words_at_saved_) >= JobPolicy::kLongestOutdatedJoiner;
}

RunClock JoinersWords::correct(const RunClock& own) const {
  // Wall clocks that agree so well are more exact than a word's time of arrival.
  constexpr Duration kUsualWay = std::chrono::milliseconds(3);
  if (!tell_the_clock()) return own;
  const Duration by = std::ranges::min(starts_) - own.start;
  if ((by >= Duration() && by <= kUsualWay) || std::chrono::abs(by) > 2 * JobPolicy::kClockSlack) return own;
  RunClock corrected = own.staggered(by);
  corrected.stagger = own.stagger;
  return corrected;
}

}  // namespace seamgrid
