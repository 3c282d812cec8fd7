#include "pool/supervisor.h"

#include <sys/wait.h>

#include <csignal>

#include "base/error.h"
#include "base/log.h"

namespace seamgrid::pool {
namespace {

/// Between tries to start a unit that can't start.
constexpr Duration kRetryDelay = std::chrono::seconds(1);
/// Consumers leave a node whose units crash, so it may get no parcel with which to clear its name.
constexpr Duration kCrashMemory = std::chrono::minutes(1);

bool is_crash(int status) {
  return WIFSIGNALED(status) && std::ranges::count(kCrashSignals, WTERMSIG(status)) != 0;
}

}  // namespace

Supervisor::Supervisor(asio::io_context& io, PoolOptions options, UnitFiles files, Handlers handlers)
    : io_(io), options_(std::move(options)), files_(files), handlers_(std::move(handlers)) {
  for (uint32_t unit = 0; unit < options_.units; unit++) {
    units_.push_back({.restart = asio::steady_timer(io)});
    start(unit);
  }
}

void Supervisor::start(uint32_t unit) {
  handlers_.before_start(unit);
  units_[unit].started = false;
  units_[unit].cpu_seconds.reset();
  units_[unit].process = std::make_unique<UnitProcess>(io_, options_, unit, files_,
                                                       std::bind_front(&Supervisor::on_exit, this, unit));
}

void Supervisor::on_started(uint32_t unit) {
  units_[unit].started = true;
  units_[unit].failed_to_start = false;
}

void Supervisor::replace(uint32_t unit) {
  if (units_[unit].process) units_[unit].process->kill();
}

Duration Supervisor::still_for(uint32_t unit, Time now) {
  Unit& state = units_[unit];
  if (!state.process) return {};
  const double used = state.process->cpu_seconds();
  if (std::exchange(state.cpu_seconds, used) != used) state.still_since = now;
  return now - state.still_since;
}

void Supervisor::on_exit(uint32_t unit, int status) {
  const std::unique_ptr<UnitProcess> process = std::move(units_[unit].process);
  ended_cpu_seconds_ += process->cpu_seconds();
  log_warning("unit {} (pid {}) ended with {} {}; restarting it", unit, process->pid(),
              WIFSIGNALED(status) ? "signal" : "status",
              WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
  handlers_.on_death(unit, is_crash(status) ? Mishap::kCrashed : Mishap::kKilled);
  if (is_crash(status)) {
    crashes_in_a_row_++;
    last_crash_ = Clock::now();
  }
  const bool killed = WIFSIGNALED(status) && !is_crash(status);
  units_[unit].failed_to_start = !units_[unit].started && !killed;
  restart_soon(unit);
}

void Supervisor::restart_soon(uint32_t unit) {
  units_[unit].restart.expires_after(units_[unit].failed_to_start ? kRetryDelay : Duration());
  units_[unit].restart.async_wait([this, unit, alive = std::weak_ptr(alive_)](auto) {
    if (alive.expired()) return;
    try {
      start(unit);
      restarts_++;
    } catch (const Error& error) {
      log_error("{}", error.what());
      units_[unit].failed_to_start = true;
      restart_soon(unit);
    }
  });
}

std::vector<pid_t> Supervisor::pids() const {
  std::vector<pid_t> pids;
  for (const Unit& unit : units_) {
    if (unit.process) pids.push_back(unit.process->pid());
  }
  return pids;
}

double Supervisor::cpu_seconds() const {
  double seconds = ended_cpu_seconds_;
  for (const Unit& unit : units_) seconds += unit.process ? unit.process->cpu_seconds() : 0;
  return seconds;
}

std::string Supervisor::trouble() const {
  if (std::ranges::all_of(units_, &Unit::failed_to_start)) return "its units can't start";
  return crashes_in_a_row_ > 1 && Clock::now() - last_crash_ < kCrashMemory ? "its units crash" : "";
}

}  // namespace seamgrid::pool
