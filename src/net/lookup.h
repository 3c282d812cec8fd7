#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "net/connection.h"

namespace seamgrid {

/// Finds a host's addresses. Every name that Seamgrid connects to is looked up through this.
///
/// The process remembers each name's last addresses, and goes on using them while it asks again, or if that
/// fails. So only a name's first use waits for a name server. A name has one search at a time, which goes on
/// when its callers give up, and has a thread of its own that nobody joins. Asio's resolver has one thread
/// for all names and joins it in the end, so one name that hangs would hold up all connections, and the exit.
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

/// The same for a thread that may block. It gives no addresses if none are known after `timeout`.
///
/// Such a caller may try only once. So it also waits a moment for a known name's new addresses, and beyond
/// `timeout` for the process's first search for a name.
Lookup::Endpoints look_up(const Address& address, Duration timeout);

/// From now on `look_up` gives what is known at once. For a process that is about to end.
void stop_waiting_for_names();

/// Later lookups of that host give this address first.
void prefer_address(const std::string& host, const asio::ip::address& address);

}  // namespace seamgrid
