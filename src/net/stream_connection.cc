#include "net/stream_connection.h"

#include <asio/io_context.hpp>
#include <asio/post.hpp>

#include "net/due_writes.h"

namespace seamgrid {

/// The connections of one `io_context` that have something to write, and no write under way.
class DueWrites final : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit DueWrites(asio::io_context& io) : service(io) {}

  void add(std::shared_ptr<StreamConnection> connection) {
    due_.push_back(std::move(connection));
    if (!std::exchange(is_posted_, true))
      asio::post(get_io_context(), [this] { is_posted_ = false, write(); });
  }

  bool write() {
    bool has_more = false;
    for (size_t left = due_.size(); left != 0; left--) {
      const std::shared_ptr<StreamConnection> connection = std::move(due_.front());
      due_.pop_front();
      connection->write();
      has_more |= connection->writer_busy_;
    }
    return has_more || !due_.empty();
  }

 private:
  void shutdown() override { due_.clear(); }

  std::deque<std::shared_ptr<StreamConnection>> due_;
  bool is_posted_ = false;
};

bool write_what_is_due(asio::io_context& io) { return asio::use_service<DueWrites>(io).write(); }

StreamConnection::StreamConnection(asio::io_context& io) : io_(io), due_(asio::use_service<DueWrites>(io)) {
  queued_.push_greeting();
}

std::shared_ptr<Connection> StreamConnection::owned(std::shared_ptr<StreamConnection> self) {
  Connection* const connection = self.get();
  return {connection,
          [self = std::move(self)](Connection*) mutable { std::exchange(self, nullptr)->close(); }};
}

void StreamConnection::send(ByteView frame) {
  if (closed_) return;
  queued_.push(frame);
  write_soon();
}

void StreamConnection::send(FrameQueue& frames) {
  if (closed_) return void(frames = {});
  queued_.splice(frames);
  write_soon();
}

void StreamConnection::when_written(std::function<void()> action) {
  if (closed_) return;
  waiting_.emplace_back(written_ + queued_.size(), std::move(action));
  write_soon();
}

void StreamConnection::deliver(size_t count) {
  reader_.received(count);
  while (!closed_) {
    const std::optional<ByteView> frame = reader_.next();
    if (!frame) return;
    handlers_.on_frame(*frame);
  }
}

void StreamConnection::read_again() {
  if (!closed_ && (!reads_on_ || reads_on_())) read();
}

void StreamConnection::write_soon() {
  if (!std::exchange(writer_busy_, true)) due_.add(shared_from_this());
}

void StreamConnection::count_written(size_t size) {
  queued_.drop(size);
  written_ += size;
  while (!closed_ && !waiting_.empty() && waiting_.front().first <= written_) {
    const std::function<void()> action = std::move(waiting_.front().second);
    waiting_.pop_front();
    action();
  }
  writer_busy_ = false;
  if (queued_.size() != 0) write_soon();
}

void StreamConnection::fail(const std::string& reason) {
  if (closed_) return;
  close();
  if (handlers_.on_closed) handlers_.on_closed(reason);
}

}  // namespace seamgrid
