#include "control/free_ports.h"

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <random>
#include <set>

#include "base/error.h"

namespace seamgrid {

bool ports_are_free(const Member& member) {
  asio::io_context io;
  try {
    for (const uint16_t port :
         {member.port, member.control_port, member.etcd_port, member.etcd_peer_port, member.page_port}) {
      const asio::ip::tcp::acceptor probe(io, {asio::ip::address_v4::loopback(), port});
    }
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

std::vector<Member> free_local_members(size_t count) {
  // Below the ports that Linux gives to outgoing connections, which could take a stopped node's.
  constexpr int kFirstPort = 10000;
  constexpr int kLastPort = 32000;
  constexpr int kPortsEach = 5;
  constexpr int kAttempts = 2000;
  std::random_device random;
  std::uniform_int_distribution<int> block(kFirstPort / kPortsEach, kLastPort / kPortsEach);
  std::set<uint16_t> tried;
  std::vector<Member> members;
  for (int attempt = 0; members.size() < count; ++attempt) {
    if (attempt == kAttempts) throw Error("found no free ports from {} to {}", kFirstPort, kLastPort);
    const uint16_t first = block(random) * kPortsEach;
    const Member member = member_at(members.size(), {"127.0.0.1", first});
    if (tried.insert(first).second && ports_are_free(member)) members.push_back(member);
  }
  return members;
}

}  // namespace seamgrid
