#pragma once

#include <asio/steady_timer.hpp>

#include "pool/unit_process.h"

namespace seamgrid::pool {

/// Keeps a pool's unit processes running, and says when it can't.
class Supervisor {
 public:
  struct Handlers {
    /// The unit has no process, and is about to get one.
    std::function<void(uint32_t unit)> before_start;
    std::function<void(uint32_t unit, Mishap)> on_death;
  };

  /// Throws `Error` if the program can't be started.
  Supervisor(asio::io_context& io, PoolOptions options, UnitFiles files, Handlers handlers);

  void on_started(uint32_t unit);
  /// Some unit has finished an order.
  void on_outcome() { crashes_in_a_row_ = 0; }
  /// Kills a unit, which is then restarted like any other.
  void replace(uint32_t unit);
  /// Since the first call that found its process with the CPU time that it has now.
  Duration still_for(uint32_t unit, Time now);

  std::vector<pid_t> pids() const;
  double cpu_seconds() const;
  uint64_t restarts() const { return restarts_; }
  /// See `PoolStats::trouble`.
  std::string trouble() const;

 private:
  struct Unit {
    std::unique_ptr<UnitProcess> process;  ///< Null between a death and the restart.
    bool started = false;                  ///< This process has said so.
    bool failed_to_start = false;          ///< At its last try.
    asio::steady_timer restart;
    std::optional<double> cpu_seconds;  ///< As `still_for` last found them,
    Time still_since;                   ///< and first.
  };

  void start(uint32_t unit);
  void on_exit(uint32_t unit, int status);
  void restart_soon(uint32_t unit);

  asio::io_context& io_;
  const PoolOptions options_;
  const UnitFiles files_;
  const Handlers handlers_;
  std::vector<Unit> units_;
  double ended_cpu_seconds_ = 0;
  uint64_t restarts_ = 0;
  uint32_t crashes_in_a_row_ = 0;
  Time last_crash_;
  /// Lets handlers that are already queued tell that this is gone.
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
};

}  // namespace seamgrid::pool
