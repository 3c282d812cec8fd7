#pragma once

#include "job/placement/relief.h"

namespace seamgrid {

/// See `NodeNews`.
struct NodeGauges {
  Duration write_time{};
  double busy = 0;
  double speed = 0;
};

/// A machine's standing among its mates: its health, and its part of their work.
class Crew {
 public:
  struct Sample {
    Duration gap;        ///< Since the last tick.
    double streams = 0;  ///< The mean `lateness_of` their delays.
    double work = 0;     ///< As in `Vitals`.
    NodeGauges node;
    bool is_warm = true;  ///< Its node has caught up, and has its models.
    bool counts = true;   ///< See `LatenessGauge::Sample`.
  };

  /// `peers` must outlive this.
  Crew(const PeerHealth& peers, Time now) : peers_(peers), majority_since_(now) {}
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;

  /// Call it at each tick.
  void measure(const Sample& sample, Time now);

  const PeerHealth& peers() const { return peers_; }
  const LatenessGauge& gauge() const { return gauge_; }
  Health health() const { return health_; }
  bool pleads() const { return relief_.plea() != 0; }
  /// It wants less work than its mates, for being late.
  bool is_relieved() const { return relief_.share() < 1; }
  /// Machines get work in proportion to this. One that is shunned gets none, whatever this is.
  double capacity() const { return (health_ == Health::kShunned ? 1 : relief_.share()) * relative_speed_; }
  bool has_slow_units() const { return relative_speed_ < 1; }
  /// A machine that seems a little slow keeps its work, but takes no more.
  double capacity_to_take() const {
    return usual_speed_ > 0 ? std::min(capacity(), speed_ / usual_speed_) : capacity();
  }
  double usual_speed() const { return usual_speed_; }
  /// What a capacity of 1 is worth here, in a cell with that usual speed.
  double worth_of(double usual_speed) const {
    return usual_speed > 0 && usual_speed_ > 0 ? usual_speed / usual_speed_ : 1;
  }
  /// What this machine would have, which has `own_work`, if it were even with the mates that aren't shunned.
  double even_share(double own_work, Time now) const;
  /// Whether its units have so much to do that less would be felt.
  bool is_busy() const { return busy_ >= TakeoverPolicy::kBusy; }
  /// In other cells: it is busy and lacks the help of some mate, or is nearly full.
  bool wants_room(Time now) const;
  /// It is fit, or its capacity allows for its lateness, or it is far less late than this machine.
  bool is_a_better_place(const Vitals& peer) const;
  /// Whether that peer may be handed streams of that run.
  bool welcomes(NodeId peer, RunTag run, Time now) const;
  /// For a beat to that peer, but for `work` and `ready`.
  Vitals vitals_for(NodeId peer, Time now) const;
  /// For the log.
  std::string describe() const;

 private:
  void compare_speeds(const Sample& sample, Time now);

  const PeerHealth& peers_;
  LatenessGauge gauge_{peers_};
  Relief relief_{peers_, gauge_};
  Health health_ = Health::kProving;
  double busy_ = 0;
  Time majority_since_;  ///< Invariant: if it is fit, at least `kProving` ago.
  Time late_until_ = Time::min();
  double speed_ = 0;           ///< 0 until it is known.
  double usual_speed_ = 0;     ///< The median machine's.
  double relative_speed_ = 1;  ///< To that.
};

}  // namespace seamgrid
