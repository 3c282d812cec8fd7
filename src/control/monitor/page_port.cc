#include "control/monitor/page_port.h"

#include <algorithm>
#include <asio.hpp>
#include <list>
#include <thread>

#include "base/error.h"
#include "net/peer_name.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr auto kLongestVisit = 30s;

Address address_of(const tcp::endpoint& end) { return {end.address().to_string(), end.port()}; }

std::string host_in(std::string head) {
  std::ranges::transform(head, head.begin(), [](unsigned char c) { return std::tolower(c); });
  constexpr std::string_view kName = "\r\nhost:";
  const size_t name = head.find(kName);
  if (name == std::string::npos) return "";
  const size_t value = head.find_first_not_of(" \t", name + kName.size());
  return head.substr(value, head.find_first_of(" \t\r", value) - value);
}

std::string text_of(const PageReply& reply, bool with_body) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n"
      "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'\r\n"
      "X-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\n\r\n{}",
      reply.status, reply.status == 200 ? "OK" : "Error", reply.type, reply.body.size(),
      with_body ? std::string_view(reply.body) : "");
}

struct Visit {
  explicit Visit(tcp::socket accepted) : socket(std::move(accepted)), deadline(socket.get_executor()) {}

  tcp::socket socket;
  asio::steady_timer deadline;
  std::string text;  ///< The request, and then the reply.
  bool has_asked = false;
};

}  // namespace

class PagePort::State {
 public:
  State(const Address& address, std::function<PageReply(const PageRequest&)> answer)
      : answer_(std::move(answer)),
        listener_(io_, *tcp::resolver(io_).resolve(address.host, std::to_string(address.port)).begin()) {
    accept();
    thread_ = std::thread([this] { io_.run(); });
  }
  ~State() {
    io_.stop();
    thread_.join();
    workers_.stop();
    workers_.join();
  }

 private:
  void accept() {
    listener_.async_accept([this](std::error_code failure, tcp::socket socket) {
      if (!failure) admit(std::move(socket));
      // Without a free descriptor it would fail again at once.
      rest_.expires_after(failure ? 100ms : 0ms);
      rest_.async_wait([this](std::error_code) { accept(); });
    });
  }

  /// When it is full, the oldest caller who has yet to ask gives way.
  void admit(tcp::socket socket) {
    if (visits_.size() >= kMostConnections) {
      const auto idle = std::ranges::find(visits_, false, [](const auto& visit) { return visit->has_asked; });
      if (idle == visits_.end()) return;
      end(std::shared_ptr(*idle));
    }
    const auto visit = visits_.emplace_back(std::make_shared<Visit>(std::move(socket)));
    visit->deadline.expires_after(kLongestVisit);
    visit->deadline.async_wait([this, visit](std::error_code) { end(visit); });
    asio::async_read_until(
        visit->socket, asio::dynamic_buffer(visit->text, kLongestRequest), "\r\n\r\n",
        [this, visit](std::error_code failure, size_t size) { failure ? end(visit) : serve(visit, size); });
  }

  void serve(const std::shared_ptr<Visit>& visit, size_t size) {
    visit->has_asked = true;
    const std::string head = visit->text.substr(0, size);
    const bool is_get = head.starts_with("GET ");
    if (!is_get && !head.starts_with("HEAD "))
      return reply(visit, text_of({.status = 404, .body = "This page can only be read.\n"}, true));
    std::error_code gone;
    const Address local = address_of(visit->socket.local_endpoint(gone));
    const Address remote = address_of(visit->socket.remote_endpoint(gone));
    asio::post(workers_, [=, this] {
      const size_t path = head.find(' ') + 1;
      PageReply answered;
      try {
        answered = answer_({head.substr(path, head.find_first_of("? \r", path) - path), host_in(head),
                            local_peer_name(local, remote)});
      } catch (const std::exception& error) {
        answered = {.status = 503, .body = error.what()};
      }
      asio::post(
          io_, [this, visit, text = text_of(answered, is_get)]() mutable { reply(visit, std::move(text)); });
    });
  }

  void reply(const std::shared_ptr<Visit>& visit, std::string text) {
    visit->text = std::move(text);
    asio::async_write(visit->socket, asio::buffer(visit->text),
                      [this, visit](std::error_code, size_t) { end(visit); });
  }

  void end(const std::shared_ptr<Visit>& visit) {
    std::error_code ignored;
    visit->socket.close(ignored);
    visit->deadline.cancel();
    visits_.remove(visit);
  }

  const std::function<PageReply(const PageRequest&)> answer_;
  asio::io_context io_;
  tcp::acceptor listener_;
  asio::steady_timer rest_{io_};
  std::list<std::shared_ptr<Visit>> visits_;  ///< Oldest first.
  asio::thread_pool workers_{2};
  std::thread thread_;
};

PagePort::PagePort(const Address& address, std::function<PageReply(const PageRequest&)> answer) try
    : state_(std::make_unique<State>(address, std::move(answer))) {
} catch (const std::system_error&) {
  throw Error("can't listen on {}: the port is taken, or the address isn't this machine's",
              to_string(address));
}

PagePort::~PagePort() = default;

}  // namespace seamgrid
