#include "base/fork_guard.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/clock.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

// A guard counts itself and then reads `is_forking`, and a fork does the reverse. So one sees the other.
std::array<std::atomic<int>, 2> counts;
std::atomic<bool> is_forking = false;
std::mutex forking;     // Held throughout a fork.
bool was_late = false;  // Guarded by that.
bool overran = false;   // Set only while the process has one thread.
thread_local int depth = 0;

std::atomic<int>& count_of(ForkGuard::Kind kind) { return counts.at(static_cast<size_t>(kind)); }

void before_fork() {
  forking.lock();
  is_forking = true;
  const Time deadline = Clock::now() + 1s;
  while (count_of(ForkGuard::Kind::kBrief) != 0 ||
         (count_of(ForkGuard::Kind::kMayBlock) != 0 && Clock::now() < deadline)) {
    std::this_thread::sleep_for(100us);
  }
  was_late = Clock::now() >= deadline && count_of(ForkGuard::Kind::kMayBlock) != 0;
}

void after_fork() {
  is_forking = false;
  forking.unlock();
}

void in_child() {
  overran |= was_late;
  for (std::atomic<int>& count : counts) count = 0;
  after_fork();
}

const int kHandlersInstalled = pthread_atfork(before_fork, after_fork, in_child);

}  // namespace

ForkGuard::ForkGuard(Kind kind) : kind_(kind) {
  if (depth++ != 0) return;
  count_of(kind_)++;
  if (!is_forking) return;
  count_of(kind_)--;
  const std::lock_guard lock(forking);
  count_of(kind_)++;
}

bool ForkGuard::was_overrun() { return overran; }

ForkGuard::~ForkGuard() {
  if (--depth == 0) count_of(kind_)--;
}

}  // namespace seamgrid
