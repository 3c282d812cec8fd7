#include "net/dial.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <optional>

#include "base/error.h"
#include "base/random.h"

namespace seamgrid {
namespace {

using asio::ip::tcp;

/// Between attempts. Chance adds up to `kSpreadMs`, so that links that broke together don't return together.
constexpr int kLeastGapMs = 150;
constexpr int kSpreadMs = 100;

}  // namespace

struct Dial::State : std::enable_shared_from_this<State> {
  struct Candidate {
    tcp::endpoint endpoint;
    std::shared_ptr<tcp::socket> first;
    std::shared_ptr<tcp::socket> latest;  ///< The last attempt since the first. It closes the one before.
    bool has_failed = false;  ///< It keeps its turns, since its node may return while another is silent.
  };

  State(asio::io_context& io, std::string host, Done done)
      : io(io), gap(io), host(std::move(host)), done(std::move(done)) {}

  void try_next() {
    Candidate& next = turns.emplace_back(std::move(turns.front()));
    turns.pop_front();
    const auto socket = (next.first ? next.latest : next.first) =
        std::make_shared<tcp::socket>(gap.get_executor());
    std::error_code ignored;  // Connecting opens it too, and then says why that fails.
    socket->open(next.endpoint.protocol(), ignored);
    fcntl(socket->native_handle(), F_SETFD, FD_CLOEXEC);
    avoid_bbr(socket->native_handle());
    // Invariant: only `turns` owns a socket, so this state is alive while one is.
    socket->async_connect(next.endpoint,
                          [this, weak = std::weak_ptr(socket), to = next.endpoint](std::error_code error) {
                            if (const auto attempt = weak.lock()) on_attempt_ended(error, *attempt, to);
                          });
    gap.expires_after(std::chrono::milliseconds(kLeastGapMs + random_id() % kSpreadMs));
    gap.async_wait([weak = weak_from_this()](std::error_code cancelled) {
      const auto self = weak.lock();
      if (!self || cancelled || self->turns.empty()) return;
      self->try_next();
      self->look_again();
    });
  }

  /// The addresses that it began with were remembered, and the host may have moved since.
  void look_again() {
    const Address address{host, turns.front().endpoint.port()};
    lookup.emplace(io, address, [this](std::error_code, const Lookup::Endpoints& found) {
      const size_t known = turns.size();
      for (const tcp::endpoint& each : found) {
        const auto has_it = [&](const Candidate& turn) { return turn.endpoint.address() == each.address(); };
        if (std::ranges::none_of(turns, has_it)) turns.push_front({each});
      }
      if (turns.size() > known) try_next();
    });
  }

  void on_attempt_ended(std::error_code error, tcp::socket& socket, const tcp::endpoint& to) {
    if (error) {
      for (Candidate& each : turns) each.has_failed |= each.endpoint == to;
      if (!turns.front().first) return try_next();
      if (!std::ranges::all_of(turns, &Candidate::has_failed)) return;
    }
    if (!error && turns.size() > 1) prefer_address(host, to.address());
    turns.clear();
    gap.cancel();
    lookup.reset();
    std::exchange(done, nullptr)(error, std::move(socket));  // This may destroy the dial.
  }

  asio::io_context& io;
  asio::steady_timer gap;
  std::optional<Lookup> lookup;
  const std::string host;
  Done done;
  std::deque<Candidate> turns;  ///< The next to try is in front. Empty once the dial has ended.
};

Dial::Dial(asio::io_context& io, std::string host, const Lookup::Endpoints& endpoints, Done done)
    : state_(std::make_shared<State>(io, std::move(host), std::move(done))) {
  SG_CHECK(!endpoints.empty());
  for (const tcp::endpoint& endpoint : endpoints) state_->turns.push_back({endpoint});
  state_->try_next();
}

Dial::~Dial() = default;

std::string choose_address(const Address& address, Duration timeout) try {
  const Lookup::Endpoints endpoints = look_up(address, timeout);
  if (endpoints.empty())
    throw Unavailable("no answer from {} (the name server gives no address for it)", to_string(address));
  if (endpoints.size() == 1) return endpoints[0].address().to_string();
  asio::io_context io;
  std::optional<tcp::endpoint> chosen;
  const Dial dial(io, address.host, endpoints, [&](std::error_code error, tcp::socket socket) {
    if (!error) chosen = socket.remote_endpoint();
  });
  io.run_for(timeout);
  if (!chosen) throw Unavailable("no answer from {} (Connection error)", to_string(address));
  return chosen->address().to_string();
} catch (const std::system_error& error) {
  throw Unavailable("no answer from {} ({})", to_string(address), error.code().message());
}

void avoid_bbr(int socket) {
  constexpr std::string_view kReno = "reno";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kReno.data(), kReno.size());
}

}  // namespace seamgrid
