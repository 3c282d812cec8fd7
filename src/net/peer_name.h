#pragma once

#include <openssl/ssl.h>

#include <string>

#include "net/connection.h"

namespace seamgrid {

/// The common name in the peer's certificate. Empty if it has none that was verified.
std::string verified_peer_name(const SSL* session);
std::string common_name_of(const X509* certificate);

/// Stands in for a certificate's name on a connection without TLS.
std::string unix_user_name(uid_t user);

// These give the `unix_user_name` of whoever holds the other end of a TCP connection, as the kernel knows it.
// Empty if that end is closed, or on another machine.
std::string local_peer_name(int socket);
std::string local_peer_name(const Address& own, const Address& peer);

}  // namespace seamgrid
