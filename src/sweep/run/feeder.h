#pragma once

#include "base/spin_first_mutex.h"
#include "client/client.h"
#include "sweep/check/checker.h"
#include "sweep/run/ack_timer.h"
#include "sweep/run/batch_schedule.h"
#include "sweep/run/core_budget.h"
#include "sweep/run/in_order.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// What a producer has done with one stream, in rounds.
struct Offers {
  Round due = 0;
  Round taken = 0;  ///< By the client library.
  Round acknowledged = 0;
  Round refused = 0;  ///< At least once.
  uint64_t batches = 0;
  uint64_t bytes = 0;             ///< Of those batches' codes, without framing.
  uint64_t defects = 0;           ///< In those batches.
  double making_cpu_seconds = 0;  ///< Drawing and coding them. See `CpuSample`.
  bool complete = true;           ///< What was taken leaves no shot unfinished and unsealed.
  std::string obstacle;           ///< Why the producer takes nothing until the stream is sealed, or "".
  bool is_own_trouble = false;    ///< The obstacle is this machine's, such as a lack of memory.
  bool lacks_room = false;        ///< It is `ShotLacksRoom`.
  bool finished = false;          ///< Nothing more will be offered.
  /// When the first batch that isn't acknowledged fell due, or will. It is no earlier than the last time that
  /// the stream started, was held, rested, or waited for nodes that had refused it.
  Time owed_from = Time::max();
  Duration last_ack_delay{};  ///< Of the batch before that one, unless it fell due before such a time.

  /// Adds the counts, and leaves the rest.
  Offers& operator+=(const Offers& other);
  void note_obstacle(const std::exception& error);
};

/// Makes a stream's batches as they fall due, several at once if need be, and offers them in order.
class Feeder {
 public:
  /// All must outlive the tasks of `workers`.
  Feeder(const StreamPlan& plan, BatchSchedule schedule, Checker& checker, AckTimer& acks, Workers& workers);
  ~Feeder();

  /// Call it before `start`. After each batch it then rests until `budget` has paid for all so far, so the
  /// streams that share that take turns.
  void keep_within(CoreBudget* budget) { budget_ = budget; }
  /// See `BatchSchedule::resume`.
  void resume(const Extent& last);
  void start(std::shared_ptr<Producer> producer);
  /// See `BatchSchedule::stop`.
  void stop_clock(Time time);
  void set_pace(const BatchSchedule::Pace& pace);
  /// Goes on after an obstacle, from where the stream was sealed.
  void restart(const Position& sealed_end);
  /// Offers a seal for the shot that its last batch has left unfinished. False if that isn't taken.
  bool seal();
  /// Offers nothing more, and lets go of the producer.
  void abandon();
  Offers offers(Time now);
  /// By batch: from when its last round was due until it was made, since the last call. Empty without a
  /// clock.
  Histogram take_making_delays();

 private:
  struct Made {
    RoundBatch batch;
    std::optional<SentBatch> for_checker;  ///< Until it is first offered.
    uint64_t defects = 0;
    Time due;
  };

  Made make(const Extent& extent, Time due, Time now) const;
  void make_next(uint64_t plan_number);
  // These need the lock.
  bool offering() const { return producer_ && offers_.obstacle.empty(); }
  void plan_next();
  /// Whether the next batch waits for `budget_`.
  bool rests(Time now);
  void offer_made();
  void read_producer();
  void count_refused(Round begin, Round end);

  const StreamPlan& plan_;
  Checker& checker_;
  AckTimer& acks_;
  Workers& workers_;
  CoreBudget* budget_ = nullptr;

  SpinFirstMutex mutex_;
  BatchSchedule schedule_;
  const uint64_t batch_rate_ = plan_.entry.rate ? std::lround(schedule_.batch_rate()) : 0;
  std::shared_ptr<Producer> producer_;  ///< Null before the start and once abandoned.
  InOrder<Made> made_;
  Offers offers_;
  Histogram making_delays_;
  uint64_t plan_number_ = 0;  ///< A task with an earlier number has been superseded.
  uint64_t restarts_ = 0;
  bool planned_ = false;
  bool awaiting_retry_ = false;
  std::optional<Time> rests_until_;
  Round refused_until_ = 0;
  Round refused_by_nodes_ = 0;
  // For `Offers::owed_from`.
  std::deque<std::pair<Round, Time>> owed_;  ///< The end and due time of each batch, from its claim on.
  Time planned_for_;
  Time excused_at_;
  Round excused_until_ = 0;
};

}  // namespace seamgrid
