#pragma once

#include "pool/pool.h"
#include "pool/units.h"

namespace seamgrid::pool {

/// The units of a pool's own machine: processes, or simulated ones.
class OwnUnits : public Units {
 public:
  /// Passes on whatever has arrived, without waiting for the event loop or calling `on_quiet`.
  virtual void poll(Time now) = 0;
  /// Brings `backlog` and `running` up to date.
  virtual void note_takers(Time now) = 0;
  /// Wakes units for what has been started. Call it before the thread sleeps.
  virtual void wake_units(Time now) = 0;
  /// From now on, a whole parcel waits about this long for a unit that is awake, before another is woken.
  virtual void set_parcel_wait(Duration /*wait*/) {}
  /// Looks for units that have stopped. Call it every few milliseconds while `has_work`.
  virtual void tick(Time now) = 0;
  virtual bool has_work() const = 0;

  // As in `Pool` and `PoolStats`.
  virtual std::vector<pid_t> pids() const = 0;
  virtual double cpu_seconds() const = 0;
  virtual uint64_t restarts() const = 0;
  virtual std::string trouble() const = 0;
};

/// What a pool needs of its machine.
struct PoolSeams {
  std::shared_ptr<Loop> loop;
  /// See `Pool::prepare`. It owns what it uses.
  std::function<std::shared_ptr<const PoolModel>(const Model&)> prepare;
  std::function<std::unique_ptr<OwnUnits>(Units::Handlers)> start_units;
  std::function<std::shared_ptr<Connection>(const LenderAddress&)> connect;
};

}  // namespace seamgrid::pool
