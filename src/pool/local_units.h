#pragma once

#include <asio/steady_timer.hpp>

#include "pool/schedule/scheduler.h"
#include "pool/shm/switchboard.h"
#include "pool/unit_process.h"

namespace seamgrid::pool {

/// Keeps this machine's units running, and carries messages to and from their workers.
class LocalUnits {
 public:
  struct Handlers {
    std::function<void(WorkerId, FromWorker)> on_message;
    std::function<void(WorkerId, const Death&)> on_death;
    /// After each run of the others.
    std::function<void()> on_quiet;
  };

  LocalUnits(asio::io_context& io, PoolOptions options, std::shared_ptr<const ModelStore> store,
             Handlers handlers);

  const Backplane& backplane() const { return backplane_; }
  /// The worker must have been heard since it last died.
  void send(WorkerId worker, ByteView frame);
  /// Passes on whatever has arrived, without waiting for the event loop or calling `on_quiet`.
  void poll();
  /// Kills a running unit, which is then restarted like any other.
  void replace(uint32_t unit) { units_[unit].process->kill(); }

  std::vector<pid_t> pids() const;
  double cpu_seconds() const;
  /// See `PoolStats::trouble`.
  std::string trouble() const;
  uint64_t restarts() const { return restarts_; }

 private:
  struct Unit {
    std::unique_ptr<UnitProcess> process;  ///< Null between a death and the restart.
    bool heard = false;                    ///< Since it was started.
    bool failed_to_start = false;          ///< At its last try.
    asio::steady_timer restart;
  };

  void start(uint32_t unit);
  void on_exit(uint32_t unit, int status);
  void restart_after(uint32_t unit, Duration delay);
  void listen();
  /// Polls until `PoolOptions::spin` has passed without news, and then listens.
  void spin();
  bool serve(WorkerId worker);

  asio::io_context& io_;
  PoolOptions options_;
  std::shared_ptr<const ModelStore> store_;
  Handlers handlers_;
  Backplane backplane_;
  Seat seat_ = backplane_.pool_seat();
  asio::posix::stream_descriptor doorbell_;
  Switchboard links_;  ///< By worker. It has none while its unit is dead.
  Time last_heard_;
  std::vector<Unit> units_;
  double ended_cpu_seconds_ = 0;
  uint64_t restarts_ = 0;
  uint32_t crashes_in_a_row_ = 0;  ///< Since any unit last finished an order.
  Time last_crash_;
  /// Lets handlers that are already queued tell that this is gone.
  std::shared_ptr<uint64_t> rings_ = std::make_shared<uint64_t>();
};

}  // namespace seamgrid::pool
