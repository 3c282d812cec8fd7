#include "control/free_ports.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <random>

#include "base/error.h"

namespace seamgrid {

std::vector<Member> free_local_members(size_t count) {
  // Below the ports that Linux gives to outgoing connections, which could take a stopped node's.
  constexpr int kFirstPort = 10000;
  constexpr int kLastPort = 32000;
  constexpr int kPortsEach = 5;
  constexpr int kAttempts = 2000;
  std::random_device random;
  std::uniform_int_distribution<int> block(kFirstPort / kPortsEach, kLastPort / kPortsEach);
  asio::io_context io;
  std::vector<asio::ip::tcp::acceptor> held;
  std::vector<Member> members;
  for (int attempt = 0; members.size() < count; ++attempt) {
    if (attempt == kAttempts) throw Error("found no free ports from {} to {}", kFirstPort, kLastPort);
    const uint16_t first = block(random) * kPortsEach;
    try {
      for (uint16_t port = first; port < first + kPortsEach; ++port) {
        held.emplace_back(io, asio::ip::tcp::endpoint(asio::ip::address_v4::loopback(), port));
      }
      members.push_back(member_at(members.size(), {"127.0.0.1", first}));
    } catch (const std::system_error&) {
      continue;
    }
  }
  return members;
}

}  // namespace seamgrid
