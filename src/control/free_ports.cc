#include "control/free_ports.h"

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <random>
#include <set>
#include <thread>

#include "base/error.h"

namespace seamgrid {
namespace {

/// Whatever else may be wrong with the address is left for its listener to report.
bool is_taken(const Address& address) {
  asio::io_context io;
  std::error_code error;
  const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(address.host, error), address.port);
  // It doesn't listen, since a child forked by another thread could keep it open for a moment.
  asio::ip::tcp::acceptor probe(io);
  if (!error) probe.open(endpoint.protocol(), error);
  if (!error) probe.set_option(asio::socket_base::reuse_address(true), error);
  if (!error) probe.bind(endpoint, error);
  return error == asio::error::address_in_use;
}

/// The page's comes last.
std::vector<Address> addresses_of(const Member& member, const std::string& page_host) {
  const std::string host = listen_host(member);
  return {{host, member.port},
          {host, member.control_port},
          {host, member.etcd_port},
          {host, member.etcd_peer_port},
          {page_host, member.page_port}};
}

}  // namespace

void wait_for_ports(const ClusterFile& cluster, NodeId self) {
  const Time deadline = Clock::now() + kPredecessorTimeout;
  const std::vector<Address> addresses = addresses_of(cluster.node(self), cluster.page_host);
  for (const Address& address : addresses) {
    for (; is_taken(address); std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
      if (Clock::now() < deadline) continue;
      if (&address == &addresses.back()) return;
      throw Error("another process listens on {}, which node {} needs; `ss -ltnp` names it",
                  to_string(address), self);
    }
  }
}

std::vector<Member> free_local_members(size_t count) {
  // Below the ports that Linux gives to outgoing connections.
  constexpr int kFirstPort = 10000;
  constexpr int kLastPort = 32000;
  constexpr int kPortsEach = 5;
  constexpr int kAttempts = 2000;
  std::random_device random;
  std::uniform_int_distribution<int> octet(1, 254);
  const std::string host = fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
  std::uniform_int_distribution<int> block(kFirstPort / kPortsEach, kLastPort / kPortsEach);
  std::set<uint16_t> tried;
  std::vector<Member> members;
  for (int attempt = 0; members.size() < count; ++attempt) {
    if (attempt == kAttempts) throw Error("found no free ports from {} to {}", kFirstPort, kLastPort);
    const uint16_t first = block(random) * kPortsEach;
    const Member member = member_at(members.size(), {host, first});
    if (tried.insert(first).second &&
        std::ranges::none_of(addresses_of(member, ClusterFile().page_host), is_taken))
      members.push_back(member);
  }
  return members;
}

}  // namespace seamgrid
