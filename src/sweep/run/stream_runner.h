#pragma once

#include "sweep/run/feeder.h"
#include "sweep/run/reader.h"

namespace seamgrid {

/// Runs one stream, of a sweep or a job: it feeds the producer by the plan, has every correction checked,
/// saves the cursor, seals the last shot and reads to the end. Its owner opens the ends, and decides what to
/// do about an obstacle.
///
/// It takes its time and threads from `Workers`, and never waits for the cluster, so the simulator runs it
/// too. One thread at a time calls its methods, unless they say otherwise.
class StreamRunner {
 public:
  enum class Stage : uint8_t {
    kUnstarted,
    kFeeding,
    kSealing,   ///< After an obstacle, to go on with a new shot.
    kClosing,   ///< It has given up the rounds that were unsaved after its clock stopped.
    kDraining,  ///< All its rounds are offered.
    kDrained,   ///< All that were saved are corrected.
  };

  /// What jobs add to the work on a stream.
  struct Extras {
    CoreBudget* budget = nullptr;    ///< For all but its gaps.
    Workers* gap_workers = nullptr;  ///< By default, those that do the rest.
    CoreBudget* gap_budget = nullptr;
  };

  /// `plan` and `workers` must outlive this.
  StreamRunner(const StreamPlan& plan, Workers& workers, const Extras& extras);
  /// Waits for its tasks that are running.
  ~StreamRunner();

  /// For the client's thread, as in `Client::open_consumer` and `StreamOptions`.
  void on_readable();
  void on_acknowledged(Round end);

  /// Call it before any method below. `stop` is when the clock will stop, if that is known.
  void set_clock(Checker::Options options, std::optional<Time> stop);
  /// Goes on from what another runner has counted. `last` is the last batch that the stream holds.
  void resume(const Checker::Saved& saved, const Extent& last);
  /// Without a `producer`, it only saves cursors.
  void start(std::unique_ptr<Producer> producer, std::unique_ptr<Consumer> consumer);

  /// Brings `offers` and `deliveries` up to date.
  void look(Time now);
  /// Throws what has kept it from reading on, if anything has.
  void check_reading();
  /// Call it every 50 ms or so, after `look`. It saves the cursor if that is due, and may go to the next
  /// stage. Throws `Error` if it has lost an end of the stream.
  void step(Time now);
  /// Makes no more rounds fall due, and soon gives up any that aren't saved.
  void stop_clock(Time time);
  /// Gets past the obstacle in `offers`: it seals the shot under way, and goes on with a new one. `step`
  /// throws that obstacle if the stream has got no further since the last time.
  void seal_and_go_on();
  /// Offers nothing more, and returns the end of what it has offered.
  Position stop_feeding();
  /// Lets go of the producer, so that no more acknowledgements are heard.
  void drop_producer();
  /// Lets go of both ends, as if this process had died.
  void drop();

  Stage stage() const { return stage_; }
  bool has_clock() const { return checker_.has_value(); }
  bool has_stopped_by(Time now) const { return now >= stopped_at_; }
  const Offers& offers() const { return offers_; }
  const Deliveries& deliveries() const { return deliveries_; }
  /// Rounds before this are saved, by its own producer's word. Unlike `offers`, it is never out of date. For
  /// any thread.
  Round acknowledged() const { return acknowledged_; }
  /// Where `seal_and_go_on` has last sealed it.
  const std::optional<Position>& restarted_at() const { return restarted_at_; }
  Producer& producer() { return *producer_; }
  Checker& checker() { return *checker_; }
  Feeder& feeder() { return *feeder_; }
  Reader& reader() { return *reader_; }
  AckTimer& acks() { return acks_; }

 private:
  void raise_acknowledged(Round end);
  /// Seals a shot that the end of the time has left unfinished.
  void end_feeding();
  /// Whether the clock has stopped so long ago that the rounds which are still unsaved are given up.
  bool abandons_rest(Time now) const;
  void go_on_once_sealed();
  void drain_once_closed();

  const StreamPlan& plan_;
  const Extras extras_;
  /// Its own ways to the shared threads, so that it can end its tasks, and then be freed.
  Workers working_;
  Workers finding_gaps_;

  AckTimer acks_;  ///< It outlives the producer, which tells it.
  std::atomic<Round> acknowledged_{0};
  std::optional<Checker> checker_;
  std::optional<Feeder> feeder_;
  std::atomic<Reader*> to_notify_{nullptr};  ///< Null until `reader_` exists.
  std::optional<Reader> reader_;
  std::shared_ptr<Producer> producer_;

  Stage stage_ = Stage::kUnstarted;
  Offers offers_;
  Deliveries deliveries_;
  Time stopped_at_ = Time::max();
  std::optional<Position> restarted_at_;
  Round end_ = 0;  ///< Of the stream, from kDraining on.

  std::mutex mutex_;  ///< Guards the next.
  std::exception_ptr read_failure_;
};

}  // namespace seamgrid
