#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"

namespace asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace asio

namespace seamgrid {

class FrameQueue;

struct Address {
  std::string host;
  uint16_t port = 0;
  auto operator<=>(const Address&) const = default;
};

/// Reads "host:port" or "[host]:port". Throws `Error`.
Address parse_address(std::string_view text);
std::string to_string(const Address& address);

/// Null for plain TCP.
using TlsContext = std::shared_ptr<asio::ssl::context>;

/// Raised whenever a peer of the previous version could misread a frame.
constexpr uint16_t kWireVersion = 1;
constexpr size_t kMaxFrameBytes = size_t{64} << 20;

/// Frames over TCP, in order. Both ends first state their wire version. Use a connection only on the thread
/// of its `io_context`. Dropping the last reference closes it, even from inside a handler.
class Connection {
 public:
  struct Handlers {
    /// The view is valid during the call. An `Error` thrown here closes the connection.
    std::function<void(ByteView frame)> on_frame;
    /// Called once if the connection fails, can't be made or is closed by the peer. Never from inside `send`.
    std::function<void(const std::string& reason)> on_closed;
  };

  virtual ~Connection() = default;

  /// Begins to read and write. Call it once.
  virtual void start(Handlers handlers) = 0;
  /// Queues a frame, even before the connection is made. Frames queued in one turn of the event loop leave
  /// in one write. The caller bounds the queue, by `queued_bytes`.
  virtual void send(ByteView frame) = 0;
  /// Queues all the frames, and leaves `frames` empty.
  virtual void send(FrameQueue& frames) = 0;
  virtual size_t queued_bytes() const = 0;
  /// From now on longer frames are thrown away as they arrive, and so take no memory.
  virtual void skip_frames_over(size_t /*bytes*/) {}
  /// Grows while a long frame is arriving. A connection whose frames arrive in one piece needn't count.
  virtual uint64_t received_bytes() const { return 0; }
  /// Calls `action` once all that is queued now has been handed to the system, unless the connection closes
  /// first. Never from inside this.
  virtual void when_written(std::function<void()> action) = 0;
  /// The common name in the peer's verified certificate, from the first frame on. Without TLS, a listener
  /// gets the caller's `local_peer_name`, and the caller nothing.
  virtual const std::string& peer_name() const = 0;
};

std::shared_ptr<Connection> connect_to(asio::io_context& io, const Address& address, const TlsContext& tls);

/// Accepts connections until it is destroyed.
class Listener {
 public:
  using OnAccept = std::function<void(std::shared_ptr<Connection>)>;

  /// Port 0 takes a free one. Throws `Error` if the address can't be had.
  Listener(asio::io_context& io, const Address& address, TlsContext tls, OnAccept on_accept);
  ~Listener();

  uint16_t port() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace seamgrid
