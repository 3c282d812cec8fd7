#pragma once

// Connections in shared memory, between a process and one that it has started. They are made through a
// *door*, a pair of sockets without a name. So only a process that was given its outer end can call.

#include "base/file.h"
#include "net/connection.h"

namespace seamgrid {

struct Door {
  /// Throws `Error`.
  Door();

  Fd inside;
  Fd outside;
};

/// As `connect_to`.
std::shared_ptr<Connection> connect_through(asio::io_context& io, const Fd& outside);
/// As a `Listener`, until the result is dropped. Every caller passes for `peer_name`.
std::shared_ptr<void> listen_at(asio::io_context& io, const Fd& inside, std::string peer_name,
                                Listener::OnAccept on_accept);

/// From now on this process's `connect_to` goes through the door for that address. Call it before any thread
/// starts.
void reach_through(Fd outside, Address address);
/// Null unless `reach_through` has named the address.
const Fd* door_to(const Address& address);

}  // namespace seamgrid
