#pragma once

#include "net/lookup.h"

namespace seamgrid {

/// Makes a TCP connection to whichever of a host's addresses answers first.
///
/// While none answers, it starts another attempt about five times a second, at each address in turn. So a
/// silent address holds up no other, and a link that heals is found long before TCP would try again. Each
/// address's first attempt stays open, so a long round trip succeeds too. An attempt that goes unanswered
/// costs one packet, and a busy machine answers at once, since its system does that.
class Dial {
 public:
  /// With an error, every address has refused or can't be reached.
  using Done = std::function<void(std::error_code error, asio::ip::tcp::socket socket)>;

  /// `endpoints` are those of `host`, and not empty. `done` is called on the thread of `io`, but not from
  /// inside this, nor after the dial is destroyed.
  Dial(asio::io_context& io, std::string host, const Lookup::Endpoints& endpoints, Done done);
  Dial(const Dial&) = delete;
  Dial& operator=(const Dial&) = delete;
  ~Dial();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// For a thread that blocks, and connects by other means: the numeric address at which to try that host. If
/// it has several, this dials them and hangs up. Throws `Unavailable`.
std::string choose_address(const Address& address, Duration timeout);

/// BBR keeps only four packets in flight for 200 ms of every 10 s, which makes all of a link's streams late.
/// Reno is the one kind that every user may choose. Call it before connecting or accepting, since BBR's
/// pacing would outlast it. See journal/measurements/stalls.md.
void avoid_bbr(int socket);

}  // namespace seamgrid
