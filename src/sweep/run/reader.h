#pragma once

#include <atomic>
#include <functional>

#include "base/spin_first_mutex.h"
#include "client/client.h"
#include "sweep/check/checker.h"
#include "sweep/run/core_budget.h"
#include "sweep/run/in_order.h"
#include "sweep/run/stream_count.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// Reads a stream's corrections as they come, has them checked on any workers, and saves the cursor with a
/// `StreamCount`.
class Reader {
 public:
  /// All must outlive the tasks of `workers`. `on_error` is told when the stream can't go on.
  Reader(Checker& checker, Workers& workers, std::function<void(const std::exception&)> on_error);

  /// Call it before `start`, to save other cursors. `make_cursor` is called while the checker accepts
  /// nothing.
  void save_cursors_from(std::function<Cursor()> make_cursor) { make_cursor_ = std::move(make_cursor); }
  /// Call it before `start`. A correction that `may_judge` declines waits, and so do those after it.
  void judge_only_if(std::function<bool(const CorrectionBatch&)> may_judge) {
    may_judge_ = std::move(may_judge);
  }
  /// Call it before `start`. Gaps may cost a thousand times all other checks.
  void find_gaps_on(Workers& workers, CoreBudget* budget) {
    gap_workers_ = &workers;
    gap_budget_ = budget;
  }
  /// Call it before `start`. The other checks are charged to `budget`, but don't wait for it.
  void charge_to(CoreBudget* budget) { budget_ = budget; }
  /// `may_judge` may have changed its mind. Never blocks.
  void reconsider() {
    if (waiting_since()) notify();
  }
  /// Since when a correction has waited, if one does and the reader isn't stalled.
  std::optional<Time> waiting_since() const;
  void start(std::unique_ptr<Consumer> consumer);
  /// There may be something to read. Never blocks.
  void notify();
  /// While it is stalled, it reads only the corrections that start before round `but_until`.
  void set_stalled(bool stalled, Round but_until = 0);
  /// Saves the cursor, if it has moved and wasn't saved a moment ago.
  void confirm(Time now);
  /// Saves it now, and waits until the cluster has it or the deadline passes.
  void flush(Time deadline);
  /// Saves it now, even if only its state has changed.
  void confirm_again();
  /// The same, unless the checker's counts may be unsound.
  void confirm_if_sound();
  /// Calls `make` while the checker accepts nothing. Empty if the checker's counts may be unsound.
  Blob read_if_sound(const std::function<Blob()>& make);
  /// Whether the cluster has the last one. Throws `Error` if the consumer has failed.
  bool all_saved();
  /// Reads nothing more, and lets go of the consumer.
  void abandon();
  /// What examining the corrections took. See `CpuSample`.
  double cpu_seconds();

 private:
  struct Arrival {
    CorrectionBatch batch;
    Time time;
    uint64_t place = 0;
    Findings findings;
  };

  bool is_stalled() const { return read_until_ >= stalled_from_; }
  void read();
  /// Of the next batch. It posts itself again.
  void accept_with_gaps();
  /// These three need the lock.
  void accept(const Findings& findings);
  std::optional<Arrival> next_arrival();
  void confirm_locked(Time now);

  Checker& checker_;
  Workers& workers_;
  Workers* gap_workers_ = &workers_;
  CoreBudget* gap_budget_ = nullptr;
  CoreBudget* budget_ = nullptr;
  const std::function<void(const std::exception&)> on_error_;
  std::function<Cursor()> make_cursor_;
  std::function<bool(const CorrectionBatch&)> may_judge_;
  std::atomic<Time> waiting_since_{Time::max()};
  std::atomic<bool> posted_{false};
  std::atomic<Round> read_until_{0};
  std::atomic<Round> stalled_from_{UINT64_MAX};

  SpinFirstMutex mutex_;
  std::unique_ptr<Consumer> consumer_;  ///< Null before the start and once abandoned.
  std::optional<Arrival> waiting_;
  bool is_torn_ = false;     ///< The checker was interrupted in `accept`, so its counts must not be saved.
  bool finds_gaps_ = false;  ///< `accept_with_gaps` is posted or under way.
  InOrder<Findings> findings_;
  Position confirmed_;
  uint64_t unconfirmed_defects_ = 0;
  Time confirmed_at_;
  double cpu_seconds_ = 0;
};

}  // namespace seamgrid
