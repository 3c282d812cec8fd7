#pragma once

#include "job/placement/lateness_gauge.h"

namespace seamgrid {

/// Decides how much of its work a late machine gives up. See journal/decisions/relief.md.
///
/// It makes a *plea*: that its mates fill their units up to some level for its sake. The plea rises while it
/// stays late, and ends once it has been calm for its probation. It keeps whatever doesn't fit below that
/// level, so a light cell empties it at once, and a full one takes little. The level falls while a mate that
/// carries its work is later than the machine itself.
///
/// Invariant: unless a machine stalls outright, no other is filled beyond `kFull` for its sake, and a
/// majority of the cell keeps its whole share, since every commit needs one.
class Relief {
 public:
  /// Both must outlive this.
  Relief(const PeerHealth& peers, const LatenessGauge& gauge) : peers_(peers), gauge_(gauge) {}

  /// Call it at each tick, after the gauge. `busy` and `work` are as in `Vitals`.
  void step(Duration gap, double busy, double work, Time now);

  bool is_late() const { return is_late_; }
  /// See `Vitals`.
  double plea() const { return plea_; }
  /// The work that it wants, beside a mate that has made no plea. From 0 to 1.
  double share() const { return share_; }

 private:
  /// A machine that `is_empty` can't be late, so it pleads if its host is crowded.
  void plead(Duration gap, bool is_empty, Time now);
  /// Lowers the level while a busy mate with more than its own `work` is later than this machine.
  void give_way(Duration gap, double work, Time now);
  /// The `share` that everyone's pleas leave to this machine.
  double share_left(Time now) const;
  /// The least that keeps the mates below the work at which they were last overloaded. They may lack
  /// something other than their units' time, which is all that a plea goes by.
  double share_needed(double work, Time now);

  const PeerHealth& peers_;
  const LatenessGauge& gauge_;
  bool is_late_ = false;
  double plea_ = 0;                              ///< Invariant: 0, or from `kBusy` to `kFullest`.
  double most_busy_ = TakeoverPolicy::kFullest;  ///< That its mates have borne, during this plea.
  double share_ = 1;
  double cell_busy_ = 0;  ///< The sum of the present machines', as a recent mean.
  double most_work_ = 0;  ///< For each mate, after an overload.
  Time overloaded_at_ = Time::min();
  Time late_since_;
  Time delayed_at_;       ///< When it last was, while it was late. Or when it last lacked a majority.
  Time freed_at_;         ///< When its last plea ended.
  Duration probation_{};  ///< Of its last plea.
};

}  // namespace seamgrid
