#pragma once

#include <httplib.h>

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/file.h"

namespace seamgrid {

/// Gives each of an HTTP server's connections a thread, up to a bound. Further ones wait in the kernel, where
/// they cost the process nothing, and meanwhile a caller who doesn't finish shaking hands gives way.
class ConnectionPool final : public httplib::TaskQueue {
 public:
  static constexpr size_t kMostThreads = 128;

  ConnectionPool() {
    threads_.emplace_back([this] { work(); });
  }

  /// A server with TLS needs this on its context.
  static void watch_handshakes(SSL_CTX& context);

  /// httplib has changed what this returns.
  using Enqueued = decltype(std::declval<httplib::TaskQueue>().enqueue(nullptr));
  Enqueued enqueue(std::function<void()> connection) override;
  void shutdown() override;

 private:
  struct Handshake {
    Fd socket;  ///< A duplicate, so that its number can't pass to another connection.
    Time since;
    std::thread::id thread;
  };

  void work();
  void note_handshake(Fd socket);

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable has_room_;
  std::function<void()> next_;
  std::list<Handshake> handshakes_;  ///< Oldest first.
  std::vector<std::thread> threads_;
  size_t idle_ = 0;
  bool is_stopping_ = false;
};

}  // namespace seamgrid
