#pragma once

#include "pool/own_units.h"
#include "sim/process.testing.h"

namespace seamgrid::simulator {

struct UnitOptions {
  uint32_t count = 2;
  /// What a unit takes for an order. The default is a hundred times a real unit's, so that a few small
  /// streams stand for many large ones.
  Duration per_defect = 5us;
  Duration per_round = 5us;
};

/// A machine's units. Their corrections come from the real kernel, and their times from a cost model. They
/// run no grids: the scheduler takes such a window back, and gives it to one unit.
class Units final : public pool::OwnUnits {
 public:
  /// All simulated pools share each model's tables.
  static std::shared_ptr<const PoolModel> prepare(const Model& model);

  /// Orders take `slowness` times as long.
  Units(World& world, Process& process, const UnitOptions& options, const double& slowness, Handlers handlers)
      : world_(world),
        process_(process),
        options_(options),
        slowness_(slowness),
        handlers_(std::move(handlers)),
        units_(options.count) {}

  uint32_t count() const override { return options_.count; }
  uint32_t responsive() const override;
  Duration backlog(pool::Priority priority) const override { return queues_[size_t(priority)].backlog; }
  bool accept(const PoolModel&, Time) override { return true; }
  void start(std::vector<pool::Order> orders, pool::Priority priority, Time now) override;
  std::vector<Running> running() const override;
  void cancel(pool::AttemptId attempt, Time now) override;
  void relay(pool::Relay) override {}
  void poll(Time) override {}
  void note_takers(Time) override {}
  void wake_units(Time now) override;
  void tick(Time) override {}
  bool has_work() const override { return unanswered_ != 0; }
  std::vector<pid_t> pids() const override { return {}; }
  double cpu_seconds() const override { return to_seconds(cpu_); }
  uint64_t restarts() const override { return restarts_; }
  std::string trouble() const override { return {}; }

  /// The next order that a unit takes ends that unit.
  void end_one(pool::Mishap mishap) { next_mishap_ = mishap; }
  /// The next order that a unit takes is held up for this long.
  void stall_one(Duration span) { next_stall_ = span; }

  bool all_crash = false;

 private:
  struct Queue {
    std::deque<pool::Order> orders;
    Duration backlog{};
  };
  struct Unit {
    std::optional<Running> running;
    bool is_stalled = false;
  };

  void run(Unit& unit, const pool::Order& order);
  void give(pool::Answer answer);

  World& world_;
  Process& process_;
  const UnitOptions options_;
  const double& slowness_;
  const Handlers handlers_;
  std::array<Queue, pool::kPriorities.size()> queues_;
  std::vector<Unit> units_;
  size_t unanswered_ = 0;
  std::optional<pool::Mishap> next_mishap_;
  Duration next_stall_{};
  Duration cpu_{};
  uint64_t restarts_ = 0;
};

}  // namespace seamgrid::simulator
