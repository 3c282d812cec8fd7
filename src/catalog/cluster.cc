#include "catalog/cluster.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid {

std::map<NodeId, Member> ClusterFile::members() const {
  std::map<NodeId, Member> result;
  for (const Member& member : nodes) result[member.id] = member;
  return result;
}

const Member& ClusterFile::node(NodeId id) const {
  const auto found = std::ranges::find(nodes, id, &Member::id);
  if (found == nodes.end()) throw Error("the cluster file has no node with id {}", id);
  return *found;
}

Member member_at(NodeId id, const Address& address) {
  Member member{.id = id, .host = address.host, .port = address.port};
  if (member.host.ends_with('.')) member.host.pop_back();  // No certificate can name a host with one.
  uint16_t next = address.port;
  for (uint16_t* port : {&member.control_port, &member.etcd_port, &member.etcd_peer_port, &member.page_port})
    *port = ++next;
  return member;
}

}  // namespace seamgrid
