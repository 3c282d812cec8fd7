#include "node/calling_node.h"

namespace seamgrid {

CallingNode::CallingNode(const Parts& parts, const wire::Hello& hello, Channel& channel)
    : parts_(parts),
      id_(hello.from.value()),
      address_(hello.address.empty() ? std::nullopt : std::optional(parse_address(hello.address))) {
  if (!hello.is_generator) return;
  if (!is_member()) throw Error("node {} is no member, or has another address", id_);
  generator_ = parts_.generators.attach(id_, channel);
}

bool CallingNode::has_returned() const {
  return address_ && !generator_ && is_member() && parts_.peers.on_call_from(id_);
}

void CallingNode::on_sending() const {
  if (!generator_ && is_member()) parts_.log.on_peer_sending(id_);
}

void CallingNode::handle(const roundlog::PeerMessage& message) const {
  // A node that has just joined may be unknown here for a moment, and one that was removed has no say.
  if (is_member()) return parts_.log.receive_from_peer(id_, message);
  if (const auto* hello = std::get_if<roundlog::Hello>(&message)) {
    parts_.log.receive_from_stranger(id_, *hello);
    if (address_) parts_.control.note_caller(member_at(id_, *address_));
  }
}

void CallingNode::handle(wire::JobMail& mail) const {
  if (!generator_) throw Error("only a generator may send a generator's mail");
  if (is_member()) parts_.generators.receive(id_, mail);
}

bool CallingNode::is_member() const {
  const std::map<NodeId, Member>& later = parts_.control.later_members();
  const std::map<NodeId, Member>& members = later.contains(id_) ? later : parts_.control.catalog().members;
  const auto member = members.find(id_);
  return member != members.end() && (!address_ || address_ == member->second.address());
}

}  // namespace seamgrid
