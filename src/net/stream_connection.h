#pragma once

#include <deque>

#include "net/delivery.h"
#include "net/frame_queue.h"
#include "net/frames_ahead.h"
#include "net/movable_connection.h"

namespace seamgrid {

class DueWrites;

/// Frames over a stream of bytes, whatever carries those. It outlives its owner's reference for as long as
/// operations are pending, but calls no handler once closed.
class StreamConnection : public Connection,
                         public FramesAhead,
                         public KnowsDelivery,
                         public MovableConnection,
                         public std::enable_shared_from_this<StreamConnection> {
 public:
  /// The owner's reference: dropping it closes the connection.
  static std::shared_ptr<Connection> owned(std::shared_ptr<StreamConnection> self);

  void send(ByteView frame) override;
  void send(FrameQueue& frames) override;
  size_t queued_bytes() const override { return queued_.size(); }
  void skip_frames_over(size_t bytes) override { reader_.skip_frames_over(bytes); }
  bool has_next_frame() const override { return reader_.has_next(); }
  uint64_t received_bytes() const override { return received_; }
  void when_written(std::function<void()> action) override;
  const std::string& peer_name() const override { return peer_name_; }

  void leave(std::function<void(Reopen)> on_left) override { on_left_ = std::move(on_left); }
  void ask_after_reads(std::function<bool()> reads_on) override { reads_on_ = std::move(reads_on); }
  void read_on() override { read(); }

 protected:
  /// Enough to share a system call, and little enough to encrypt without keeping other connections waiting.
  static constexpr size_t kBytesPerTurn = size_t{256} << 10;

  explicit StreamConnection(asio::io_context& io);

  /// Sets about the next read.
  virtual void read() = 0;
  /// Writes the start of `queued_`, and then calls `count_written`.
  virtual void write() = 0;
  /// Sets `closed_`.
  virtual void close() = 0;

  /// So many bytes have come into the reader's space.
  void deliver(size_t count);
  /// Unless the owner wants a pause.
  void read_again();
  void write_soon();
  void count_written(size_t size);
  void fail(const std::string& reason);
  bool may_leave() const { return on_left_ && !writer_busy_; }

  asio::io_context& io_;
  Handlers handlers_;
  std::function<void(Reopen)> on_left_;
  std::string peer_name_;
  FrameReader reader_;
  FrameQueue queued_;  ///< With what is being written.
  std::vector<ByteView> views_;
  uint64_t received_ = 0;
  bool writer_busy_ = true;  ///< A write is under way, posted, or due once the connection is made.
  bool closed_ = false;

 private:
  friend DueWrites;

  DueWrites& due_;
  std::function<bool()> reads_on_;
  uint64_t written_ = 0;
  std::deque<std::pair<uint64_t, std::function<void()>>> waiting_;  ///< Each for a value of `written_`.
};

}  // namespace seamgrid
