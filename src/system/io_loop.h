#pragma once

#include "runtime/loop.h"
#include "runtime/threads.h"

namespace asio {
class io_context;
}

namespace seamgrid {

/// A `Loop` for code on an `io_context` that somebody else runs. Each handler is a turn. Nothing of it runs
/// once it is destroyed.
class IoLoop final : public Loop {
 public:
  explicit IoLoop(asio::io_context& io) : io_(io) {}

  Time now() const override { return Clock::now(); }
  void post(Task task) override;
  void defer(Task task) override { post(std::move(task)); }
  std::unique_ptr<Timer> make_timer(Task task) override;
  /// One at a time. The destructor waits for the one under way.
  void offload(Task work, Task then) override;
  uint64_t random() override;

 private:
  asio::io_context& io_;
  const std::shared_ptr<int> alive_ = std::make_shared<int>();
  std::unique_ptr<ThreadPool> worker_;
};

}  // namespace seamgrid
