#include "sim/network.testing.h"

#include <algorithm>

#include "base/hash.h"
#include "net/frame_queue.h"

namespace seamgrid::simulator {
namespace {

// Linux's.
constexpr Duration kFirstRetransmission = 200ms;
constexpr Duration kFirstSynRetransmission = 1s;
constexpr size_t kPacketBytes = 1400;

}  // namespace

struct Wires::Port {
  Process& process;
  Listener::OnAccept on_accept;
};

/// One direction of a connection, as the two kernels have it. It outlives both sockets while it holds
/// packets.
struct Wires::Pipe : std::enable_shared_from_this<Pipe> {
  enum class Kind : uint8_t { kSyn, kData, kFin };
  struct Packet {
    Kind kind;
    Time due;
    std::vector<Bytes> frames;
    size_t bytes = 0;
  };

  Pipe(Wires& wires, HostId from, HostId to) : wires(wires), from(from), to(to) {}

  void push(Kind kind, std::vector<Bytes> frames = {}, size_t bytes = 0) {
    unacknowledged += bytes;
    is_dialled |= kind == Kind::kSyn;
    Duration delay = wires.delay(from, to) * (kind == Kind::kSyn ? 3 : 1);
    if (const uint64_t rate = bytes_per_s()) {
      free_at = std::max(free_at, wires.world_.now()) + from_seconds(double(bytes) / double(rate));
      delay += free_at - wires.world_.now();
    }
    if (from != to) {
      delay += wait_in_queue(wires.host(from), &Host::sent_until, bytes);
      delay += wait_in_queue(wires.host(to), &Host::received_until, bytes);
    }
    packets.push_back({kind, wires.world_.now() + delay, std::move(frames), bytes});
    if (packets.size() == 1) deliver_after(delay);
  }
  Duration wait_in_queue(Host& host, Time Host::*until, size_t bytes) const {
    if (host.shared_bytes_per_s == 0) return {};
    const Time now = wires.world_.now();
    host.*until = std::max(host.*until, now) + from_seconds(double(bytes) / double(host.shared_bytes_per_s));
    return host.*until - now;
  }
  /// On a slow link, each frame comes by itself, and a long one bit by bit.
  void push_data(std::vector<Bytes> frames, size_t bytes) {
    if (bytes_per_s() == 0) return push(Kind::kData, std::move(frames), bytes);
    for (Bytes& frame : frames) {
      size_t left = frame.size();
      for (; left > kPacketBytes; left -= kPacketBytes) push(Kind::kData, {}, kPacketBytes);
      push(Kind::kData, {std::move(frame)}, left);
    }
  }
  uint64_t bytes_per_s() const { return from == to ? 0 : wires.host(from).bytes_per_s; }
  void deliver_after(Duration delay) {
    wires.world_.after(delay, [self = shared_from_this()] { self->deliver(); });
  }
  void deliver();
  void arrive(Packet packet);
  void acknowledge(size_t bytes, Duration timeout);

  Wires& wires;
  const HostId from;
  const HostId to;
  bool is_dialled = false;  ///< By its sender.
  std::weak_ptr<Socket> sender;
  std::weak_ptr<Socket> receiver;
  std::deque<Packet> packets;  ///< Invariant: a delivery is scheduled if, and only if, there are any.
  size_t unacknowledged = 0;
  Duration timeout{};
  Time free_at;
};

class Wires::Socket final : public Connection, public std::enable_shared_from_this<Socket> {
 public:
  Socket(Wires& wires, Process& process, HostId host, HostId peer)
      : wires_(wires),
        process_(process.shared_from_this()),
        out_(std::make_shared<Pipe>(wires, host, peer)),
        number_(wires.sockets_made_++) {
    wires_.sockets_[number_] = this;
  }
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket() override {
    wires_.sockets_.erase(number_);
    if (!closed_ && wires_.host(out_->from).powered) out_->push(Pipe::Kind::kFin);
  }

  static std::shared_ptr<Socket> make(Wires& wires, Process& process, HostId host, HostId peer) {
    auto socket = std::make_shared<Socket>(wires, process, host, peer);
    socket->out_->sender = socket;
    return socket;
  }

  void start(Handlers handlers) override { handlers_ = std::make_shared<Handlers>(std::move(handlers)); }
  void send(ByteView frame) override { queue(Bytes(frame.begin(), frame.end())); }
  void send(FrameQueue& frames) override {
    for (Bytes& frame : wires_.frames_of(frames)) queue(std::move(frame));
  }
  size_t queued_bytes() const override { return queued_ - written_; }
  uint64_t received_bytes() const override { return wires_.host(out_->to).trickled + trickled_; }
  void when_written(std::function<void()> action) override {
    waiters_.emplace_back(queued_, std::move(action));
    write_soon();
  }
  const std::string& peer_name() const override { return peer_name_; }

