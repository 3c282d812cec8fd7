#pragma once

#include "job/streams/gap_threads.h"
#include "job/streams/held_stream.h"
#include "job/streams/release.h"
#include "job/streams/stream_statistics.h"
#include "sweep/run/run_workers.h"

namespace seamgrid {

/// A spell with a stream that has rounds, which a `StreamRunner` runs. Unlike a sweep, it never stops the
/// runner's clock or seals past an obstacle. So its shots depend on the plan alone.
///
/// The two ends are won apart, so for a moment this may read the corrections of rounds that another generator
/// has sent. It judges none until its own producer has had those rounds acknowledged.
class JobStream final : public HeldStream {
 public:
  /// The workers must last until this is over. Its checker adds its errors to `checkers_point`. `max_errors`
  /// goes by the plan's point, which has the streams' whole tallies, or shots that are decoded again after a
  /// move would count twice towards it.
  JobStream(std::string name, StreamPlan plan, std::shared_ptr<PointCounts> checkers_point, Origin origin,
            Open open, RunWorkers& workers, GapThreads* gaps = nullptr, CoreBudget* budget = nullptr);

  Time rests_until(Time now, Duration longest_rest) const override;
  void drop() override;
  void release(Time now) override;
  Blob spare_baton() override;
  Spell spell(Time now) const override;
  StreamsPace take_pace() override { return statistics_ ? statistics_->take_pace() : StreamsPace{}; }
  bool is_moving() const override;
  Checker& checker() override { return runner_.checker(); }
  bool has_started() const override { return runner_.has_clock(); }
  bool has_delivered() const override { return runner_.deliveries().position.round > resumed_at_; }

 private:
  Bid& bid() override { return bid_; }
  const Bid& bid() const override { return bid_; }
  bool is_feeding() const {
    return stage_ == Stage::kRunning && runner_.stage() == StreamRunner::Stage::kFeeding;
  }
  std::optional<Client::Ends> attempt_bid(const Open& open);
  void start(Time now, const RunClock& clock) override;
  /// Has the runner go on from the baton, or else from the saved cursor, and returns its figures. If the
  /// stream can't go on, they have its `failure`.
  StreamFigures resume(const RunClock& clock, Time now);
  bool may_judge(const CorrectionBatch& batch);
  void step(Time now) override;
  /// Throws `Error` if the producer can't go on. Returns what is wrong if the trouble is this machine's own.
  std::string check_feeding();
  void set_pace(Time now);
  /// The reader saves a cursor only if it has moved, and the figures travel in that.
  void save_figures_if_stuck(Time now);
  void end_when_drained(Time now);
  void finish(std::string failure);
  void note(Time now);
  Cursor make_cursor();

  const std::shared_ptr<PointCounts> checkers_point_;
  GapRoom* const gap_room_;
  const Workers& workers_;

  // The runner's tasks use these two, which are made at the start.
  std::optional<StreamClock> clock_;
  std::optional<StreamStatistics> statistics_;
  StreamRunner runner_;
  std::optional<Release> release_;

  Round resumed_at_ = 0;
  Time all_saved_at_;             ///< When no cursor was last on its way.
  Round held_from_ = UINT64_MAX;  ///< The last `first_held_round`.
  struct Look {
    Time at;
    Round due = 0;
    std::optional<Round> delivered;
  } last_look_;

  Bid bid_;  ///< Last, since it uses the others at once.
};

}  // namespace seamgrid
