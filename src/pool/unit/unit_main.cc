#include "pool/unit/unit_main.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "base/log_queue.h"
#include "base/thread_rank.h"
#include "pool/unit/worker.h"

namespace seamgrid::pool {
namespace {

thread_local std::atomic<bool>* own_crash_sign = nullptr;
std::array<struct sigaction, NSIG> earlier_actions;

/// The unit's other worker is then not blamed. A fault comes again when this returns, but a signal that was
/// sent doesn't.
void on_crash(int number, siginfo_t* info, void* /*context*/) {
  const bool was_sent = info->si_code <= 0;
  if (own_crash_sign != nullptr && (!was_sent || info->si_code == SI_TKILL)) *own_crash_sign = true;
  sigaction(number, &earlier_actions[number], nullptr);
  if (was_sent) std::ignore = std::raise(number);
}

void sign_crashes() {
  struct sigaction action {};
  action.sa_sigaction = on_crash;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int number : kCrashSignals) sigaction(number, &action, &earlier_actions[number]);
}

/// An exception, such as for lack of memory, isn't the window's fault. So it ends the unit without a signal.
[[noreturn]] void run_worker(const Backplane& backplane, const ModelStore& store, const OrderStore& orders,
                             uint32_t id, Duration spin) {
  own_crash_sign = &backplane.signs(id).has_crashed;
  try {
    Worker(backplane, store, orders, id, spin).run();
  } catch (const std::exception& error) {
    log_error("a unit stops: {}", error.what());
  }
  flush_log(kLogPatience);
  _exit(1);
}

}  // namespace

void run_unit(const UnitArguments& arguments) {
  const Backplane backplane{Fd(kBackplaneFd), Fd(kPoolDoorbellFd)};
  const ModelStore store{Fd(kModelStoreFd)};
  const OrderStore orders{Fd(kOrderStoreFd)};
  if (arguments.index >= backplane.units()) {
    throw Error("there is no unit {} in a pool of {}", arguments.index, backplane.units());
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != arguments.pool_pid) _exit(0);
  prctl(PR_SET_NAME, "seamgrid-unit");
  // Ctrl-C reaches the whole process group, and the pool may have work to finish.
  std::signal(SIGINT, SIG_IGN);
  sign_crashes();

  std::thread([&] {
    set_thread_rank(ThreadRank::kBackground);
    run_worker(backplane, store, orders, backplane.worker(arguments.index, WorkerClass::kBulk), {});
  }).detach();
  set_thread_rank(ThreadRank::kComputes);
  run_worker(backplane, store, orders, backplane.worker(arguments.index, WorkerClass::kPrompt),
             std::chrono::microseconds(arguments.spin_us));
}

}  // namespace seamgrid::pool
