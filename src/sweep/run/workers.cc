#include "sweep/run/workers.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <thread>
#include <vector>

namespace seamgrid {

struct Workers::State {
  asio::io_context context;
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  std::vector<std::jthread> threads;
};

Workers::Workers(const char* name, size_t threads, Priority priority) : state_(std::make_unique<State>()) {
  for (size_t i = 0; i < threads; ++i) {
    state_->threads.emplace_back([&context = state_->context, name, priority] {
      constexpr int kLowNice = 10;
      pthread_setname_np(pthread_self(), name);
      if (priority == Priority::kLow) setpriority(PRIO_PROCESS, gettid(), kLowNice);
      context.run();
    });
  }
}

Workers::~Workers() { stop(); }

void Workers::post(Task task) { asio::post(state_->context, std::move(task)); }

void Workers::post_at(Time time, Task task) {
  if (time <= Clock::now()) return post(std::move(task));
  auto timer = std::make_shared<asio::steady_timer>(state_->context, time);
  timer->async_wait([timer, task = std::move(task)](const std::error_code&) { task(); });
}

void Workers::stop() {
  state_->context.stop();
  state_->threads.clear();
}

}  // namespace seamgrid
