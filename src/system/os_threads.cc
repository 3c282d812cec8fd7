#include "system/os_threads.h"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <condition_variable>
#include <mutex>
#include <thread>

namespace seamgrid {
namespace {

class AsioThreadPool final : public ThreadPool {
 public:
  explicit AsioThreadPool(size_t threads) : threads_(threads) {}

  void run(std::function<void()> task) override { asio::post(threads_, std::move(task)); }

 private:
  asio::thread_pool threads_;
};

class RepeatingThread final : public Repeater {
 public:
  explicit RepeatingThread(Step step)
      : thread_([this, step = std::move(step)](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            const Duration rest = step();
            std::unique_lock lock(mutex_);
            signal_.wait_for(lock, stop, rest, [this] { return woken_; });
            woken_ = false;
          }
        }) {}

  void wake() override {
    const std::lock_guard lock(mutex_);
    woken_ = true;
    signal_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any signal_;
  bool woken_ = false;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<ThreadPool> OsThreads::make_pool(size_t threads) {
  return std::make_unique<AsioThreadPool>(threads);
}

std::unique_ptr<Repeater> OsThreads::repeat(Repeater::Step step) {
  return std::make_unique<RepeatingThread>(std::move(step));
}

}  // namespace seamgrid