  Pipe& out() { return *out_; }
  void write_soon() {
    if ((unsent_.empty() && waiters_.empty()) || std::exchange(is_writing_, true)) return;
    process_->defer([weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->write();
    });
  }

  void receive(const std::shared_ptr<Pipe>& from, Pipe::Packet packet) {
    if (packet.frames.empty()) trickled_ += packet.bytes;
    if (const auto& tap = wires_.host(out_->from).tap_received) std::ranges::for_each(packet.frames, tap);
    if (const auto& tap = wires_.host(out_->from).tap_served; tap && from->is_dialled)
      std::ranges::for_each(packet.frames, tap);
    process_->run_input([weak = weak_from_this(), from, packet = std::move(packet)] {
      from->acknowledge(packet.bytes, kFirstRetransmission);
      // A handler may drop the last reference, and then hears no more.
      for (const Bytes& frame : packet.frames) {
        const auto handlers = weak.expired() ? nullptr : weak.lock()->handlers_;
        try {
          if (handlers) handlers->on_frame(frame);
        } catch (const Error& error) {
          if (const auto self = weak.lock()) self->hang_up(error.what());
          return;
        }
      }
    });
  }

  void fail(const char* reason) {
    process_->run_input([weak = weak_from_this(), reason] {
      if (const auto self = weak.lock()) self->hang_up(reason);
    });
  }

 private:
  void queue(Bytes frame) {
    if (closed_) return;
    if (const auto& tap = wires_.host(out_->from).tap_sent) tap(frame);
    queued_ += frame.size();
    unsent_.push_back(std::move(frame));
    write_soon();
  }

  void write() {
    is_writing_ = false;
    if (closed_) return;
    std::vector<Bytes> frames;
    size_t bytes = 0;
    for (; !unsent_.empty() && out_->unacknowledged + bytes < wires_.options_.buffer_bytes;
         unsent_.pop_front()) {
      bytes += unsent_.front().size();
      wires_.digest_ = checksum(unsent_.front(), wires_.digest_ + process_->now().time_since_epoch().count());
      frames.push_back(std::move(unsent_.front()));
    }
    if (!unsent_.empty() && !frames.empty()) wires_.world_.counters["full buffer"]++;
    written_ += bytes;
    Host& host = wires_.host(out_->from);
    host.frames_sent += frames.size();
    host.bytes_sent += bytes;
    if (!frames.empty()) out_->push_data(std::move(frames), bytes);
    for (; !waiters_.empty() && waiters_.front().first <= written_; waiters_.pop_front()) {
      process_->post([weak = weak_from_this(), action = std::move(waiters_.front().second)] {
        if (!weak.expired() && !weak.lock()->closed_) action();
      });
    }
  }

  void hang_up(const std::string& reason) {
    if (std::exchange(closed_, true)) return;
    out_->push(Pipe::Kind::kFin);
    unsent_.clear();
    waiters_.clear();
    written_ = queued_;
    if (const auto handlers = std::exchange(handlers_, nullptr)) handlers->on_closed(reason);
  }

