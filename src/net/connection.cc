#include "net/connection.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <asio.hpp>
#include <asio/ssl.hpp>
#include <optional>

#include "base/error.h"
#include "base/file.h"
#include "net/dial.h"
#include "net/handshakes.h"
#include "net/local_link.h"
#include "net/peer_name.h"
#include "net/stream_connection.h"
#include "net/tls_session.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr auto kGreetingTimeout = 30s;
constexpr size_t kHandshakeBytes = size_t{4} << 10;
constexpr int kProbeSeconds = 10;  // An idle peer that misses three probes is gone.

/// TCP's third retry comes after 1.4 s and its fourth after 3 s. A new connection gets through sooner.
constexpr int kUnacknowledgedMs = 1500;
/// The system would take megabytes, which on a slow link is many seconds that nothing urgent can pass.
constexpr int kMostUnsentBytes = 128 << 10;
/// The system takes seconds to open its window so far, and a busy link is late meanwhile. A low-water mark
/// that is set and taken back opens it at once. `SO_RCVBUF` is capped far lower, and would stop its growth.
constexpr int kFirstWindowBytes = 1 << 20;

void keep_from_children(int socket) { fcntl(socket, F_SETFD, FD_CLOEXEC); }

/// A peer that is busy or paused loses nothing, since its system acknowledges. A link that is congested lets
/// some acknowledgement through. So only an outage leaves two retries in a row unanswered, with no other
/// sign. TCP's second retry comes after about 0.65 s, and its third after 1.5 s.
bool is_stuck(const tcp_info& info) {
  constexpr uint32_t kLeastSilenceMs = 500;
  constexpr uint32_t kSlackMs = 50;
  const bool is_retry_overdue = info.tcpi_last_data_sent > 2 * info.tcpi_rtt / 1000 + kSlackMs;
  return info.tcpi_retransmits >= 2 && is_retry_overdue && info.tcpi_last_ack_recv >= kLeastSilenceMs;
}

/// Only a caller can try again, so only it gives up early. It may go on hearing the peer while its own bytes
/// are stuck.
void tune(int socket, bool is_caller) {
  keep_from_children(socket);
  for (const auto& [level, option, value] :
       {std::array{int{IPPROTO_TCP}, TCP_NODELAY, 1},
        {SOL_SOCKET, SO_RCVLOWAT, kFirstWindowBytes},
        {SOL_SOCKET, SO_RCVLOWAT, 1},
        {SOL_SOCKET, SO_KEEPALIVE, 1},
        {IPPROTO_TCP, TCP_KEEPIDLE, kProbeSeconds},
        {IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds},
        {IPPROTO_TCP, TCP_KEEPCNT, 3},
        {IPPROTO_TCP, TCP_NOTSENT_LOWAT, is_caller ? kMostUnsentBytes : 0},
        {IPPROTO_TCP, TCP_USER_TIMEOUT, is_caller ? kUnacknowledgedMs : 0}}) {
    setsockopt(socket, level, option, &value, sizeof value);
  }
}

class TcpConnection final : public StreamConnection {
 public:
  /// `remote` is where to connect to, unless the socket was accepted.
  TcpConnection(tcp::socket socket, const TlsContext& tls, std::optional<Address> remote)
      : StreamConnection(static_cast<asio::io_context&>(socket.get_executor().context())),
        socket_(std::move(socket)),
        deadline_(socket_.get_executor()),
        remote_(std::move(remote)) {
    if (tls) {
      tls_ = std::make_unique<TlsSession>(*tls->native_handle(),
                                          remote_ ? TlsSession::Role::kCaller : TlsSession::Role::kListener);
    }
  }

  static std::shared_ptr<Connection> make(tcp::socket socket, const TlsContext& tls,
                                          std::optional<Address> remote) {
    return owned(std::make_shared<TcpConnection>(std::move(socket), tls, std::move(remote)));
  }

  void start(Handlers handlers) override {
    handlers_ = std::move(handlers);
    if (unhandled_ != 0) {
      return asio::post(socket_.get_executor(), [self = shared()] {
        self->write();
        if (!self->closed_) self->on_read(self->unhandled_);
      });
    }
    deadline_.expires_after(kGreetingTimeout);
    deadline_.async_wait([self = shared()](std::error_code cancelled) {
      if (!cancelled && !self->reader_.greeted()) self->fail("the peer sent no greeting");
    });
    if (!remote_) return begin();
    lookup_.emplace(io_, *remote_, then([this](const Lookup::Endpoints& found) { connect(found); }));
  }

  Delivery delivery() override {
    if (lookup_ && !dial_) return Delivery::kAwaitsName;
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
      return Delivery::kUnderWay;
    if (is_stuck(info)) return Delivery::kStuck;
    if (info.tcpi_retransmits != 0) received_at_timeout_ = received_;
    if (info.tcpi_unacked != 0 || writer_busy_) return Delivery::kUnderWay;
    return received_at_timeout_ == received_ ? Delivery::kDoneLate : Delivery::kDone;
  }

