#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "net/connection.h"

namespace seamgrid {

/// Looks up a host's name on a thread of its own, which nobody waits for. Asio's resolver has one thread for
/// all names and joins it in the end, so one name that hangs would hold up all connections, and the exit.
class Lookup {
 public:
  using Endpoints = std::vector<asio::ip::tcp::endpoint>;
  using Done = std::function<void(std::error_code error, const Endpoints& found)>;

  /// `done` is called on the thread of `io`, but not from inside this, nor after the lookup is destroyed.
  Lookup(asio::io_context& io, const Address& address, Done done);
  ~Lookup();

 private:
  struct Waiter;
  std::shared_ptr<Waiter> waiter_;
};

}  // namespace seamgrid
