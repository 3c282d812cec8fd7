#include "control/http_server.h"

#include <algorithm>
#include <asio.hpp>
#include <asio/ssl.hpp>
#include <charconv>
#include <list>
#include <thread>

#include "base/log.h"
#include "control/refusals_version.h"
#include "net/peer_name.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

/// For all of a stranger's visit. For a known caller it starts again whenever bytes pass.
constexpr Duration kPatience = 30s;
/// Between requests, unless another caller needs the place. Only a node's `Surveyor` keeps its connections.
constexpr Duration kLongestIdling = 10s;
/// For the replies that are under way when the server stops.
constexpr Duration kLastChance = 1s;
constexpr size_t kChunkBytes = size_t{64} << 10;

struct Visit {
  enum class Stage : uint8_t { kAsking, kWaiting, kHearing, kIdling, kEnded };

  explicit Visit(tcp::socket accepted) : socket(std::move(accepted)), deadline(socket.get_executor()) {}

  template <class Use>
  void with_stream(const Use& use) {
    tls ? use(*tls) : use(socket);
  }

  tcp::socket socket;
  std::optional<asio::ssl::stream<tcp::socket&>> tls;
  asio::steady_timer deadline;
  const Time since = Clock::now();
  const uint64_t refusals = refusals_version();
  Stage stage = Stage::kAsking;
  std::string peer_name;
  bool is_known = false;
  bool stays_open = false;  ///< After the reply.
  std::string text;         ///< The request, and then the reply.
};
using Stage = Visit::Stage;
using VisitPtr = std::shared_ptr<Visit>;

/// Nothing unless it is stated plainly, or there is no body.
std::optional<size_t> body_length(const HttpHead& head) {
  if (head.header("content-encoding") || head.header("transfer-encoding")) return std::nullopt;
  const std::string text = head.header("content-length").value_or("0");
  size_t length = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), length);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(length) : std::nullopt;
}

}  // namespace

class HttpServer::State {
 public:
  State(const Address& address, Options options, std::function<HttpReply(const HttpRequest&)> answer)
      : options_(std::move(options)),
        answer_(std::move(answer)),
        listener_(io_, *tcp::resolver(io_).resolve(address.host, std::to_string(address.port)).begin()) {
    // A caller who sends nothing is never accepted.
    const int silent_seconds = 3600;
    setsockopt(listener_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &silent_seconds,
               sizeof silent_seconds);
    accept();
    add_worker();
    thread_ = std::thread([this] { io_.run(); });
  }

  ~State() {
    asio::post(io_, [this] {
      listener_.close();
      rest_.cancel();
      for (const VisitPtr& visit : std::list(visits_))
        visit->stage == Stage::kAsking || visit->stage == Stage::kIdling ? end(visit)
                                                                         : allow(visit, kLastChance);
    });
    thread_.join();
  }

 private:
  /// Its threads stop when it goes.
  struct Workers {
    ~Workers() { queue.stop(); }

    asio::io_context queue;
    asio::executor_work_guard<asio::io_context::executor_type> keeps_them{queue.get_executor()};
    std::vector<std::jthread> threads;
    size_t tasks = 0;
  };

  void add_worker() try {
    workers_.threads.emplace_back([this] { workers_.queue.run(); });
  } catch (const std::system_error& error) {
    log_debug("a request waits for a thread: {}", error.what());
  }

  void accept() {
    if (!listener_.is_open()) return;
    listener_.async_wait(tcp::acceptor::wait_read, [this](std::error_code) {
      if (!listener_.is_open()) return;
      if (!make_room()) return accept_after(10ms);
      listener_.async_accept([this](std::error_code failure, tcp::socket socket) {
        if (failure) return accept_after(100ms);  // Without a free descriptor it would fail again at once.
        if (listener_.is_open()) admit(std::move(socket));
        accept();
      });
    });
  }

  void accept_after(Duration rest) {
    rest_.expires_after(rest);
    rest_.async_wait([this](std::error_code) { accept(); });
  }

  bool make_room() {
    if (visits_.size() < options_.most_connections) return true;
    const auto slow = std::ranges::find_if(visits_, [&](const VisitPtr& visit) {
      if (visit->stage == Stage::kIdling) return true;
      return !visit->is_known && visit->stage == Stage::kAsking &&
             Clock::now() >= visit->since + options_.strangers_grace;
    });
    if (slow == visits_.end()) return false;
    end(VisitPtr(*slow));
    return true;
  }

  void admit(tcp::socket socket) {
    const VisitPtr visit = visits_.emplace_back(std::make_shared<Visit>(std::move(socket)));
    std::error_code ignored;
    visit->socket.set_option(tcp::no_delay(true), ignored);
    allow(visit, kPatience);
    if (!options_.tls) return greet(visit, local_peer_name(visit->socket.native_handle()));
    visit->tls.emplace(visit->socket, *options_.tls)
        .async_handshake(asio::ssl::stream_base::server, [this, visit](std::error_code failure) {
          failure ? end(visit) : greet(visit, verified_peer_name(visit->tls->native_handle()));
        });
  }

