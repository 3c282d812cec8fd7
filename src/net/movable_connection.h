#pragma once

#include "net/connection.h"

namespace seamgrid {

/// A `Connection` that can go on in another thread is this too. Its peer notices nothing.
class MovableConnection {
 public:
  /// Call it once, on the thread of `io`, and start the result. Dropping it closes the connection.
  using Reopen = std::function<std::shared_ptr<Connection>(asio::io_context& io)>;

  virtual ~MovableConnection() = default;

  /// Calls `on_left` when bytes next come while nothing waits to be written. This object is then closed, and
  /// calls no more handlers. The reopened one has every later frame.
  virtual void leave(std::function<void(Reopen)> on_left) = 0;
  /// From now on `reads_on` is called after the frames of each read. If it returns false, nothing more is
  /// read until `read_on`.
  virtual void ask_after_reads(std::function<bool()> reads_on) = 0;
  virtual void read_on() = 0;
};

}  // namespace seamgrid
