#pragma once

#include <deque>

#include "sweep/run/run_workers.h"
#include "sweep/run/stream_runner.h"
#include "sweep/run/stream_service.h"

namespace seamgrid {

/// What a sweep does around a stream's `StreamRunner`. It creates the stream and deletes it, and since nobody
/// else can take over, it seals the shot to get past an obstacle. One thread calls these methods.
class SweepStream {
 public:
  /// `plan`, `service` and `workers` must outlive this, and the workers must stop before it goes.
  SweepStream(StreamName name, const StreamPlan& plan, const StreamService& service, RunWorkers& workers);

  /// Whether to `open` it before the clock starts. Others are opened shortly before their own start.
  bool opens_early() const;
  /// Blocks, and throws if the cluster refuses. Streams may be opened at the same time.
  void open();
  /// Starts the clock. `run_stop` is when it will stop, if that is known.
  void start(Checker::Options options, std::optional<Time> run_stop);
  /// Takes the next step in the stream's life, if one is due. Call it every few milliseconds.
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
  StreamRunner& runner() { return runner_; }
  const Offers& offers() const { return runner_.offers(); }
  const Deliveries& deliveries() const { return runner_.deliveries(); }
  /// Whether it has no more rounds to get saved.
  bool fed() const;
  /// Whether it awaits no more corrections.
  bool drained() const { return stage_ >= Stage::kDrained || failed_; }
  /// Whether it is over, for better or worse.
  bool finished() const { return stage_ == Stage::kFinished || failed_; }
  /// Whether the cluster may still hold it.
  bool on_cluster() const { return stage_ != Stage::kFinished; }
  /// Why it could not go on, or "".
  std::string failure() const { return failed_ ? failure_ : ""; }

 private:
  enum class Stage : uint8_t { kUnopened, kOpened, kRunning, kDrained, kFinished };

  /// Leaves the stream unopened if the cluster doesn't answer: running streams outlast an outage too.
  void open_late();
  void run(Time now);
  /// Whether failed shots could still be found again after one more seal.
  bool may_seal();
  /// Runs `task` off this thread. No step is taken until it ends.
  void run_blocking(std::function<void()> task);
  void fail(const std::exception& error);

  const StreamName name_;
  const StreamPlan& plan_;
  const StreamService& service_;
  Workers& blocking_;
  StreamRunner runner_;
  Time run_start_;
  std::atomic<Round> stored_until_{0};
  /// Where shots were sealed after `stored_until_`, if failed shots are kept. Each seal moves all later
  /// shots. Invariant: the cursor has room for the spans between them, so every counted shot can be drawn
  /// again.
  std::deque<Round> unstored_seals_;
  bool waits_for_store_ = false;

  std::atomic<Stage> stage_{Stage::kUnopened};
  std::atomic<bool> in_blocking_task_{false};  ///< While it is set, the fields below belong to the task.
  Client::Ends ends_;                          ///< Until the runner has them.
  bool half_opened_ = false;                   ///< An open got no answer, so the cluster may hold the stream.
  std::string failure_;                        ///< Written once, before `failed_`.
  std::atomic<bool> failed_{false};
};

}  // namespace seamgrid
