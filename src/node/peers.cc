#include "node/peers.h"

#include <algorithm>

#include "protocol/frames.h"

namespace seamgrid {

using namespace std::chrono_literals;

void Peers::set_members(const std::map<NodeId, Member>& members) {
  std::erase_if(links_, [&](const auto& entry) {
    const auto member = members.find(entry.first);
    return member == members.end() || member->second.address() != entry.second.address();
  });
  for (const auto& [id, member] : members) {
    if (id == self_) continue;
    links_.try_emplace(id, network_, member.address(), wire::Hello{cluster_name_, id, self_},
                       NodeLink::Handlers{.on_message = std::bind_front(&Peers::receive, this, id),
                                          .now = [this] { return loop_.now(); }});
  }
}

template <class Message>
void Peers::send_unless_behind(NodeId node, const Message& message) {
  const auto link = links_.find(node);
  if (link == links_.end() || link->second.queued_bytes() >= wire::kMaxQueuedLogBytes) return;
  FrameQueue frames;
  wire::encode<wire::ToNode>(message, frames);
  link->second.send(frames);
}

void Peers::send(NodeId node, const roundlog::PeerMessage& message) { send_unless_behind(node, message); }

void Peers::relay(const wire::Relay& relay, std::function<void(const wire::Relayed&)> on_reply) {
  relaying_[relay.request.stream] = {loop_.now() + 2s, std::move(on_reply)};
  send_unless_behind(relay.to, relay.request);
}

void Peers::receive(NodeId from, wire::FromNode& message) {
  auto* const reply = std::get_if<roundlog::Reply>(&message);
  const auto found = reply ? relaying_.find(reply->stream) : relaying_.end();
  if (found != relaying_.end()) found->second.on_reply({from, std::move(*reply)});
}

void Peers::tick(Time now) {
  std::erase_if(relaying_, [&](const auto& entry) { return entry.second.until <= now; });
  for (auto& [id, link] : links_) link.tick(now);
}

bool Peers::is_lively(NodeId node) const {
  const auto link = links_.find(node);
  return link != links_.end() && link->second.is_lively(loop_.now());
}

bool Peers::is_down(NodeId node) const {
  const auto link = links_.find(node);
  return link == links_.end() || !link->second.trouble().empty();
}

std::vector<LenderAddress> Peers::lenders() const {
  constexpr size_t kMostLenders = 4;
  std::vector<LenderAddress> lenders;
  // Those that follow it in a ring, so that each node lends to as many as it borrows from.
  for (auto link = links_.upper_bound(self_); lenders.size() < std::min(kMostLenders, links_.size());
       ++link) {
    if (link == links_.end()) link = links_.begin();
    const wire::Hello hello{
        .cluster = cluster_name_, .to = link->first, .from = self_, .borrows_units = true};
    lenders.push_back({link->second.address(), tls_, pack(wire::ToNode(hello))});
  }
  return lenders;
}

ReadyModels::Source Peers::source_of_model(const StreamRecord& record) {
  std::vector<NodeId> ids{self_};
  for (const auto& [id, link] : links_) {
    if (!is_down(id)) ids.push_back(id);
  }
  // The search starts where clients upload the model. That differs by model, so no node serves them all.
  std::ranges::sort(ids);
  std::rotate(ids.begin(), ids.begin() + wire::affinity_of_model(record.model_id) % ids.size(), ids.end());
  std::erase(ids, self_);
  std::vector<ModelSearch::Holder> holders;
  holders.reserve(ids.size());
  for (const NodeId id : ids) holders.push_back({links_.at(id).address(), {cluster_name_, id, self_}});
  return std::bind_front(&ModelSearch::fetch, &search_, record.id, std::move(holders));
}

}  // namespace seamgrid
