#include "sweep/run/workers.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

#include "base/error.h"

namespace seamgrid {
namespace {

constexpr Duration kAlarmSpacing = std::chrono::microseconds(250);
constexpr Duration kLongestSleep = std::chrono::hours(1);
constexpr int kLowNice = 10;

}  // namespace

Workers::Workers(const char* name, size_t threads, Priority priority) {
  try {
    for (size_t i = 0; i < threads; ++i) {
      threads_.emplace_back([this, name, priority] {
        pthread_setname_np(pthread_self(), name);
        if (priority == Priority::kLow) setpriority(PRIO_PROCESS, gettid(), kLowNice);
        work();
      });
    }
  } catch (const std::system_error& error) {
    stop();
    throw Error("can't start a thread: {}. Raise `ulimit -u`, or the container's limit on processes",
                error.what());
  }
}

void Workers::post_at(Time time, Task task) {
  time = std::max(time, Clock::now());
  std::unique_lock lock(mutex_);
  tasks_.emplace(time, std::move(task));
  unlock_and_watch(lock);
}

void Workers::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  wakeup_.notify_all();
  threads_.clear();
}

void Workers::work() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    if (tasks_.empty() || tasks_.begin()->first > Clock::now()) {
      sleep(lock);
      continue;
    }
    Task task = std::move(tasks_.extract(tasks_.begin()).mapped());
    unlock_and_watch(lock);
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

void Workers::sleep(std::unique_lock<std::mutex>& lock) {
  Time alarm = tasks_.empty() ? Clock::now() + kLongestSleep : tasks_.begin()->first;
  for (const Time other : alarms_) {
    if (other > alarm - kAlarmSpacing && other < alarm + kAlarmSpacing) alarm = other + kAlarmSpacing;
  }
  const auto own = alarms_.insert(alarm);
  wakeup_.wait_until(lock, alarm);
  alarms_.erase(own);
  waking_ = false;
}

void Workers::unlock_and_watch(std::unique_lock<std::mutex>& lock) {
  const bool wake = !waking_ && !tasks_.empty() && !alarms_.empty() &&
                    *alarms_.begin() > tasks_.begin()->first + 2 * kAlarmSpacing;
  waking_ |= wake;
  lock.unlock();
  if (wake) wakeup_.notify_one();
}

}  // namespace seamgrid
