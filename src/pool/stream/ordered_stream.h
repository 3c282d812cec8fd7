#pragma once

#include <deque>

#include "base/small_queue.h"
#include "pool/schedule/scheduler.h"
#include "pool/stream/legs.h"
#include "pool/stream/parcel_cutter.h"

namespace seamgrid::pool {

/// Runs one stream's parcels all at once, closes the junctions between them, and delivers them in order.
class OrderedStream final : public StreamDecoder {
 public:
  /// `dispatch` is called after `feed` has queued tasks. `kept` lasts as long as the stream.
  OrderedStream(const Loop& loop, Scheduler& scheduler, std::function<void()> dispatch, TaskSource source,
                Pool::Deliver deliver, std::shared_ptr<const void> kept = nullptr);
  ~OrderedStream() override;

  void feed_under(const RoundBatch& batch, std::shared_ptr<const PoolModel> model) override;
  bool wants_more() const override;
  void prefetch() const override;
  double cores() const override { return source_->cpu.units(loop_.now()); }

 private:
  /// A parcel, until its corrections are delivered.
  struct Entry {
    std::shared_ptr<const TaskSource> source;  ///< With the model that its junction needs too.
    Extent extent;
    Round input_end = 0;
    double weight = 0;
    Duration cost{};
    TaskPtr task;  ///< The parcel, or later its junction. Null while neither is under way.
    std::optional<std::vector<EdgeIndex>> carried_in;
    std::optional<Outcome> outcome;
    bool crashes_units = false;  ///< It will never be delivered, and `on_crash` has yet to be called.
    Legs legs;
  };
  /// The window whose rounds are coming.
  struct Coming {
    Legs legs;
    TaskPtr task;  ///< The leg under way.
  };

  bool awaits_first_result() const;
  std::optional<Parcel> next_parcel();
  Duration cost_of(const Parcel& parcel, double weight) const;
  /// Returns whether there were any.
  bool submit_parcels();
  void submit(uint64_t number, Work work, Duration cost);
  /// `place` holds the task.
  void submit(TaskPtr& place, Task task);
  /// What the entry's legs leave of its parcel.
  void submit_rest(uint64_t number, Parcel parcel);
  /// Cancels the leg under way.
  Legs take_coming();
  /// Returns whether it was time for one.
  bool submit_early_leg();
  /// `parcel` has the window's rounds so far. Any result but the last leg's outcome is in `legs` before
  /// `done` is called.
  Task leg_task(Legs& legs, Parcel parcel, std::optional<LegEnds> ends, std::function<void(TaskResult)> done);
  /// What the last parcel carries into the next, if that is known.
  std::optional<std::vector<EdgeIndex>> carried_on() const;
  void learn_cost(double weight, Duration expected, const TaskResult& result, double relative_work);
  void on_parcel(uint64_t number, TaskResult result);
  void on_junction(uint64_t number, TaskResult result);
  void carry_into(uint64_t number, const std::vector<EdgeIndex>& edges);
  void close_junction_if_ready(uint64_t number);
  /// May destroy this stream.
  void deliver_ready();
  Entry& entry(uint64_t number) { return entries_[number - first_number_]; }

  const Loop& loop_;
  const Time opened_ = loop_.now();
  Scheduler& scheduler_;
  std::function<void()> dispatch_;
  const std::shared_ptr<const void> kept_;
  std::shared_ptr<const TaskSource> source_;
  /// Shared, so that a call can outlive the stream that it destroys.
  std::shared_ptr<Pool::Deliver> deliver_;
  SmallQueue<std::pair<RoundBatch, std::shared_ptr<const PoolModel>>, 1> uncut_;
  ParcelCutter cutter_;
  Round parcel_rounds_ = 1;  ///< For the batch that `cutter_` is on.

  std::optional<LegPacer> pacer_;  ///< Unset if the stream's windows go whole.
  Coming coming_;

  std::deque<Entry> entries_;
  uint64_t first_number_ = 0;            ///< Of `entries_.front()`, counting parcels from 0.
  Duration undelivered_{};               ///< The entries' costs.
  std::vector<EdgeIndex> last_carried_;  ///< Out of the last parcel delivered.
  double seconds_per_weight_;            ///< A running mean of what the stream's parcels took.
  uint32_t results_ = 0;                 ///< That the mean rests on, beside the first guess.
};

}  // namespace seamgrid::pool
