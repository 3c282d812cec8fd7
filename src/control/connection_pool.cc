#include "control/connection_pool.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

/// It holds only while others wait for a thread.
constexpr Duration kLongestHandshake = 200ms;

thread_local ConnectionPool* own_pool = nullptr;

}  // namespace

void ConnectionPool::watch_handshakes(SSL_CTX& context) {
  SSL_CTX_set_info_callback(&context, [](const SSL* session, int event, int) {
    if ((event & SSL_CB_HANDSHAKE_START) != 0)
      own_pool->note_handshake(Fd(fcntl(SSL_get_fd(session), F_DUPFD_CLOEXEC, 0)));
    if ((event & SSL_CB_HANDSHAKE_DONE) != 0) own_pool->note_handshake({});
  });
}

void ConnectionPool::note_handshake(Fd socket) {
  const std::lock_guard lock(mutex_);
  handshakes_.remove_if([](const Handshake& each) { return each.thread == std::this_thread::get_id(); });
  if (socket.get() >= 0) handshakes_.push_back({std::move(socket), Clock::now(), std::this_thread::get_id()});
}

ConnectionPool::Enqueued ConnectionPool::enqueue(std::function<void()> connection) {
  std::unique_lock lock(mutex_);
  next_ = std::move(connection);
  try {
    if (idle_ == 0 && threads_.size() < kMostThreads) threads_.emplace_back([this] { work(); });
  } catch (const std::system_error& error) {
    spdlog::debug("a connection waits for a thread: {}", error.what());
  }
  has_work_.notify_one();
  do {
    if (idle_ == 0 && threads_.size() == kMostThreads && !handshakes_.empty() &&
        Clock::now() > handshakes_.front().since + kLongestHandshake) {
      ::shutdown(handshakes_.front().socket.get(), SHUT_RDWR);
      handshakes_.pop_front();
    }
  } while (!has_room_.wait_for(lock, 10ms, [&] { return !next_; }));
  return Enqueued(true);
}

void ConnectionPool::work() {
  for (std::unique_lock lock(mutex_);; lock.lock()) {
    ++idle_;
    has_work_.wait(lock, [&] { return next_ || is_stopping_; });
    --idle_;
    if (!next_) return;
    const std::function<void()> connection = std::exchange(next_, nullptr);
    has_room_.notify_one();
    lock.unlock();
    own_pool = this;
    connection();
    note_handshake({});
  }
}

void ConnectionPool::shutdown() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

}  // namespace seamgrid
