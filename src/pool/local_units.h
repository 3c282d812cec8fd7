#pragma once

#include <deque>
#include <unordered_map>

#include "pool/own_units.h"
#include "pool/shm/stored_orders.h"
#include "pool/shm/switchboard.h"
#include "pool/supervisor.h"

namespace seamgrid::pool {

/// This machine's units. It fills their queues, wakes as few as will do, and follows who has taken what.
class LocalUnits final : public OwnUnits {
 public:
  LocalUnits(asio::io_context& io, const PoolOptions& options, const ModelStore& models, Handlers handlers);

  uint32_t count() const override { return backplane_.units(); }
  uint32_t responsive() const override;
  Duration backlog(Priority priority) const override;
  bool accept(const PoolModel&, Time) override { return true; }
  void start(std::vector<Order> orders, Priority priority, Time now) override;
  std::vector<Running> running() const override;
  void cancel(AttemptId attempt, Time now) override;
  void relay(Relay relay) override;
  void poll(Time now) override;
  void note_takers(Time now) override;
  void wake_units(Time now) override;
  void set_parcel_wait(Duration wait) override { parcel_wait_ = wait; }
  void tick(Time now) override;
  bool has_work() const override { return !gangs_.empty(); }
  std::vector<pid_t> pids() const override { return supervisor_.pids(); }
  double cpu_seconds() const override { return supervisor_.cpu_seconds(); }
  uint64_t restarts() const override { return supervisor_.restarts(); }
  std::string trouble() const override { return supervisor_.trouble(); }

 private:
  struct Entry {
    Duration cost{};
    std::optional<uint32_t> worker;
    bool is_open = true;  ///< Neither seen to be taken, nor withdrawn.
    bool answered = false;
  };
  /// The orders of one attempt. It lasts until all are answered and it has left its queue.
  struct Gang {
    AttemptId attempt = 0;
    Priority priority = Priority::kPrompt;
    BoxIndex first_box = 0;
    std::vector<Entry> entries;
    size_t unanswered = 0;
    StoredOrders stored;
    std::optional<WorkQueue::Ticket> first_ticket;  ///< Unset while the queue is too full for it.
    std::optional<Time> started;                    ///< When a unit last took one of its orders.
    Time last_step;                                 ///< When it was last seen to move.
    std::optional<uint32_t> steps;                  ///< The sum of its workers' `steps`, as last seen.
    std::optional<Time> cancelled;
    bool is_queued = true;
    std::vector<Relay> unsent;  ///< Frames for boxes that no unit has taken yet.
  };
  struct Queue {
    std::deque<Gang*> gangs;  ///< Up to the last with an open entry.
    size_t pushed = 0;        ///< Of `gangs`, those in shared memory.
    WorkQueue::Ticket next_ticket = 0;
    Duration backlog{};  ///< Of the open entries.
    Time last_moved;     ///< When its first gang became so, or last had an entry taken.
  };
  struct WorkerState {
    bool is_running = false;  ///< Its process has started.
    uint32_t held = 0;        ///< Entries that it has taken and not answered.
    Time free_at;             ///< When it should next look at its queues, as long as it is awake.
    /// It didn't take an order or give one up when it should have, and has shown no life since.
    std::optional<Time> unresponsive_since;
  };

  Queue& queue_of(Priority priority) { return queues_[static_cast<size_t>(priority)]; }
  void push_waiting(Priority priority);
  /// Returns whether any entry is still open.
  bool note_takers(Gang& gang, Time now);
  void note_steps(Gang& gang, Time now);
  void close(Gang& gang, Entry& entry);
  void finish(Answer&& answer, Time now);
  void erase_if_done(const Gang& gang);
  void wake_class(WorkerClass worker_class, Time now);
  /// It holds an order, or is awake while one waits.
  bool has_work_for(uint32_t unit);
  /// Those that have work and take no CPU time, wherever they stopped and whichever worker has it.
  void replace_still_units(Time now);
  void on_death(uint32_t unit, Mishap mishap);
  void send(uint32_t worker, const ToWorker& message);
  void listen();
  /// Polls until `PoolOptions::spin` has passed without news, and then listens.
  void spin();
  bool serve(uint32_t worker);

  asio::io_context& io_;
  const Duration spin_;
  Duration parcel_wait_;
  const Handlers handlers_;
  Backplane backplane_;
  OrderStore orders_;
  CorePlacement placement_ = backplane_.pool_placement();
  asio::posix::stream_descriptor doorbell_;
  Switchboard links_;  ///< By worker. It has none while its unit is dead.
  std::vector<WorkerState> workers_;
  std::unordered_map<AttemptId, Gang> gangs_;
  std::vector<Gang*> running_;  ///< Those that have started, and have orders unanswered.
  std::array<Queue, kPriorities.size()> queues_;
  std::vector<Answer> withdrawn_;  ///< For orders that no unit took. They are passed on in `poll`.
  Bytes frame_;
  Time last_heard_;
  Time next_cpu_check_;
  /// Lets handlers that are already queued tell that this is gone.
  std::shared_ptr<uint64_t> rings_ = std::make_shared<uint64_t>();
  Supervisor supervisor_;  ///< Last, so that units die before what they read is released.
};

}  // namespace seamgrid::pool
