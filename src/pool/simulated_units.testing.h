#pragma once

#include <array>
#include <deque>
#include <map>

#include "pool/schedule/scheduler.h"

namespace seamgrid::pool {

/// Units on a simulated clock, which take as long as each order expects. A unit's bulk worker runs only
/// while its prompt one doesn't, and a box only once all its grid's units here do.
class SimulatedUnits final : public Units {
 public:
  struct Unit {
    std::optional<Order> prompt;
    std::optional<Order> bulk;
    Duration prompt_spent{};
    Duration bulk_spent{};
    bool stopped = false;
  };

  explicit SimulatedUnits(uint32_t count) : units(count) {}

  uint32_t count() const override { return units.size(); }
  uint32_t responsive() const override;
  Duration backlog(Priority priority) const override;
  bool is_quick(Time) const override { return !is_slow; }
  bool accept(const PoolModel&, Time) override { return true; }
  void start(std::vector<Order> orders, Priority priority, Time now) override;
  std::vector<Running> running() const override;
  void cancel(AttemptId attempt, Time) override { gangs_.at(attempt).cancelled = true; }
  void relay(Relay) override {}

  /// Runs for `step`, up to `now`, and gives the scheduler what was answered.
  void run(Duration step, Time now, Scheduler& scheduler);
  /// Ends and restarts the first unit that has an order. Returns whether there was one.
  bool end_busy_unit(Mishap mishap, Time now, Scheduler& scheduler);

  bool is_cancelled(AttemptId attempt) const { return gangs_.at(attempt).cancelled; }

  std::vector<Unit> units;
  std::map<Priority, size_t> orders_by_priority;
  bool is_remote = false;  ///< Its backlog includes running orders, as a `Borrower`'s does.
  double slowness = 1;     ///< Orders take this many times as long as they expect.
  bool is_slow = false;
  bool shows_steps = false;
  double box_slowness = 1;  ///< Boxes take this many times that.
  double starvation = 0;    ///< The waits for a core that units report, over their CPU time.

 private:
  struct Gang {
    size_t size = 0;
    std::optional<Time> started;
    bool cancelled = false;
  };

  void take(std::optional<Order>& held, Duration& spent, Priority priority, Time now);
  bool may_run(const Order& order) const;

  std::array<std::deque<Order>, kPriorities.size()> queues_;
  std::map<AttemptId, Gang> gangs_;
  std::map<AttemptId, size_t> answered_;
};

}  // namespace seamgrid::pool
