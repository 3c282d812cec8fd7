#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>

namespace seamgrid {

/// Lets any thread wake an `io_context` without touching it: with no lock, and even after it is gone.
class Doorbell {
 public:
  Doorbell();
  Doorbell(const Doorbell&) = delete;
  Doorbell& operator=(const Doorbell&) = delete;
  ~Doorbell();

  void ring() const;

  /// The end that listens. Use it on the thread of `io`, while the doorbell lives.
  class Watch {
   public:
    Watch(asio::io_context& io, const Doorbell& doorbell);
    ~Watch();

    /// Calls `action` once the bell has rung since the last call. Destroying the watch ends the wait, unless
    /// the call is already due.
    void wait(std::function<void()> action);

   private:
    asio::posix::stream_descriptor descriptor_;
    uint64_t rings_ = 0;
  };

 private:
  const int event_;
};

}  // namespace seamgrid
