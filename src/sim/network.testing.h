#pragma once

#include "net/connection.h"
#include "net/framing.h"
#include "runtime/network.h"
#include "sim/process.testing.h"

namespace seamgrid::simulator {

/// A machine on the network: a node's id, or a client's from `kFirstClient` on.
using HostId = uint32_t;
constexpr HostId kFirstClient = 1'000'000;

struct NetworkOptions {
  Duration least_delay = 100us;  ///< One way.
  Duration most_delay = 300us;
  size_t buffer_bytes = size_t{4} << 20;  ///< Sent on one connection and not yet read.
};

/// TCP between machines. A connection keeps its order, stalls while its path is cut or its reader is paused,
/// retransmits with a doubling timeout, and is reset by a machine that has forgotten it.
class Wires {
 public:
  struct Host {
    bool powered = true;
    Duration extra_delay{};
    uint64_t bytes_per_s = 0;  ///< That each of its connections sends to another machine. 0 for no limit.
    uint64_t shared_bytes_per_s = 0;  ///< The same for all of them together, and for all that they receive.
    Time sent_until;                  ///< At that speed, like the next.
    Time received_until;
    uint64_t frames_sent = 0;
    uint64_t bytes_sent = 0;
    uint64_t trickled = 0;  ///< Bytes of an unfinished frame that each of its connections has delivered.
    /// If these are set, they see each frame that it sends or receives, and may change it.
    std::function<void(Bytes&)> tap_sent;
    std::function<void(Bytes&)> tap_received;
    std::function<void(const Bytes&)> tap_served;  ///< Sees those of connections that it has accepted.
  };

  Wires(World& world, const NetworkOptions& options);
  Wires(const Wires&) = delete;
  Wires& operator=(const Wires&) = delete;

  static Address address_of(HostId host) {
    return {fmt::format("127.0.{}.{}", host / 250, 1 + host % 250), 7000};
  }

  /// The connections of a process on that machine.
  std::unique_ptr<Network> attach(HostId host, Process& process);
  /// Until the result is dropped.
  std::shared_ptr<void> listen(HostId host, Process& process, Listener::OnAccept on_accept);

  Host& host(HostId id) { return hosts_[id]; }
  /// Loses all packets for which `severs` is true, until the result is dropped.
  std::shared_ptr<void> cut(std::function<bool(HostId from, HostId to)> severs);
  bool carries(HostId from, HostId to);
  /// Both ends of each of its connections get an error.
  void reset_connections(HostId host);
  /// Of all that has been sent, and when. Equal runs have equal digests.
  uint64_t digest() const { return digest_; }

 private:
  class Socket;
  class Attachment;
  struct Pipe;
  struct Port;
  using Cut = std::function<bool(HostId, HostId)>;

  Duration delay(HostId from, HostId to);
  /// Empties the queue.
  std::vector<Bytes> frames_of(FrameQueue& queue);

  World& world_;
  const NetworkOptions options_;
  std::unordered_map<HostId, Host> hosts_;
  std::map<Address, std::weak_ptr<Port>> ports_;
  std::vector<std::weak_ptr<Cut>> cuts_;
  std::map<uint64_t, Socket*> sockets_;  ///< By age.
  uint64_t sockets_made_ = 0;
  FrameReader cutter_;
  uint64_t digest_ = 0;
};

}  // namespace seamgrid::simulator
