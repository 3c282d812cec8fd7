#pragma once

#include <cmath>
#include <map>
#include <set>

#include "base/clock.h"
#include "job/placement/takeover_messages.h"
#include "job/placement/takeover_policy.h"

namespace seamgrid {

/// See `NodeNews`.
struct NodeGauges {
  Duration write_time{};
  double busy = 0;
  double speed = 0;
};

/// The generators with which one shares streams, and how fit its own machine is beside theirs.
///
/// Lateness counts only against the median machine's, so when all are slow none is late. The latest are
/// shunned, as long as enough fit ones are left, whose streams then do better.
///
/// A machine is compared only with its *mates*, who share most of its streams. Another cell has its own load
/// and its own majorities, and could take few of them.
class Crew {
 public:
  Crew(NodeId self, Time now) : self_(self), majority_since_(now) {}

  /// Each with the number of streams that it shares.
  void set_peers(const std::map<NodeId, size_t>& peers);
  std::vector<NodeId> peers() const;
  void on_vitals(NodeId from, const Vitals& vitals, Time now);
  void on_down(NodeId node, Time now);
  /// Rounds of a stream that it claims came at that time. They end no silence, since they may be its heir's.
  void on_rounds(NodeId from, Time came_at, Time now);
  struct Sample {
    Duration gap;        ///< Since the last tick.
    double streams = 0;  ///< The mean `lateness_of` their delays.
    double work = 0;     ///< As in `Vitals`.
    NodeGauges node;
    bool is_warm = true;  ///< Its node has caught up, and has its models.
    bool counts = true;   ///< While no run has started, machines load models, and their delays say nothing.
  };
  /// Call it at each tick.
  void measure(const Sample& sample, Time now);
  static double lateness_of(Duration delay, Duration prompt);

  /// For how long a peer may be silent, or a stream show no progress. It is longer while most beats are late.
  Duration patience() const { return patience_; }
  bool has_prompt_links() const { return patience_ == TakeoverPolicy::kPatience; }
  Health health() const { return health_; }
  /// Whether a stream that is held up here would do better elsewhere.
  bool is_to_blame() const { return is_to_blame_; }
  double capacity() const { return vigour_ * relative_speed_; }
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
  double jitter_ms() const { return jitter_ms_; }
  /// Of the machines that have streams and are fit. Infinite if there is none.
  double least_jitter_ms(Time now) const;
  /// For the log.
  std::string describe(Time now) const;
  /// That is no reason to move streams, which need only a majority's disks. Clients decode elsewhere.
  bool has_slow_disk() const { return has_slow_disk_; }
  /// For a beat to that peer, but for `work` and `ready`.
  Vitals vitals_for(NodeId peer, Time now) const;
  bool is_mate(NodeId peer) const { return peers_.at(peer).is_mate; }
  /// By its last beat.
  bool is_shunned(NodeId peer) const {
    const std::optional<Vitals>& vitals = peers_.at(peer).vitals;
    return vitals && vitals->health == Health::kShunned;
  }
  /// The time of its last beat.
  Time heard_at(NodeId peer) const { return peers_.at(peer).heard_at; }
  /// Neither its beats nor its rounds have come for longer than its stalls last.
  bool is_silent(NodeId peer, Time now) const;
  /// Null unless the peer's beats are coming, and it isn't silent.
  const Vitals* present(NodeId peer, Time now) const;
  /// Whether it may be handed streams of that run.
  bool welcomes(NodeId peer, RunTag run, Time now) const;
  /// This generator and those that are present.
  bool has_majority_of(const std::vector<NodeId>& nodes, Time now) const;

 private:
  struct Peer {
    std::optional<Vitals> vitals;  ///< Set while its link is up, from its first beat on.
    Time heard_at;
    Time stirred_at;           ///< By its beats or its rounds.
    double worst_delay_s = 0;  ///< Of the beats that did come. It fades.
    bool is_mate = false;
    Duration delay{};  ///< One way, at its last beat.
    /// A generator that starts again has forgotten its relapses, so the others count its ends.
    Duration probation{};
    Time back_at;
  };

  enum class Rank : uint8_t { kMedian, kBetter /* by one place */ };

  const Vitals* present_mate(NodeId peer, Time now) const {
    return is_mate(peer) ? present(peer, now) : nullptr;
  }
  /// To the nearer half of the mates.
  Duration link_delay(Time now) const;
  /// Of the machines that are present. Nothing unless those are a majority.
  std::optional<Lateness> usual_lateness(Time now, Rank rank = Rank::kMedian) const;
  /// Of the mates that are present.
  struct Census {
    int spare = 0;    ///< With this machine, beyond a majority.
    double busy = 0;  ///< The sum, with this machine too.
    int fit = 0;
    int working = 0;  ///< Not shunned.
    int stalling = 0;
    int shunned = 0;
    int shunned_before = 0;  ///< With lower ids, like the next.
    int late_before = 0;
    double latest = 0;               ///< Of those that are late.
    double least_record = HUGE_VAL;  ///< Of those that are shunned.
  };
  void set_patience(Duration gap, Time now);
  void compare_speeds(const Sample& sample, Time now);
  Census take_census(Time now) const;
  void judge(const Lateness& usual, const Census& census, const Sample& sample, Time now);
  bool is_crowded(Time now) const { return now < crowded_at_ + TakeoverPolicy::kLatenessMemory; }
  bool all_are_needed(Time now) const { return now < all_needed_at_ + all_needed_for_; }
  /// Whether the others could take all of this machine's streams.
  bool others_have_room(const Lateness& usual, const Census& census, Time now);
  /// Whether it should cease to be shunned.
  bool is_freed(const Lateness& usual, const Census& census, Time now) const;

  const NodeId self_;
  std::map<NodeId, Peer> peers_;  ///< Invariant: without `self_`.
  size_t mates_ = 0;
  Lateness lateness_;
  double busy_ = 0;
  bool has_slow_disk_ = false;
  Duration patience_ = TakeoverPolicy::kPatience;
  Health health_ = Health::kProving;
  bool is_to_blame_ = false;
  /// It has had more than its share since before it was late. Its streams would only make the next machine
  /// late.
  bool is_only_full_ = false;
  bool was_far_behind_ = false;  ///< Since it was shunned, which it still is.
  double vigour_ = 1;            ///< The part of the work that its speed suggests that it asks for.
  double jitter_ms_ = 0;
  double recent_jitter_ms_ = 0;  ///< With the memory of `lateness_`.
  Time crowded_at_ = Time::min();
  Duration measured_for_{};
  double record_ = 0;    ///< Invariant: at least `lateness_.worst()`.
  Time majority_since_;  ///< Invariant: if it is fit, at least `kProving` ago.
  Time late_since_;
  Time late_until_ = Time::min();
  Time delayed_at_;  ///< When it last was, or wasn't shunned.
  Time freed_at_;
  Duration probation_{};               ///< Of its last shunning.
  Time saw_shunned_at_ = Time::min();  ///< When any machine last was.
  Time all_needed_at_;
  Duration all_needed_for_{};
  double speed_ = 0;           ///< 0 until it is known.
  double usual_speed_ = 0;     ///< The median machine's.
  double relative_speed_ = 1;  ///< To that.
};

}  // namespace seamgrid