  Wires& wires_;
  const std::shared_ptr<Process> process_;
  const std::shared_ptr<Pipe> out_;
  const uint64_t number_;
  const std::string peer_name_;
  std::shared_ptr<Handlers> handlers_;
  std::deque<Bytes> unsent_;
  std::deque<std::pair<uint64_t, std::function<void()>>> waiters_;  ///< Each until so much is written.
  uint64_t queued_ = 0;  ///< Bytes since the start, as is the next.
  uint64_t written_ = 0;
  uint64_t trickled_ = 0;  ///< Received, of frames that were unfinished then.
  bool is_writing_ = false;
  bool closed_ = false;
};

void Wires::Pipe::deliver() {
  const bool is_syn = packets.front().kind == Kind::kSyn;
  if (!wires.carries(from, to) || (is_syn && !wires.carries(to, from))) {
    // The kernel goes on for a while with what a closed socket has left, but not with its first packet.
    if (sender.expired() && (is_syn || timeout > 10s || !wires.host(from).powered)) return packets.clear();
    timeout =
        std::clamp<Duration>(2 * timeout, is_syn ? kFirstSynRetransmission : kFirstRetransmission, 120s);
    return deliver_after(timeout);
  }
  timeout = {};
  Packet packet = std::move(packets.front());
  packets.pop_front();
  if (!packets.empty()) deliver_after(std::max(packets.front().due - wires.world_.now(), Duration()));
  arrive(std::move(packet));
}

void Wires::Pipe::arrive(Packet packet) {
  if (packet.kind == Kind::kSyn) {
    if (const std::shared_ptr<Port> port = wires.ports_[address_of(to)].lock()) {
      const std::shared_ptr<Socket> accepted = Socket::make(wires, port->process, to, from);
      receiver = accepted;
      accepted->out().receiver = sender;
      return port->process.run_input([weak = std::weak_ptr(port), accepted] {
        if (const auto open = weak.lock()) open->on_accept(accepted);
      });
    }
  }
  if (!receiver.expired()) {
    Socket& socket = *receiver.lock();
    return packet.kind == Kind::kFin ? socket.fail("the peer closed the connection")
                                     : socket.receive(shared_from_this(), std::move(packet));
  }
  // A reset may overtake what the other end sent before it closed.
  const char* const reason = packet.kind == Kind::kSyn ? "connection refused" : "connection reset";
  wires.world_.after(wires.delay(to, from), [self = shared_from_this(), reason] {
    if (!self->sender.expired() && self->wires.carries(self->to, self->from))
      self->sender.lock()->fail(reason);
  });
}

void Wires::Pipe::acknowledge(size_t bytes, Duration timeout) {
  if (sender.expired()) return;
  if (!wires.carries(to, from)) {
    return wires.world_.after(
        timeout, [self = shared_from_this(), bytes, timeout] { self->acknowledge(bytes, 2 * timeout); });
  }
  unacknowledged -= bytes;
  sender.lock()->write_soon();
}

class Wires::Attachment final : public Network {
 public:
  Attachment(Wires& wires, HostId host, Process& process) : wires_(wires), host_(host), process_(process) {}

  std::shared_ptr<Connection> connect(const Address& address) override {
    unsigned high = 0;
    unsigned low = 0;
    SG_CHECK(std::sscanf(address.host.c_str(), "127.0.%u.%u", &high, &low) == 2);  // NOLINT(cert-err34-c)
    const std::shared_ptr<Socket> socket = Socket::make(wires_, process_, host_, 250 * high + low - 1);
    wires_.host(host_).frames_sent++;
    socket->out().push(Pipe::Kind::kSyn);
    return socket;
  }

 private:
  Wires& wires_;
  const HostId host_;
  Process& process_;
};

Wires::Wires(World& world, const NetworkOptions& options) : world_(world), options_(options) {
  FrameQueue greeting;
  greeting.push_greeting();
  frames_of(greeting);
}

std::unique_ptr<Network> Wires::attach(HostId host, Process& process) {
  return std::make_unique<Attachment>(*this, host, process);
}

std::shared_ptr<void> Wires::listen(HostId host, Process& process, Listener::OnAccept on_accept) {
  const auto port = std::make_shared<Port>(process, std::move(on_accept));
  ports_[address_of(host)] = port;
  return port;
}

std::shared_ptr<void> Wires::cut(std::function<bool(HostId, HostId)> severs) {
  std::erase_if(cuts_, [](const auto& cut) { return cut.expired(); });
  const auto cut = std::make_shared<Cut>(std::move(severs));
  cuts_.push_back(cut);
  return cut;
}

bool Wires::carries(HostId from, HostId to) {
  return host(to).powered && std::ranges::none_of(cuts_, [&](const auto& weak) {
           return from != to && !weak.expired() && (*weak.lock())(from, to);
         });
}

void Wires::reset_connections(HostId host) {
  for (const auto& [number, socket] : sockets_) {
    if (socket->out().from != host && socket->out().to != host) continue;
    world_.after(world_.between(0s, 1ms), [weak = socket->weak_from_this()] {
      if (!weak.expired()) weak.lock()->fail("connection reset");
    });
  }
}

Duration Wires::delay(HostId from, HostId to) {
  return world_.between(options_.least_delay, options_.most_delay) + host(from).extra_delay +
         host(to).extra_delay;
}

std::vector<Bytes> Wires::frames_of(FrameQueue& queue) {
  std::vector<Bytes> frames;
  for (std::vector<ByteView> views; queue.size() != 0;) {
    const std::span<uint8_t> space = cutter_.space();
    queue.peek(space.size(), views);
    auto end = space.begin();
    for (const ByteView view : views) end = std::ranges::copy(view, end).out;
    cutter_.received(end - space.begin());
    queue.drop(end - space.begin());
    while (const auto frame = cutter_.next()) frames.emplace_back(frame->begin(), frame->end());
  }
  return frames;
}

}  // namespace seamgrid::simulator