  void greet(const VisitPtr& visit, std::string peer_name) {
    visit->peer_name = std::move(peer_name);
    visit->is_known = options_.knows && options_.knows(visit->peer_name);
    read_head(visit);
  }

  void read_head(const VisitPtr& visit) {
    visit->with_stream([&](auto& stream) {
      asio::async_read_until(stream, asio::dynamic_buffer(visit->text, HttpHead::kMostBytes), HttpHead::kEnd,
                             [this, visit](std::error_code failure, size_t size) {
                               failure ? end(visit) : read_body(visit, size);
                             });
    });
  }

  void read_body(const VisitPtr& visit, size_t head_bytes) {
    if (visit->stage == Stage::kIdling) {
      if (visit->refusals != refusals_version()) return end(visit);
      visit->stage = Stage::kAsking;
    }
    const HttpHead head(visit->text.substr(0, head_bytes));
    visit->text.erase(0, head_bytes);
    visit->stays_open = false;
    const std::optional<size_t> length = body_length(head);
    if (!length) return reply(visit, head, {411, "a request must state its length"});
    if (*length > (visit->is_known ? options_.longest_body(visit->peer_name) : HttpHead::kMostBytes))
      return reply(visit, head, {413, "the request is too long"});
    visit->stays_open =
        visit->is_known && visit->text.size() <= *length && head.header("connection") != "close";
    visit->text.resize(std::min(visit->text.size(), *length));
    visit->with_stream([&](auto& stream) {
      asio::async_read(stream, asio::dynamic_buffer(visit->text, *length), in_chunks(visit),
                       [this, visit, head](std::error_code failure, size_t) {
                         failure ? end(visit) : serve(visit, head);
                       });
    });
  }

  void serve(const VisitPtr& visit, const HttpHead& head) {
    if (visit->stage == Stage::kEnded) return;
    visit->stage = Stage::kWaiting;
    if (++workers_.tasks > workers_.threads.size() && workers_.threads.size() < options_.most_connections)
      add_worker();
    // A worker only passes the visit on, since its sockets are the other thread's.
    asio::post(workers_.queue, [this, held = visit,
                                request = HttpRequest{head, visit->peer_name,
                                                      std::exchange(visit->text, {})}]() mutable {
      asio::post(io_, [this, held = std::move(held), head = request.head, answered = answer(request)] {
        --workers_.tasks;
        reply(held, head, answered);
      });
    });
  }

  HttpReply answer(const HttpRequest& request) const try {
    return answer_(request);
  } catch (const std::exception& error) {
    return {503, error.what()};
  }

  void reply(const VisitPtr& visit, const HttpHead& head, const HttpReply& answered) {
    if (visit->stage == Stage::kEnded) return;
    visit->stage = Stage::kHearing;
    visit->text =
        fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{}{}\r\n", answered.status,
                    answered.status == 200 ? "OK" : "Error", answered.type, answered.body.size(),
                    visit->stays_open ? "" : "Connection: close\r\n", options_.reply_headers);
    if (head.method() != "HEAD") visit->text += answered.body;
    visit->with_stream([&](auto& stream) {
      asio::async_write(
          stream, asio::buffer(visit->text), in_chunks(visit),
          [this, visit](std::error_code failure, size_t) {
            if (failure || !visit->stays_open || !listener_.is_open() || visit->stage == Stage::kEnded)
              return end(visit);
            std::string().swap(visit->text);
            visit->stage = Stage::kIdling;
            allow(visit, kLongestIdling);
            read_head(visit);
          });
    });
  }

  /// Tells a transfer how much to try next.
  std::function<size_t(std::error_code, size_t)> in_chunks(const VisitPtr& visit) {
    return [this, visit](std::error_code failure, size_t) {
      if (visit->is_known && listener_.is_open()) allow(visit, kPatience);
      return failure ? 0 : kChunkBytes;
    };
  }

  void allow(const VisitPtr& visit, Duration time) {
    if (visit->stage == Stage::kEnded) return;
    visit->deadline.expires_after(time);
    visit->deadline.async_wait([this, visit](std::error_code) {
      if (visit->deadline.expiry() <= asio::steady_timer::clock_type::now()) end(visit);
    });
  }

  void end(const VisitPtr& visit) {
    visit->stage = Stage::kEnded;
    std::error_code ignored;
    visit->socket.close(ignored);
    visit->deadline.cancel();
    visits_.remove(visit);
  }

  const Options options_;
  const std::function<HttpReply(const HttpRequest&)> answer_;
  asio::io_context io_;
  tcp::acceptor listener_;
  asio::steady_timer rest_{io_};
  std::list<VisitPtr> visits_;  ///< Oldest first.
  Workers workers_;
  std::thread thread_;
};

HttpServer::HttpServer(const Address& address, Options options,
                       std::function<HttpReply(const HttpRequest&)> answer) try
    : state_(std::make_unique<State>(address, std::move(options), std::move(answer))) {
} catch (const std::system_error&) {
  throw Error("can't listen on {}: the port is taken, or the address isn't this machine's",
              to_string(address));
}

HttpServer::~HttpServer() = default;

}  // namespace seamgrid
