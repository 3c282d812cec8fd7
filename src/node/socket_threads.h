#pragma once

#include "net/movable_connection.h"
#include "protocol/envelope.h"

namespace seamgrid {

struct Arrival {
  wire::ToNode message;
  size_t bytes = 0;  ///< Of its frame, or its part of that.
  bool was_in_envelope = false;
};

/// Appends the frame's messages. Throws `Error` if it is malformed.
inline void read_arrivals(ByteView frame, std::vector<Arrival>& arrivals) {
  wire::read_frame_to_node(frame, [&](wire::ToNode&& message, size_t bytes) {
    arrivals.push_back({std::move(message), bytes, wire::is_envelope(frame)});
  });
}

/// Threads that do for a busy loop what needs none of its state: system calls, TLS, checksums and unpacking.
/// A connection starts on the loop, where it costs no hand-offs, and moves when both are busy. It never moves
/// back. See journal/decisions/socket-threads.md.
class SocketThreads {
 public:
  struct Policy {
    /// With fewer cores, another thread would only take turns with the loop.
    static constexpr size_t kLeastCores = 4;
    static constexpr size_t kCoresForThread = 8;
    /// A loop is busy above this share of its time. Below it, the hand-offs cost more than they save.
    static constexpr double kBusyLoop = 0.6;
    /// A connection is busy if it brings so much in each of so many ticks of its session.
    static constexpr uint64_t kBusyBytes = 32 << 10;
    static constexpr int kBusyTicks = 3;
    /// A connection isn't read while the loop has yet to handle this much of it, so that its sender feels a
    /// slow loop, and the others' messages wait behind little.
    static constexpr size_t kMostUnhandledBytes = size_t{1} << 20;
  };

  /// Called on the loop, and never once the connection is dropped. A malformed message closes it.
  struct Handlers {
    std::function<void(std::span<Arrival>)> on_arrivals;
    std::function<void(const std::string& reason)> on_closed;
  };

  /// Its connections must be dropped before it is.
  virtual ~SocketThreads() = default;

  /// `Policy::kBusyBytes`, or 0 if every connection is to move.
  uint64_t busy_bytes = Policy::kBusyBytes;

  /// Returns the loop's end of a connection that has left it. That is already started.
  virtual std::shared_ptr<Connection> adopt(MovableConnection::Reopen reopen, std::string peer_name,
                                            Handlers handlers) = 0;
};

}  // namespace seamgrid
