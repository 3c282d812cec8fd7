#pragma once

#include "job/streams/bid.h"
#include "job/streams/error_share.h"
#include "job/streams/gap_threads.h"
#include "job/streams/release.h"
#include "job/streams/stream_statistics.h"
#include "sweep/run/run_workers.h"

namespace seamgrid {

/// One generator's spell with a job's stream: it takes both ends, goes on from the cursor, and has a
/// `StreamRunner` run it until the stream is done or another generator has it. One thread at a time calls
/// these methods. Destroying it waits for its tasks that are running, a bid among them.
///
/// Unlike a sweep, it never stops the runner's clock or seals past an obstacle. So its shots depend on the
/// plan alone.
///
/// The two ends are won apart, so for a moment this may read the corrections of rounds that another generator
/// has sent. It judges none until its own producer has had those rounds acknowledged.
class JobStream {
 public:
  /// As a `Bid::Attempt`.
  using Open = std::function<std::optional<Client::Ends>(std::function<void()> on_readable,
                                                         std::function<void(Round)> on_acknowledged)>;

  /// How the spell has come about.
  struct Origin {
    NodeId generator = 0;
    std::optional<Time> vacant_since;  ///< When the stream last showed progress, if the clocks had started.
    bool awaits_baton = false;         ///< `Open` then sets `Ends::read_from`.
    bool is_takeover = false;          ///< Even with a baton.
  };

  /// The workers must last until this is over. Its checker adds its errors to `checkers_point`. `max_errors`
  /// goes by the plan's point, which has the streams' whole tallies, or shots that are decoded again after a
  /// move would count twice towards it.
  JobStream(std::string name, StreamPlan plan, std::shared_ptr<PointCounts> checkers_point, Origin origin,
            Open open, RunWorkers& workers, GapThreads* gaps = nullptr, CoreBudget* budget = nullptr);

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
  StreamsPace take_pace() { return statistics_ ? statistics_->take_pace() : StreamsPace{}; }
  bool is_moving() const;
  Checker& checker() { return runner_.checker(); }
  std::optional<uint64_t> errors_left() const { return plan_.errors_left(); }
  bool is_open() const { return stage() != Stage::kBidding && stage() != Stage::kOver; }
  bool has_started() const { return runner_.has_clock(); }
  bool is_over() const { return stage() == Stage::kOver; }
  /// Once it is over: why it let go, if another generator might do better and none had taken the stream.
  const std::string& trouble() const { return trouble_; }
  /// Once it is over: whether `recover` has lost what the stream had counted, so that nobody can go on with
  /// it.
  bool is_lost() const { return is_lost_; }
  /// Once it is over: the `ShotLacksRoom` for which it let go, or "".
  const std::string& lack_of_room() const { return lack_of_room_; }
  bool has_delivered() const { return runner_.deliveries().position.round > resumed_at_; }

 private:
  enum class Stage : uint8_t { kBidding, kOpened, kRunning, kStopped, kSavingLast, kOver };

  /// For any thread.
  Stage stage() const;
  bool is_feeding() const {
    return stage_ == Stage::kRunning && runner_.stage() == StreamRunner::Stage::kFeeding;
  }
  std::optional<Client::Ends> attempt_bid(const Open& open);
  void start(Time now, const RunClock& clock);
  /// Has the runner go on from the baton, or else from the saved cursor, and returns its figures. If the
  /// stream can't go on, they have its `failure`.
  StreamFigures resume(const Cursor& saved, const RunClock& clock, Time now);
  bool may_judge(const CorrectionBatch& batch);
  void step(Time now);
  /// Throws `Error` if the producer can't go on. Returns what is wrong if the trouble is this machine's own.
  std::string check_feeding();
  void set_pace(Time now);
  /// The reader saves a cursor only if it has moved, and the figures travel in that.
  void save_figures_if_stuck(Time now);
  void end_when_drained(Time now);
  void give_up(std::string trouble);
  void finish(std::string failure);
  void note(Time now);
  Cursor make_cursor();

  const std::string name_;
  const StreamPlan plan_;
  const std::shared_ptr<PointCounts> checkers_point_;
  const Origin origin_;
  GapRoom* const gap_room_;
  const Workers& workers_;

  // They are made at the start, and the runner's tasks use them.
  std::optional<StreamClock> clock_;
  std::optional<StreamStatistics> statistics_;
  StreamRunner runner_;
  std::optional<Release> release_;

  std::atomic<Stage> stage_{Stage::kBidding};  ///< Until the start it stays so, and `bid_` tells.
  /// A hand-over clears it, and so excuses no lag.
  std::optional<Time> vacant_since_ = origin_.vacant_since;
  std::optional<Blob> baton_;
  std::optional<Blob> own_baton_;
  Round resumed_at_ = 0;
  Time all_saved_at_;  ///< When no cursor was last on its way.
  std::optional<Leeway> leeway_;
  Round held_from_ = UINT64_MAX;  ///< The last `first_held_round`.
  struct Look {
    Time at;
    Round due = 0;
    std::optional<Round> delivered;
  } last_look_;
  std::string trouble_;
  bool is_lost_ = false;
  std::string lack_of_room_;

  Bid bid_;  ///< Last, since it uses the others at once.
};

}  // namespace seamgrid
