#pragma once

#include <openssl/ssl.h>

#include <string>

namespace seamgrid {

/// The common name in the peer's certificate. Empty if it has none that was verified.
std::string verified_peer_name(const SSL* session);

}  // namespace seamgrid
