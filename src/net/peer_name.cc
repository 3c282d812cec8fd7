#include "net/peer_name.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <asio/ip/tcp.hpp>

#include "base/file.h"

namespace seamgrid {
namespace {

using Endpoint = asio::ip::tcp::endpoint;

void copy_address(const Endpoint& from, __be32* to) {
  const auto copy = [&](const auto& bytes) { std::memcpy(to, bytes.data(), bytes.size()); };
  from.address().is_v4() ? copy(from.address().to_v4().to_bytes()) : copy(from.address().to_v6().to_bytes());
}

std::string name_at(const Endpoint& own, const Endpoint& peer) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {
      .nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = peer.protocol().family();
  request.body.sdiag_protocol = IPPROTO_TCP;
  request.body.id = {.idiag_sport = htons(peer.port()),
                     .idiag_dport = htons(own.port()),
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  copy_address(peer, request.body.id.idiag_src);
  copy_address(own, request.body.id.idiag_dst);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const bool answered = send(kernel.get(), &request, sizeof request, 0) == sizeof request &&
                        recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) == sizeof reply &&
                        reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  // A closed socket would pass for root's, and the search ends at a listener if it finds no connection.
  const bool held = answered && reply.body.idiag_inode != 0 && reply.body.idiag_state != TCP_LISTEN;
  return held ? unix_user_name(reply.body.idiag_uid) : std::string();
}

}  // namespace

std::string unix_user_name(uid_t user) { return "Unix user " + std::to_string(user); }

std::string local_peer_name(int socket) {
  Endpoint own;
  Endpoint peer;
  socklen_t own_size = own.capacity();
  socklen_t peer_size = peer.capacity();
  if (getsockname(socket, own.data(), &own_size) != 0 || getpeername(socket, peer.data(), &peer_size) != 0)
    return {};
  return name_at(own, peer);
}

std::string local_peer_name(const Address& own, const Address& peer) {
  std::error_code not_numeric;  // Which leaves an address that no connection has.
  return name_at({asio::ip::make_address(own.host, not_numeric), own.port},
                 {asio::ip::make_address(peer.host, not_numeric), peer.port});
}

std::string verified_peer_name(const SSL* session) {
  X509* const certificate = SSL_get0_peer_certificate(session);
  if (certificate == nullptr || SSL_get_verify_result(session) != X509_V_OK) return {};
  return common_name_of(certificate);
}

std::string common_name_of(const X509* certificate) {
  std::array<char, 256> name{};
  const int size =
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  return {name.data(), static_cast<size_t>(std::max(size, 0))};
}

}  // namespace seamgrid