 private:
  std::shared_ptr<TcpConnection> shared() {
    return std::static_pointer_cast<TcpConnection>(shared_from_this());
  }

  /// A connection between two threads. It has read `unhandled` bytes, and has nothing to write.
  struct Moving {
    Fd socket;
    tcp protocol;
    std::unique_ptr<TlsSession> tls;
    Bytes encrypted;
    FrameReader reader;
    std::string peer_name;
    size_t unhandled = 0;
  };

  void move_out(size_t unhandled) {
    std::error_code ignored;
    const tcp protocol = socket_.local_endpoint(ignored).protocol();
    const auto moving =
        std::make_shared<Moving>(Moving{Fd(socket_.release()), protocol, std::move(tls_),
                                        std::move(encrypted_), std::move(reader_), peer_name_, unhandled});
    close();
    on_left_([moving](asio::io_context& io) {
      tcp::socket socket(io, moving->protocol, moving->socket.get());
      moving->socket.release();
      socket.non_blocking(true);
      std::shared_ptr<Connection> reopened = make(std::move(socket), nullptr, std::nullopt);
      auto& self = static_cast<TcpConnection&>(*reopened);
      self.queued_ = {};  // It has greeted.
      self.tls_ = std::move(moving->tls);
      self.encrypted_ = std::move(moving->encrypted);
      self.reader_ = std::move(moving->reader);
      self.peer_name_ = std::move(moving->peer_name);
      self.unhandled_ = moving->unhandled;
      return reopened;
    });
  }

  /// A completion handler that runs `step` if all is well.
  template <class Step>
  struct Then {
    std::shared_ptr<TcpConnection> self;
    Step step;

    template <class... Results>
    void operator()(std::error_code error, const Results&... results) {
      if (error) return self->fail(error == asio::error::eof ? "closed by the peer" : error.message());
      if (!self->closed_) step(results...);
    }
  };
  template <class Step>
  Then<Step> then(Step step) {
    return {shared(), std::move(step)};
  }

  void connect(const Lookup::Endpoints& found) {
    dial_.emplace(io_, remote_->host, found, [self = shared()](std::error_code error, tcp::socket socket) {
      if (error) return self->fail(error.message());
      self->socket_ = std::move(socket);
      self->begin();
    });
  }

  void begin() {
    socket_.non_blocking(true);
    tune(socket_.native_handle(), remote_.has_value());
    if (tls_) return remote_ ? shake_hands(0) : read_handshake();  // A caller speaks first.
    if (!remote_) peer_name_ = local_peer_name(socket_.native_handle());
    read();
    write();
  }

  // Until the handshake has ended, only these steps touch `tls_` and `encrypted_`, and each starts the next.

  void read_handshake() {
    encrypted_.resize(kHandshakeBytes);
    socket_.async_read_some(asio::buffer(encrypted_), then([this](size_t count) { shake_hands(count); }));
  }

  void shake_hands(size_t count) {
    received_ += count;
    tls_->receive(ByteView(encrypted_).first(count));
    const auto failure = std::make_shared<std::string>();
    const auto step = [this, failure] {
      try {
        tls_->shake_hands();
      } catch (const Error& error) {
        *failure = error.what();
      }
    };
    guarded([&] {
      run_handshake_step(io_, step, [self = shared(), failure] {
        if (!self->closed_) self->write_handshake(*failure);
      });
    });
  }

  void write_handshake(const std::string& failure) {
    if (!failure.empty()) return send_alert(), fail(failure);
    const ByteView output = tls_->take_output();
    asio::async_write(socket_, asio::buffer(output.data(), output.size()),
                      then([this](size_t) { tls_->established() ? end_handshake() : read_handshake(); }));
  }

  void end_handshake() {
    guarded([&] {
      peer_name_ = verified_peer_name(tls_->handle());
      decrypt();  // What came with the handshake's last bytes.
    });
    encrypted_.resize(kBytesPerTurn);
    read();
    write();
  }

