#pragma once

#include "job/streams/error_share.h"
#include "job/streams/gap_threads.h"
#include "job/streams/share.h"
#include "job/streams/stream_figures.h"
#include "sweep/run/stream_run.h"

namespace seamgrid {

/// Whether a hand-over that began now might make a window late that has more rounds than waiting for it
/// would.
bool ends_a_long_window(const Windowing& windowing, Round shot_length, const RoundClock& clock,
                        const Position& delivered, Time now);

/// One generator's spell with a job's stream: it takes both ends, goes on from the cursor, and runs the
/// sweep's feeder and checker until the stream is done or another generator has it. One thread at a time
/// calls these methods.
///
/// Unlike a sweep's stream, it abandons nothing when the clock stops. So its shots depend on the plan alone.
///
/// One without a rate keeps its own time, in its cursor. That runs only while its replicas save what it
/// sends.
///
/// The two ends are won apart, so for a moment this may read the corrections of rounds that another generator
/// has sent. It judges none until its own producer has had those rounds acknowledged.
class JobStream {
 public:
  /// Blocks, and throws `Error` if the bid fails.
  using Open = std::function<Client::Ends(std::function<void()> on_readable,
                                          std::function<void(Round)> on_acknowledged)>;
  struct RunClock {
    Time start;
    std::optional<Time> stop;
    Duration stagger{};  ///< Both are so much later than the run's.

    RunClock staggered(Duration by) const {
      return {start + by, stop ? std::optional(*stop + by) : stop, by};
    }
  };

  /// How the spell has come about.
  struct Origin {
    NodeId generator = 0;
    std::optional<Time> vacant_since;  ///< When the stream last showed progress, if the clocks had started.
    bool awaits_baton = false;         ///< `Open` then sets `Ends::read_from`.
    bool is_takeover = false;          ///< Even with a baton.
  };

  /// The workers must last until this is over.
  JobStream(std::string name, StreamPlan plan, std::shared_ptr<PointCounts> checkers_point, Origin origin,
            Open open, RunWorkers& workers, GapThreads* gaps = nullptr, CoreBudget* budget = nullptr);
  /// Waits for its tasks that are running, a bid among them.
  ~JobStream();

  /// Call it every 50 ms or so, and far more often while it `is_moving`. Returns true once, when `checker`
  /// has come to exist. There is a `leeway` while its point has a `max_errors` to meet.
  bool tick(Time now, const std::optional<RunClock>& clock,
            const std::optional<Leeway>& leeway = std::nullopt);
  /// `tick` isn't needed before then, unless it has been told something since.
  Time rests_until(Time now, Duration longest_rest) const;
  /// Lets go of the stream, as if this process had died.
  void drop();
  /// As in `Share`.
  void pass(Blob baton) { baton_ = std::move(baton); }
  void release(Time now);
  /// Once it is over, if that was by `release`. It must still be dropped, which takes a while.
  const std::optional<Blob>& own_baton() const { return own_baton_; }

  /// Empty unless it is being fed.
  Blob spare_baton();

  Spell spell(Time now) const;
  StreamsPace take_pace() { return {pace_.backlog, std::exchange(pace_.lag, {})}; }
  bool is_moving() const;
  Checker& checker() { return *checker_; }
  std::optional<uint64_t> errors_left() const { return plan_.errors_left(); }
  bool is_open() const { return stage_ != Stage::kBidding && stage_ != Stage::kOver; }
  bool has_started() const { return checker_.has_value(); }
  bool is_over() const { return stage_ == Stage::kOver; }
  /// Once it is over: why it let go, if another generator might do better and none had taken the stream.
  const std::string& trouble() const { return trouble_; }
  /// Once it is over: whether `recover` has lost what the stream had counted, so that nobody can go on with
  /// it.
  bool is_lost() const { return is_lost_; }
  /// Once it is over: the `ShotLacksRoom` for which it let go, or "".
  const std::string& lack_of_room() const { return lack_of_room_; }
  bool has_delivered() const { return checker_ && checker_->deliveries().position.round > resumed_at_; }

 private:
  enum class Stage : uint8_t { kBidding, kOpened, kFeeding, kStopped, kDraining, kSavingLast, kOver };

