#include "pool/local_units.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <asio/post.hpp>
#include <csignal>

#include "base/pack.h"

namespace seamgrid::pool {
namespace {

/// Between tries to start a unit that can't start.
constexpr Duration kRetryDelay = std::chrono::seconds(1);
/// Consumers leave a node whose units crash, so it may get no job with which to clear its name.
constexpr Duration kCrashMemory = std::chrono::minutes(1);

bool is_crash(int status) {
  constexpr std::array kFaults{SIGABRT, SIGSEGV, SIGBUS, SIGILL, SIGFPE};
  return WIFSIGNALED(status) && std::ranges::count(kFaults, WTERMSIG(status)) != 0;
}

}  // namespace

LocalUnits::LocalUnits(asio::io_context& io, PoolOptions options, std::shared_ptr<const ModelStore> store,
                       Handlers handlers)
    : io_(io),
      options_(std::move(options)),
      store_(std::move(store)),
      handlers_(std::move(handlers)),
      backplane_(options_.units),
      doorbell_(io, fcntl(backplane_.pool_eventfd().get(), F_DUPFD_CLOEXEC, 0)),
      links_(backplane_.pool_doorbell()) {
  for (uint32_t unit = 0; unit < options_.units; unit++) {
    units_.push_back({.restart = asio::steady_timer(io)});
    start(unit);
  }
  listen();
}

void LocalUnits::start(uint32_t unit) {
  for (const Lane lane : kLanes) {
    const WorkerId worker = backplane_.worker(unit, lane);
    links_.set_link(worker, backplane_.fresh_link_to_worker(worker));
  }
  units_[unit].heard = false;
  units_[unit].process = std::make_unique<UnitProcess>(io_, options_, unit, backplane_, *store_,
                                                       std::bind_front(&LocalUnits::on_exit, this, unit));
}

void LocalUnits::on_exit(uint32_t unit, int status) {
  const std::unique_ptr<UnitProcess> process = std::move(units_[unit].process);
  ended_cpu_seconds_ += process->cpu_seconds();
  spdlog::warn("unit {} (pid {}) ended with {} {}; restarting it", unit, process->pid(),
               WIFSIGNALED(status) ? "signal" : "status",
               WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status));
  if (is_crash(status)) {
    crashes_in_a_row_++;
    last_crash_ = Clock::now();
  }
  for (const Lane lane : kLanes) {
    const WorkerId worker = backplane_.worker(unit, lane);
    handlers_.on_death(worker, {backplane_.running_attempt(worker).load(), is_crash(status)});
    links_.set_link(worker, nullptr);
  }
  handlers_.on_quiet();
  const bool killed = WIFSIGNALED(status) && !is_crash(status);
  units_[unit].failed_to_start = !units_[unit].heard && !killed;
  restart_after(unit, units_[unit].failed_to_start ? kRetryDelay : Duration());
}

void LocalUnits::restart_after(uint32_t unit, Duration delay) {
  units_[unit].restart.expires_after(delay);
  units_[unit].restart.async_wait([this, unit, alive = std::weak_ptr(rings_)](auto) {
    if (alive.expired()) return;
    try {
      start(unit);
      restarts_++;
    } catch (const Error& error) {
      spdlog::error("{}", error.what());
      units_[unit].failed_to_start = true;
      restart_after(unit, kRetryDelay);
    }
  });
}

void LocalUnits::send(WorkerId worker, ByteView frame) {
  if (!links_.post(worker, frame)) return;
  asio::post(io_, [this, alive = std::weak_ptr(rings_)] {
    if (!alive.expired()) links_.confirm();
  });
}

void LocalUnits::listen() {
  seat_.leave();
  if (links_.stop_watching(std::bind_front(&LocalUnits::serve, this))) handlers_.on_quiet();
  // News that came meanwhile waits for its turn in the event loop, like any other.
  if (!backplane_.pool_doorbell().try_sleep()) eventfd_write(doorbell_.native_handle(), 1);
  doorbell_.async_read_some(asio::buffer(rings_.get(), sizeof *rings_),
                            [this, alive = std::weak_ptr(rings_)](auto, size_t) {
                              if (alive.expired()) return;
                              backplane_.pool_doorbell().wake_up();
                              spin();
                            });
}

void LocalUnits::spin() {
  if (links_.poll(std::bind_front(&LocalUnits::serve, this))) {
    last_heard_ = Clock::now();
    handlers_.on_quiet();
  }
  if (options_.spin == Duration::zero() || Clock::now() - last_heard_ > options_.spin) return listen();
  seat_.take();
  asio::post(io_, [this, alive = std::weak_ptr(rings_)] {
    if (!alive.expired()) spin();
  });
}

void LocalUnits::poll() {
  // The event loop may be asleep on the doorbell, so no link may stay watched.
  const auto serve = std::bind_front(&LocalUnits::serve, this);
  links_.poll(serve);
  links_.stop_watching(serve);
}

bool LocalUnits::serve(WorkerId worker) {
  RingLink* const link = links_.link(worker);
  return link != nullptr && link->serve([&](ByteView frame) {
    Unit& unit = units_[worker % units_.size()];
    unit.heard = true;
    unit.failed_to_start = false;
    FromWorker message = unpack<FromWorker>(frame);
    if (const auto* answer = std::get_if<Answer>(&message); answer && answer->outcome) crashes_in_a_row_ = 0;
    handlers_.on_message(worker, std::move(message));
  });
}

std::string LocalUnits::trouble() const {
  if (!units_.empty() && std::ranges::all_of(units_, &Unit::failed_to_start)) return "its units can't start";
  return crashes_in_a_row_ > 1 && Clock::now() - last_crash_ < kCrashMemory ? "its units crash" : "";
}

std::vector<pid_t> LocalUnits::pids() const {
  std::vector<pid_t> pids;
  for (const Unit& unit : units_) {
    if (unit.process) pids.push_back(unit.process->pid());
  }
  return pids;
}

double LocalUnits::cpu_seconds() const {
  double seconds = ended_cpu_seconds_;
  for (const Unit& unit : units_) seconds += unit.process ? unit.process->cpu_seconds() : 0;
  return seconds;
}

}  // namespace seamgrid::pool
