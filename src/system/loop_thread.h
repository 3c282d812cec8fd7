#pragma once

#include <thread>

#include "runtime/courier.h"
#include "system/asio_loop.h"

namespace seamgrid {

/// A loop on a thread of its own, which works for a `home` loop. What it throws is thrown again there.
class LoopThread {
 public:
  LoopThread(Loop& home, const char* name);
  ~LoopThread() { join(); }

  /// Call it on `home`. See `Courier`.
  void send(Loop::Task task) { courier_.send(std::move(task)); }
  Courier& courier() { return courier_; }
  AsioLoop& loop() { return loop_; }
  /// Ends the thread, once all that was sent has run.
  void join();

 private:
  AsioLoop loop_;
  Courier courier_;
  std::jthread thread_;
};

}  // namespace seamgrid
