#pragma once

#include <atomic>
#include <cstdint>

#include "base/error.h"
#include "protocol/messages.h"

namespace seamgrid {

/// The unacknowledged bytes of all of a client's producers. They must fit in a connection's queue: what
/// overflows it is dropped and sent again, and that work would slow a client that is already behind.
struct ClientWindow {
  /// Past this, users are held to equal shares of kReserve.
  static constexpr int64_t kBytes = int64_t{48} << 20;
  static constexpr int64_t kReserve = int64_t{8} << 20;
  static_assert(kBytes + kReserve < int64_t{wire::kMaxQueuedLogBytes});

  std::atomic<int64_t> bytes = 0;
  std::atomic<int64_t> users = 0;
};

/// The unacknowledged bytes of one user's producers in one client. Without a bound on them, a user with many
/// streams could fill the connections and the nodes' disk queues, where everyone waits in one line.
class UserWindow {
 public:
  static constexpr int64_t kBytes = int64_t{16} << 20;

  explicit UserWindow(ClientWindow& client) : client_(client) {}

  void add_producer() {
    if (producers_++ == 0) client_.users++;
  }
  void remove_producer() {
    if (--producers_ == 0) client_.users--;
  }
  void add_bytes(int64_t bytes) {
    bytes_ += bytes;
    client_.bytes += bytes;
  }

  /// The bound that makes a producer with this much unacknowledged wait, or 0. One with very little never
  /// does.
  int64_t stopping_bound(int64_t own) const {
    const int64_t share = ClientWindow::kReserve / client_.users;
    if (client_.bytes >= ClientWindow::kBytes && bytes_ > share && own > share / 8 / producers_) return share;
    return bytes_ >= kBytes && own > kBytes / 8 / producers_ ? kBytes : 0;
  }

 private:
  ClientWindow& client_;
  std::atomic<int64_t> bytes_ = 0;
  std::atomic<int64_t> producers_ = 0;
};

/// One producer's unacknowledged bytes. Users' threads add to them, and the loop takes them off.
class StreamWindow {
 public:
  explicit StreamWindow(std::shared_ptr<UserWindow> user) : user_(std::move(user)) { user_->add_producer(); }
  StreamWindow(const StreamWindow&) = delete;
  StreamWindow& operator=(const StreamWindow&) = delete;
  ~StreamWindow() {
    clear();
    user_->remove_producer();
  }

  void add(int64_t bytes) {
    const int64_t before = bytes_.fetch_add(bytes);
    user_->add_bytes(in_flight(before + bytes) - in_flight(before));
  }
  void clear() { user_->add_bytes(-in_flight(bytes_.exchange(0))); }

  /// The bound that makes the producer wait, or empty.
  std::string bound_reached() const {
    const int64_t own = bytes_;
    if (const int64_t bound = user_->stopping_bound(own)) {
      return fmt::format("unacknowledged bytes of a user ({})", bound);
    }
    if (own < int64_t{roundlog::kMostUnacknowledgedBytes}) return {};
    return fmt::format("unacknowledged bytes of a stream ({})", roundlog::kMostUnacknowledgedBytes);
  }

 private:
  /// What the writer holds back fills no connection.
  static int64_t in_flight(int64_t bytes) { return std::min<int64_t>(bytes, roundlog::kWindowBytes); }

  const std::shared_ptr<UserWindow> user_;
  std::atomic<int64_t> bytes_ = 0;
};

}  // namespace seamgrid
