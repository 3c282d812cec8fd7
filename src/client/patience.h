#pragma once

#include <mutex>
#include <optional>

#include "base/clock.h"

namespace seamgrid {

/// How long each stream of a client waits for its first progress in saving. Once one wait was given up, the
/// streams that follow at once share one spell of waiting, so that an exit doesn't take as long for each.
class Patience {
 public:
  static constexpr Duration kUsual = std::chrono::seconds(10);
  /// The spell after Ctrl-C. What a stream has just taken gets this long too.
  static constexpr Duration kBrief = std::chrono::milliseconds(500);
  /// For so long after giving up, it is taken to be the same outage and the same exit.
  static constexpr Duration kGivingUpLasts = std::chrono::seconds(3);

  /// For a wait that starts now, of a stream that last took and last saved anything at those times.
  Time deadline(Time now, Time last_taken, Time last_saved) {
    const std::lock_guard lock(mutex_);
    if (!is_hurried(now)) return now + kUsual;
    if (!spell_) spell_ = {now, now + kBrief};
    const Time shared = std::max(spell_->end, last_taken + kBrief);
    return last_saved < spell_->start ? shared : std::max(shared, last_saved + kUsual);
  }

  void on_timeout(Time now) {
    const std::lock_guard lock(mutex_);
    if (!is_hurried(now)) spell_ = {now - kUsual, now};
    gave_up_ = now;
  }

  void on_interrupt(Time now) {
    const std::lock_guard lock(mutex_);
    spell_.reset();
    gave_up_ = now;
  }

 private:
  struct Spell {
    Time start;
    Time end;
  };

  bool is_hurried(Time now) const { return gave_up_ && now - *gave_up_ < kGivingUpLasts; }

  std::mutex mutex_;
  std::optional<Time> gave_up_;
  std::optional<Spell> spell_;  ///< After Ctrl-C, it starts with the first wait.
};

}  // namespace seamgrid