  void bid(const Open& open);
  void start(Time now, const RunClock& clock);
  /// Whether `recover` has left it without its state, or skipped the log to it.
  bool has_lost(const Cursor& saved) const;
  /// The baton's figures, or else those of the saved cursor. Throws `Error` if they are malformed.
  void take_figures(const Cursor& saved);
  /// Throws `Error` if the plan wouldn't have left the stream so.
  void check_end(const Extent& last, const RunClock& run_clock) const;
  /// Whether a round is there if no shot before it was cut short.
  bool is_planned(const Position& position) const;
  bool may_judge(const CorrectionBatch& batch) const;
  void on_acknowledged(Round end);
  void step(Time now);
  /// The reader saves a cursor only if it has moved, and the figures travel in that.
  void save_figures_if_stuck(Time now, Round due, Round delivered);
  /// These two are the steps of a release.
  void stop_after_a_batch(Time now, const Offers& offers);
  void end_when_drained(Time now);
  /// These two are for a stream without a rate.
  void keep_time(Time now, const Offers& offers, Round delivered, bool is_saved);
  void postpone(Duration by);
  /// The first round at which no shot may start yet.
  Round hold_from(Time now) const;
  void set_pace(Time now);
  /// The time that its stops and figures go by.
  Time own_time(Time now) const { return plan_.entry.rate ? now : served_at_; }
  void give_up(std::string trouble);
  void finish(std::string failure);
  void note(Time now, const Offers& offers);
  /// These two need `mutex_`.
  void take_delays();
  void add_samples(Time now, const Offers& offers, Round delivered);
  Cursor make_cursor();

  const std::string name_;
  const StreamPlan plan_;
  /// The same with `checkers_point`. `max_errors` goes by the streams' whole tallies, or shots that are
  /// decoded again after a move would count twice towards it.
  StreamPlan checked_plan_;
  const Origin origin_;
  const Time bid_at_ = Clock::now();
  /// Its own ways to the shared threads, so that it can end its tasks, and then be freed.
  Workers working_;
  Workers finding_gaps_;
  CoreBudget* const budget_;  ///< For all but its gaps.
  CoreBudget* const gap_budget_;
  GapRoom* const gap_room_;
  Workers bidding_;

  std::atomic<Stage> stage_{Stage::kBidding};
  AckTimer acks_;  ///< It outlives the producer, which tells it.
  std::atomic<Round> acknowledged_{0};
  std::atomic<bool> acks_wanted_{true};
  Mailbox<Histogram> ack_delays_;
  std::optional<Checker> checker_;
  std::optional<Feeder> feeder_;
  std::optional<Reader> reader_;
  std::atomic<Reader*> to_notify_{nullptr};
  Client::Ends ends_;  ///< The bid's, until kOpened.
  std::shared_ptr<Producer> producer_;
  RunClock clock_;  ///< Without a rate, it is later than the run's by the time that the stream has missed.
  Duration missed_{};
  Time served_at_;      ///< When its replicas were last known to save for it.
  Time progressed_at_;  ///< When they last had something to save.
  Round delivered_ = 0;
  struct Look {
    Time at;
    Round due = 0;
    std::optional<Round> delivered;
  } last_look_;
  std::optional<Leeway> leeway_;
  Round held_from_ = UINT64_MAX;  ///< The last `hold_from`.
  Round resumed_at_ = 0;
  std::string trouble_;
  bool is_lost_ = false;
  std::string lack_of_room_;
  StreamsPace pace_;
  Round end_ = 0;  ///< Fixed from kDraining on.
  std::optional<Time> vacant_since_ =
      origin_.vacant_since;  ///< A hand-over clears it, and so excuses no lag.
  std::optional<Blob> baton_;
  std::optional<Blob> own_baton_;
  std::optional<Time> released_at_;  ///< From kStopped on, when it stopped.
  uint64_t batches_at_release_ = 0;
  Position sent_;                 ///< Set from kStopped on.
  Time owed_from_ = Time::max();  ///< See `Offers`, for the next too.
  Duration last_ack_delay_{};
  Time all_saved_at_ = bid_at_;  ///< When no cursor was last on its way.

  SpinFirstMutex mutex_;  ///< Guards all below. The reader's lock is taken first.
  std::exception_ptr read_failure_;
  /// As the cursor had them, plus what has been taken from the checker and sampled since.
  StreamFigures figures_;
  Offers offers_;  ///< This spell's, as of the last tick.
  Offers earlier_offers_;
  double checking_cpu_seconds_ = 0;  ///< This spell's part of the figure.
  bool is_excused_ = false;          ///< The lag is that of a move.
  bool awaits_first_ = false;        ///< No correction has come since the move.
};

}  // namespace seamgrid
