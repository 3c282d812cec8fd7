#include "control/etcd/port_guard.h"

#include <fcntl.h>
#include <sys/file.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <thread>

#include "base/error.h"
#include "control/http_head.h"
#include "net/peer_name.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;
using Unix = asio::local::stream_protocol;

/// Copies bytes both ways until either side ends, unless the caller is a browser. That runs as an admitted
/// user, and any web page can have it post a request that etcd would obey.
class Relay : public std::enable_shared_from_this<Relay> {
 public:
  explicit Relay(tcp::socket caller) : caller_(std::move(caller)), etcd_(caller_.get_executor()) {}

  void start(const Unix::endpoint& etcd) {
    std::error_code ignored;
    caller_.set_option(tcp::no_delay(true), ignored);
    asio::async_read_until(caller_, asio::dynamic_buffer(first_, HttpHead::kMostBytes), HttpHead::kEnd,
                           [this, etcd, self = shared_from_this()](std::error_code error, size_t size) {
                             if (!error && !HttpHead(first_.substr(0, size)).may_be_a_web_pages())
                               connect(etcd);
                           });
  }

 private:
  using Buffer = std::array<char, 32 << 10>;

  void connect(const Unix::endpoint& etcd) {
    etcd_.async_connect(etcd, [this, self = shared_from_this()](std::error_code error) {
      if (error) return;
      copy(etcd_, caller_, outward_);
      asio::async_write(etcd_, asio::buffer(first_), [this, self](std::error_code failure, size_t) {
        failure ? close() : copy(caller_, etcd_, inward_);
      });
    });
  }

  template <class From, class To>
  void copy(From& from, To& to, Buffer& buffer) {
    from.async_read_some(
        asio::buffer(buffer), [&, self = shared_from_this()](std::error_code error, size_t size) {
          if (error) return close();
          asio::async_write(to, asio::buffer(buffer, size), [&, self](std::error_code failure, size_t) {
            failure ? close() : copy(from, to, buffer);
          });
        });
  }

  void close() {
    std::error_code ignored;
    caller_.close(ignored);
    etcd_.close(ignored);
  }

  tcp::socket caller_;
  Unix::socket etcd_;
  std::string first_;  ///< The first request's head, and what came with it.
  Buffer inward_{};
  Buffer outward_{};
};

class Port {
 public:
  /// `socket` gives the path by which etcd's can be reached just now.
  Port(asio::io_context& io, const Address& address, std::function<std::string()> socket,
       EtcdPortGuard::Admits admits)
      : acceptor_(io), pause_(io), socket_(std::move(socket)), admits_(std::move(admits)) {
    try {
      acceptor_ = tcp::acceptor(io, {asio::ip::make_address(address.host), address.port});
    } catch (const std::system_error& error) {
      throw Error("can't listen on {}: {}", to_string(address), error.code().message());
    }
    accept();
  }

 private:
  void accept() {
    acceptor_.async_accept([this](std::error_code error, tcp::socket caller) {
      if (error) {  // Out of descriptors.
        pause_.expires_after(std::chrono::milliseconds(100));
        return pause_.async_wait([this](std::error_code) { accept(); });
      }
      if (admits_(local_peer_name(caller.native_handle())))
        std::make_shared<Relay>(std::move(caller))->start(socket_());
      accept();
    });
  }

  tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  const std::function<std::string()> socket_;
  const EtcdPortGuard::Admits admits_;
};

namespace fs = std::filesystem;

/// Not under the node's directory, since tools that copy one fail at a socket. Not in $TMPDIR either, which
/// may be closed to a node that has left root. In shared memory they take no room, so it may be full.
class SocketDirectory {
 public:
  SocketDirectory() {
    remove_abandoned();
    std::string name = fmt::format("{}/{}XXXXXX", kParent, kPrefix);
    if (mkdtemp(name.data()) == nullptr) throw_errno("can't make a directory for etcd's sockets in /dev/shm");
    path_ = name;
    lock_ = open_file(path_, O_RDONLY | O_DIRECTORY);
    flock(lock_.get(), LOCK_EX);  // systemd's cleaner respects it too.
  }
  SocketDirectory(const SocketDirectory&) = delete;
  ~SocketDirectory() { remove(path_); }

  const Path& path() const { return path_; }

 private:
  static constexpr const char* kParent = "/dev/shm";
  static constexpr const char* kPrefix = "seamgrid-etcd-";

  static void remove(const Path& directory) {
    std::error_code ignored;
    for (const char* socket : {EtcdPortGuard::kClientSocket, EtcdPortGuard::kPeerSocket})
      fs::remove(directory / socket, ignored);
    fs::remove(directory, ignored);
  }

  /// Those of nodes that were killed. A new one may not be locked yet.
  static void remove_abandoned() {
    std::error_code ignored;
    const auto long_ago = fs::file_time_type::clock::now() - std::chrono::minutes(1);
    for (const auto& entry : fs::directory_iterator(kParent, ignored)) {
      if (!entry.path().filename().string().starts_with(kPrefix) || entry.last_write_time(ignored) > long_ago)
        continue;
      const Fd lock(open(entry.path().c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
      if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) remove(entry.path());
    }
  }

  Path path_;
  Fd lock_;
};

}  // namespace

class EtcdPortGuard::State {
 public:
  State(const Member& self, const Admits& admits)
      : client_(
            io_, {listen_host(self), self.etcd_port}, [this] { return way_to(kClientSocket); }, admits),
        peer_(
            io_, {listen_host(self), self.etcd_peer_port}, [this] { return way_to(kPeerSocket); }, admits),
        thread_([this] { io_.run(); }) {}
  ~State() { io_.stop(); }

  Path prepare_directory() {
    auto fresh = std::make_unique<SocketDirectory>();
    const std::lock_guard lock(mutex_);
    sockets_.clear();
    directory_ = std::move(fresh);
    return directory_->path();
  }

 private:
  /// A descriptor leads to a socket even after a cleaner has removed its name.
  std::string way_to(const char* wanted) {
    const std::lock_guard lock(mutex_);
    for (const char* name : {kClientSocket, kPeerSocket}) {
      if (sockets_[name].get() < 0)
        sockets_[name] = Fd(open((directory_->path() / name).c_str(), O_PATH | O_CLOEXEC));
    }
    return fmt::format("/proc/self/fd/{}", sockets_[wanted].get());
  }

  std::mutex mutex_;  ///< Guards the two below.
  std::unique_ptr<SocketDirectory> directory_ = std::make_unique<SocketDirectory>();
  std::map<std::string, Fd> sockets_;
  asio::io_context io_{1};
  Port client_;
  Port peer_;
  std::jthread thread_;
};

EtcdPortGuard::EtcdPortGuard(const Member& self, const Admits& admits)
    : state_(std::make_unique<State>(self, admits)) {}

EtcdPortGuard::~EtcdPortGuard() = default;

Path EtcdPortGuard::prepare_directory() const { return state_->prepare_directory(); }

}  // namespace seamgrid
