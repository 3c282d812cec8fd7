#include "net/local_link.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <cstring>

#include "base/error.h"
#include "base/log.h"
#include "net/shared_pipes.h"
#include "net/stream_connection.h"

namespace seamgrid {
namespace {

using Unix = asio::local::stream_protocol;

std::pair<Fd, Fd> socket_pair(int type) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw_errno("can't make a link's sockets");
  return {Fd(ends[0]), Fd(ends[1])};
}

/// The message that opens a link. It carries the link's memory, and an end of its bell.
class Call {
 public:
  Call() = default;
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  void send(const Fd& door, const Fd& memory, const Fd& bell) {
    const Descriptors descriptors{memory.get(), bell.get()};
    cmsghdr* const header = CMSG_FIRSTHDR(&message_);
    *header = {.cmsg_len = CMSG_LEN(sizeof descriptors), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), descriptors.data(), sizeof descriptors);
    if (sendmsg(door.get(), &message_, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) throw_errno("can't call the node");
  }

  /// Nothing if no message waits. A descriptor that it lacked is -1.
  std::optional<std::pair<Fd, Fd>> receive(int door) {
    if (recvmsg(door, &message_, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) return std::nullopt;
    Descriptors descriptors{-1, -1};
    if (const cmsghdr* const header = CMSG_FIRSTHDR(&message_); header && header->cmsg_type == SCM_RIGHTS)
      std::memcpy(descriptors.data(), CMSG_DATA(header), header->cmsg_len - CMSG_LEN(0));
    return std::pair(Fd(descriptors[0]), Fd(descriptors[1]));
  }

 private:
  using Descriptors = std::array<int, 2>;
  static_assert(CMSG_SPACE(sizeof(Descriptors)) == CMSG_LEN(sizeof(Descriptors)), "no third one fits");

  char byte_ = 0;
  iovec body_{&byte_, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Descriptors))> control_{};
  msghdr message_{
      .msg_iov = &body_, .msg_iovlen = 1, .msg_control = control_.data(), .msg_controllen = control_.size()};
};

/// Its socket is only a bell: a byte wakes the other end, and its closing says that this one has gone.
class LocalConnection final : public StreamConnection {
 public:
  /// Fails once it is started.
  LocalConnection(asio::io_context& io, std::string failure)
      : StreamConnection(io), bell_(io), why_ended_(std::move(failure)) {}

  LocalConnection(asio::io_context& io, SharedPipes pipes, Fd bell, std::string peer_name)
      : StreamConnection(io), bell_(io), pipes_(std::move(pipes)) {
    std::error_code error;
    bell_.assign(Unix(), bell.get(), error);
    if (error) throw Error("can't watch a link's bell: {}", error.message());
    bell.release();
    peer_name_ = std::move(peer_name);
  }

  void start(Handlers handlers) override {
    handlers_ = std::move(handlers);
    soon([this] {
      if (!pipes_) return fail(why_ended_);
      listen();
      write();
      take();
    });
  }

  Delivery delivery() override { return writer_busy_ ? Delivery::kUnderWay : Delivery::kDone; }

 private:
  /// Unless it is closed. An `Error` from `step` closes it.
  template <class Step>
  void guarded(const Step& step) {
    try {
      if (!closed_) step();
    } catch (const Error& error) {
      fail(error.what());
    }
  }

  template <class Step>
  void soon(Step step) {
    asio::post(io_, [this, alive = shared_from_this(), step = std::move(step)] { guarded(step); });
  }

  void listen() {
    bell_.async_receive(asio::buffer(rings_), MSG_DONTWAIT,
                        [this, alive = shared_from_this()](std::error_code error, size_t) {
                          guarded([&] {
                            error ? void(why_ended_ = "closed by the peer") : listen();
                            if (std::exchange(awaits_room_, false)) write();
                            if (std::exchange(awaits_input_, false)) take();
                          });
                        });
  }

