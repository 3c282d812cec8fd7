#include "pool/unit_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/error.h"
#include "base/process.h"
#include "pool/unit/unit_main.h"

namespace seamgrid::pool {
namespace {

/// The child gets `inherited` as its descriptors from kBackplaneFd on, and no others but the standard ones.
pid_t spawn(const Path& program, std::vector<std::string> words, std::initializer_list<const Fd*> inherited) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  std::vector<Fd> copies;  // Above the targets, so that placing one overwrites no other.
  for (const Fd* fd : inherited) {
    const int target = kBackplaneFd + static_cast<int>(copies.size());
    copies.emplace_back(fcntl(fd->get(), F_DUPFD_CLOEXEC, kUnitDescriptorsEnd));
    posix_spawn_file_actions_adddup2(&actions, copies.back().get(), target);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, kUnitDescriptorsEnd);

  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  pid_t pid = 0;
  const int error = posix_spawn(&pid, program.c_str(), &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw Error("starting a unit with {}: {}", program.string(), std::strerror(error));
  return pid;
}

}  // namespace

UnitProcess::UnitProcess(asio::io_context& io, const PoolOptions& options, uint32_t index,
                         const UnitFiles& files, OnExit on_exit) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("starting a unit");
  const Fd held_by_unit(ends[1]);
  lifeline_ = std::make_shared<asio::posix::stream_descriptor>(io, ends[0]);
  const auto spin_us = std::chrono::duration_cast<std::chrono::microseconds>(options.spin).count();
  pid_ = spawn(options.program,
               {"seamgrid", "unit", std::to_string(index), std::to_string(getpid()), std::to_string(spin_us)},
               {&files.backplane.memory(), &files.backplane.pool_eventfd(), &files.models.file(),
                &files.orders.file(), &held_by_unit});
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
