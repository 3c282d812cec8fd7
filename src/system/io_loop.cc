#include "system/io_loop.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "base/random.h"
#include "system/os_threads.h"

namespace seamgrid {
namespace {

class IoTimer final : public Timer {
 public:
  IoTimer(asio::io_context& io, Loop::Task task) : timer_(io), alarm_(std::make_shared<Alarm>()) {
    alarm_->task = std::move(task);
  }

  void set(Time due) override {
    timer_.expires_at(due);
    timer_.async_wait([weak = std::weak_ptr(alarm_), setting = ++alarm_->settings](std::error_code) {
      if (const auto alarm = weak.lock(); alarm && alarm->settings == setting) alarm->task();
    });
  }

 private:
  /// Asio can't cancel a wait whose handler is already queued, so the handler checks that it is the last.
  struct Alarm {
    Loop::Task task;
    uint64_t settings = 0;
  };

  asio::steady_timer timer_;
  const std::shared_ptr<Alarm> alarm_;
};

}  // namespace

void IoLoop::post(Task task) {
  asio::post(io_, [alive = std::weak_ptr(alive_), task = std::move(task)] {
    if (!alive.expired()) task();
  });
}

std::unique_ptr<Timer> IoLoop::make_timer(Task task) {
  return std::make_unique<IoTimer>(io_, std::move(task));
}

void IoLoop::offload(Task work, Task then) {
  if (!worker_) worker_ = OsThreads().make_pool(1);
  worker_->run([this, work = std::move(work), then = std::move(then)]() mutable {
    work();
    post(std::move(then));
  });
}

uint64_t IoLoop::random() { return random_id(); }

}  // namespace seamgrid