  void ring_if_awaited() {
    if (pipes_->take_bell()) ::send(bell_.native_handle(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  void read() override {
    // `take` finds any damage again, where a failure may be told.
    try {
      awaits_input_ = why_ended_.empty() && !pipes_->has_input();
    } catch (const Error&) {
      awaits_input_ = false;
    }
    if (!awaits_input_) soon([this] { take(); });
  }

  void take() {
    if (closed_) return;
    if (may_leave()) return move_out();
    const std::span<uint8_t> space = reader_.space();
    const size_t count = pipes_->read(space.first(std::min(space.size(), kBytesPerTurn)));
    if (count == 0 && !why_ended_.empty()) return fail(why_ended_);
    ring_if_awaited();
    received_ += count;
    deliver(count);
    read_again();
  }

  void write() override {
    if (closed_) return;
    queued_.peek(kBytesPerTurn, views_);
    size_t count = 0;
    try {
      count = pipes_->write(views_);
    } catch (const Error& error) {
      return soon([error] { throw error; });
    }
    ring_if_awaited();
    awaits_room_ = count == 0 && !views_.empty();
    if (!awaits_room_) count_written(count);
  }

  void move_out() {
    struct Moving {
      Fd bell;
      SharedPipes pipes;
      FrameReader reader;
      std::string peer_name;
    };
    const auto moving =
        std::make_shared<Moving>(Moving{Fd(bell_.release()), *pipes_, std::move(reader_), peer_name_});
    close();
    on_left_([moving](asio::io_context& io) {
      auto self =
          std::make_shared<LocalConnection>(io, moving->pipes, std::move(moving->bell), moving->peer_name);
      self->queued_ = {};  // It has greeted.
      self->reader_ = std::move(moving->reader);
      return owned(std::move(self));
    });
  }

  void close() override {
    closed_ = true;
    std::error_code ignored;
    bell_.close(ignored);
  }

  Unix::socket bell_;
  std::array<char, 64> rings_{};
  std::optional<SharedPipes> pipes_;
  std::string why_ended_;  ///< What the peer wrote before that is still read.
  // For the bell.
  bool awaits_input_ = false;
  bool awaits_room_ = false;
};

struct DoorWatch : std::enable_shared_from_this<DoorWatch> {
  DoorWatch(asio::io_context& io, const Fd& inside, std::string peer_name, Listener::OnAccept on_accept)
      : io(io),
        door(io, fcntl(inside.get(), F_DUPFD_CLOEXEC, 0)),
        peer_name(std::move(peer_name)),
        on_accept(std::move(on_accept)) {}

  void wait() {
    door.async_wait(asio::posix::stream_descriptor::wait_read,
                    [weak = weak_from_this()](std::error_code error) {
                      const std::shared_ptr<DoorWatch> self = weak.lock();
                      if (error || !self) return;
                      self->accept();
                      self->wait();
                    });
  }

  void accept() {
    auto call = Call().receive(door.native_handle());
    if (!call) return;
    std::shared_ptr<Connection> connection;
    try {
      connection = StreamConnection::owned(std::make_shared<LocalConnection>(
          io, SharedPipes(call->first, /*is_caller=*/false), std::move(call->second), peer_name));
    } catch (const Error& error) {
      return log_debug("refused a local link: {}", error.what());
    }
    on_accept(std::move(connection));
  }

  asio::io_context& io;
  asio::posix::stream_descriptor door;
  const std::string peer_name;
  const Listener::OnAccept on_accept;
};

std::optional<std::pair<Fd, Address>> own_door;

}  // namespace

// Datagrams, since those have no end of file that would keep the listener awake.
Door::Door() { std::tie(inside, outside) = socket_pair(SOCK_DGRAM); }

std::shared_ptr<Connection> connect_through(asio::io_context& io, const Fd& outside) try {
  const Fd memory = SharedPipes::make_file();
  auto [own, other] = socket_pair(SOCK_STREAM);
  Call().send(outside, memory, other);
  return StreamConnection::owned(
      std::make_shared<LocalConnection>(io, SharedPipes(memory, /*is_caller=*/true), std::move(own), ""));
} catch (const Error& error) {
  return StreamConnection::owned(std::make_shared<LocalConnection>(io, error.what()));
}

std::shared_ptr<void> listen_at(asio::io_context& io, const Fd& inside, std::string peer_name,
                                Listener::OnAccept on_accept) {
  auto watch = std::make_shared<DoorWatch>(io, inside, std::move(peer_name), std::move(on_accept));
  watch->wait();
  return watch;
}

void reach_through(Fd outside, Address address) { own_door.emplace(std::move(outside), std::move(address)); }

const Fd* door_to(const Address& address) {
  return own_door && own_door->second == address ? &own_door->first : nullptr;
}

}  // namespace seamgrid
