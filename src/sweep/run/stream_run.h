#pragma once

#include <algorithm>
#include <deque>
#include <set>

#include "sweep/run/feeder.h"
#include "sweep/run/reader.h"
#include "sweep/run/server_cpu_meter.h"

namespace seamgrid {

/// What a cluster holds, as far as this user may see.
struct ClusterSurvey {
  std::vector<StreamName> streams;
  bool sees_all_users = false;
  std::set<std::string> clients;  ///< The names of those that are connected, whoever's they are.
};

/// The streams of a cluster, as a sweep uses them. `Client` provides these; tests provide their own.
struct StreamService {
  std::function<std::unique_ptr<Producer>(const StreamName&, const Model&, const StreamOptions&)>
      open_producer;
  std::function<std::unique_ptr<Consumer>(const StreamName&, std::function<void()>)> open_consumer;
  std::function<void(const StreamName&)> delete_stream;
  ServerCpuMeter::Ask cpu_seconds;
  std::function<ClusterSurvey()> survey;
};

/// How many calls that wait for the cluster to make at once. Calls that come together share a commit.
inline size_t calls_at_once(size_t streams) {
  return std::min(streams, std::clamp<size_t>(streams / 16, 32, 256));
}

/// The threads that all streams of a run share.
struct RunWorkers {
  explicit RunWorkers(size_t streams);
  void stop();
  Workers& of(const StreamEntry& entry) {
    return !entry.rate ? unclocked : entry.low_latency ? prompt : clocked;
  }

  Workers clocked;    ///< Makes and checks rounds that have a clock.
  Workers prompt;     ///< The same for those of low latency.
  Workers unclocked;  ///< The same for the others, at a lower priority.
  Workers blocking;   ///< Makes the calls that wait for the cluster.
};

/// One stream from its opening to its deletion. One thread calls these methods.
class StreamRun {
 public:
  /// `plan`, `service` and `workers` must outlive this, and the workers must stop before it goes.
  StreamRun(StreamName name, const StreamPlan& plan, const StreamService& service, RunWorkers& workers);

  /// Whether to `open` it before the clock starts. Others are opened shortly before their own start.
  bool opens_early() const;
  /// Blocks, and throws if the cluster refuses. Streams may be opened at the same time.
  void open();
  /// Starts the clock. `run_stop` is when it will stop, if that is known.
  void start(Checker::Options options, std::optional<Time> run_stop);
  void stop_clock(Time time);
  /// Brings `offers` and `deliveries` up to date.
  void look(Time now);
  /// Looks, and takes the next step in the stream's life, if one is due. Call it every few milliseconds.
  void tick(Time now);
  /// The results on disk now have the shots before this round. For any thread.
  void note_stored(Round until) { stored_until_ = until; }
  /// The last step, which `tick` leaves to its caller. The stream's tally must have been stored elsewhere.
  void delete_if_drained();
  /// Lets go of the producer, once the workers have stopped. If the stream stays on the cluster, this saves
  /// its tally there, if that can be done by the deadline.
  void leave(Time deadline);

  const StreamName& name() const { return name_; }
  const StreamPlan& plan() const { return plan_; }
  Feeder& feeder() { return *feeder_; }
  Reader& reader() { return *reader_; }
  /// Only after `leave`.
  const Histogram& ack_delays() const { return acks_.delays(); }
  Checker& checker() { return *checker_; }
  /// As of the last `look`.
  const Offers& offers() const { return offers_; }
  const Deliveries& deliveries() const { return deliveries_; }
  /// Whether it has no more rounds to get saved.
  bool fed() const { return stage_ >= Stage::kDraining || failed_; }
  /// Whether it awaits no more corrections.
  bool drained() const { return stage_ >= Stage::kDrained || failed_; }
  /// Whether it is over, for better or worse.
  bool finished() const { return stage_ == Stage::kFinished || failed_; }
  /// Whether the cluster may still hold it.
  bool on_cluster() const { return stage_ != Stage::kFinished; }
  /// Why it could not go on, or "".
  std::string failure() const { return failed_ ? failure_ : ""; }

 private:
  enum class Stage : uint8_t { kUnopened, kOpened, kFeeding, kDraining, kDrained, kFinished };

  /// Leaves the stream unopened if the cluster doesn't answer: running streams outlast an outage too.
  void open_late();
  void feed(Time now);
  /// Whether failed shots could still be found again after one more seal.
  bool may_seal();
  /// Nodes seal the shot of a producer that was silent for long, as when its machine slept. And a shot that
  /// a lowered limit leaves no room for is sealed here.
  void restart(const std::string& obstacle);
  void close();
  /// Runs `task` off this thread. No step is taken until it ends.
  void run_blocking(std::function<void()> task);
  void fail(const std::exception& error);

  const StreamName name_;
  const StreamPlan& plan_;
  const StreamService& service_;
  RunWorkers& workers_;
  Time run_start_;
  Time run_stop_ = Time::max();  ///< Set once the clock has stopped.
  AckTimer acks_;                ///< It outlives the producer, which tells it.
  std::optional<Checker> checker_;
  std::optional<Feeder> feeder_;
  std::optional<Reader> reader_;
  /// Null until `reader_` exists. The client's thread reads it.
  std::atomic<Reader*> to_notify_{nullptr};
  Offers offers_;
  Deliveries deliveries_;
  std::atomic<Round> stored_until_{0};
  bool waits_for_store_ = false;

  std::atomic<Stage> stage_{Stage::kUnopened};
  std::atomic<bool> in_blocking_task_{false};  ///< While it is set, the fields below belong to the task.
  std::shared_ptr<Producer> producer_;
  std::unique_ptr<Consumer> consumer_;
  std::optional<Position> restarted_at_;
  /// Where shots were sealed after `stored_until_`, if failed shots are kept. Each seal moves all later
  /// shots. Invariant: the cursor has room for the spans between them, so every counted shot can be drawn
  /// again.
  std::deque<Round> unstored_seals_;
  bool half_opened_ = false;  ///< An open got no answer, so the cluster may hold the stream.
  Round sealed_end_ = 0;      ///< All of the stream that was saved. Fixed from kDraining on.

  std::once_flag failing_;
  std::string failure_;  ///< Written once, before `failed_`.
  std::atomic<bool> failed_{false};
};

}  // namespace seamgrid
