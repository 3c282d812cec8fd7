#include "pool/unit_process.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "base/error.h"
#include "base/process.h"

namespace seamgrid::pool {

UnitProcess::UnitProcess(asio::io_context& io, const PoolOptions& options, uint32_t index,
                         const UnitFiles& files, OnExit on_exit) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("starting a unit");
  const Fd held_by_unit(ends[1]);
  lifeline_ = std::make_shared<asio::posix::stream_descriptor>(io, ends[0]);
  const auto spin_us = std::chrono::duration_cast<std::chrono::microseconds>(options.spin).count();
  // The order is that of `UnitDescriptor`. A unit ties itself to its pool's life.
  pid_ =
      spawn({.program = options.program,
             .name = "seamgrid",
             .arguments = {"unit", std::to_string(index), std::to_string(getpid()), std::to_string(spin_us)},
             .descriptors = {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO, files.backplane.memory().get(),
                             files.backplane.pool_eventfd().get(), files.models.file().get(),
                             files.orders.file().get(), held_by_unit.get()},
             .dies_with_parent = false});
  lifeline_->async_wait(asio::posix::stream_descriptor::wait_read,
                        [this, alive = std::weak_ptr(lifeline_), on_exit = std::move(on_exit)](auto) {
                          if (!alive.expired()) on_exit(reap());
                        });
}

UnitProcess::~UnitProcess() {
  if (final_cpu_seconds_) return;
  kill();
  reap();
}

void UnitProcess::kill() const { ::kill(pid_, SIGKILL); }

int UnitProcess::reap() {
  const EndedChild ended = reap_child(pid_, 0).value();
  final_cpu_seconds_ = ended.cpu_seconds;
  return ended.status;
}

double UnitProcess::cpu_seconds() const {
  return final_cpu_seconds_ ? *final_cpu_seconds_ : process_cpu_seconds(pid_);
}

}  // namespace seamgrid::pool
