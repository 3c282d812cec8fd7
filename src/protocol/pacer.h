#pragma once

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "base/clock.h"

namespace seamgrid {

/// Spaces out flushes to the network. Each costs both ends a system call and a wake-up, however little it
/// carries, so a busy sender flushes once a millisecond. A quiet one doesn't wait at all.
class Pacer {
 public:
  Pacer(asio::io_context& io, std::function<void()> flush)
      : timer_(io), flush_(std::make_shared<std::function<void()>>(std::move(flush))) {}

  /// Sees that `flush` is called soon, but never from inside this, nor after the pacer is destroyed.
  void request() {
    if (std::exchange(requested_, true)) return;
    const Time now = Clock::now();
    allowed_ = std::max(allowed_ + kGap, now - kBurst * kGap);
    const auto run = [this, weak = std::weak_ptr(flush_)](auto...) {
      const auto flush = weak.lock();
      if (!flush) return;
      requested_ = false;
      (*flush)();
    };
    if (allowed_ <= now) return asio::post(timer_.get_executor(), run);
    timer_.expires_at(allowed_);
    timer_.async_wait(run);
  }

 private:
  static constexpr Duration kGap = std::chrono::milliseconds(1);
  static constexpr int kBurst = 3;

  asio::steady_timer timer_;
  const std::shared_ptr<std::function<void()>> flush_;
  Time allowed_;  ///< When the last flush was allowed.
  bool requested_ = false;
};

}  // namespace seamgrid
