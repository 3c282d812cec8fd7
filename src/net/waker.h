#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>

namespace seamgrid {

/// Lets any thread wake an `io_context` without touching it: with no lock, and even after it is gone.
class Waker {
 public:
  Waker();
  Waker(const Waker&) = delete;
  Waker& operator=(const Waker&) = delete;
  ~Waker();

  void wake() const;

  /// The end that listens. Use it on the thread of `io`, while the waker lives.
  class Watch {
   public:
    Watch(asio::io_context& io, const Waker& waker);
    ~Watch();

    /// Calls `action` once it has been woken since the last call. Destroying the watch ends the wait, unless
    /// the call is already due.
    void wait(std::function<void()> action);

   private:
    asio::posix::stream_descriptor descriptor_;
    uint64_t wakes_ = 0;
  };

 private:
  const int event_;
};

}  // namespace seamgrid