  /// If there is one, it tells the peer why the connection ends.
  void send_alert() {
    const ByteView alert = tls_->take_output();
    ::send(socket_.native_handle(), alert.data(), alert.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  /// An `Error` from `step` closes the connection.
  template <class Step>
  void guarded(const Step& step) {
    try {
      step();
    } catch (const Error& error) {
      if (tls_ && !writer_busy_) send_alert();
      fail(error.what());
    }
  }

  void read() override {
    if (closed_) return;
    const std::span<uint8_t> space = tls_ ? std::span(encrypted_) : reader_.space();
    socket_.async_read_some(asio::buffer(space.data(), space.size()),
                            then([this](size_t count) { may_leave() ? move_out(count) : on_read(count); }));
  }

  void on_read(size_t count) {
    received_ += count;
    if (tls_) tls_->receive(ByteView(encrypted_).first(count));
    guarded([&] { tls_ ? decrypt() : deliver(count); });
    read_again();
  }

  void decrypt() {
    for (bool more = true; more && !closed_;) {
      const std::span<uint8_t> space = reader_.space();
      const size_t count = tls_->decrypt(space);
      deliver(count);
      more = count == space.size();
    }
  }

  void write() override {
    if (closed_) return;
    const size_t size = std::min(queued_.size(), kBytesPerTurn);
    queued_.peek(size, views_);
    if (tls_) {
      guarded([&] { tls_->encrypt(views_); });
      if (closed_) return;
      views_ = {tls_->take_output()};
    }
    buffers_.clear();
    for (const ByteView view : views_) buffers_.emplace_back(view.data(), view.size());
    // Asio's `write` would take 16 buffers and 64 KiB at a time.
    std::error_code error;
    const size_t count = socket_.write_some(buffers_, error);
    if (!error || error == asio::error::would_block) return on_written(0, size, count);
    asio::post(socket_.get_executor(), std::bind_front(then([] {}), error));
  }

  /// So many bytes of `buffers_`, from `first` on. They all stand for `size` bytes of the queue.
  void on_written(size_t first, size_t size, size_t count) {
    for (; first < buffers_.size() && count >= buffers_[first].size(); ++first)
      count -= buffers_[first].size();
    if (first < buffers_.size()) {
      buffers_[first] += count;
      return socket_.async_write_some(
          std::span(buffers_).subspan(first),
          then([this, first, size](size_t more) { on_written(first, size, more); }));
    }
    count_written(size);
    if (tls_ && tls_->has_output()) write_soon();
  }

  void close() override {
    closed_ = true;
    std::error_code ignored;
    // Or the system would deliver its bytes long after those of the connection that replaces it.
    if (remote_ && delivery() == Delivery::kStuck) socket_.set_option(tcp::socket::linger(true, 0), ignored);
    socket_.shutdown(tcp::socket::shutdown_send, ignored);  // A forked child may hold the socket too.
    socket_.close(ignored);
    lookup_.reset();
    dial_.reset();
    deadline_.cancel();
  }

  tcp::socket socket_;
  std::optional<Lookup> lookup_;
  std::optional<Dial> dial_;
  asio::steady_timer deadline_;
  std::unique_ptr<TlsSession> tls_;
  Bytes encrypted_;  // Where TLS receives.
  std::optional<Address> remote_;
  size_t unhandled_ = 0;  // Of the last read before it moved here.
  std::vector<asio::const_buffer> buffers_;
  std::optional<uint64_t> received_at_timeout_;  // When `delivery` last saw TCP retry.
};

}  // namespace

std::shared_ptr<Connection> connect_to(asio::io_context& io, const Address& address, const TlsContext& tls) {
  if (const Fd* const door = door_to(address)) return connect_through(io, *door);
  return TcpConnection::make(tcp::socket(io), tls, address);
}

struct Listener::State : std::enable_shared_from_this<State> {
  State(asio::io_context& io, TlsContext tls, OnAccept on_accept)
      : acceptor(io), pause(io), tls(std::move(tls)), on_accept(std::move(on_accept)) {}

  void accept() {
    if (!acceptor.is_open()) return;
    acceptor.async_accept([self = shared_from_this()](std::error_code error, tcp::socket socket) {
      if (!self->acceptor.is_open()) return;
      if (error) {  // Out of descriptors, most likely.
        self->pause.expires_after(100ms);
        return self->pause.async_wait([self](std::error_code) { self->accept(); });
      }
      self->on_accept(TcpConnection::make(std::move(socket), self->tls, std::nullopt));
      self->accept();
    });
  }

  tcp::acceptor acceptor;
  asio::steady_timer pause;
  TlsContext tls;
  OnAccept on_accept;
};

Listener::Listener(asio::io_context& io, const Address& address, TlsContext tls, OnAccept on_accept)
    : state_(std::make_shared<State>(io, std::move(tls), std::move(on_accept))) {
  try {
    state_->acceptor =
        tcp::acceptor(io, *tcp::resolver(io).resolve(address.host, std::to_string(address.port)).begin());
  } catch (const std::system_error& error) {
    throw Error("can't listen on {}: {}", to_string(address), error.code().message());
  }
  keep_from_children(state_->acceptor.native_handle());
  avoid_bbr(state_->acceptor.native_handle());
  state_->accept();
}

Listener::~Listener() {
  std::error_code ignored;
  state_->acceptor.close(ignored);
}

uint16_t Listener::port() const { return state_->acceptor.local_endpoint().port(); }

}  // namespace seamgrid
