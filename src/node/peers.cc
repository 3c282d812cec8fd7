#include "node/peers.h"

#include <algorithm>

#include "protocol/frames.h"

namespace seamgrid {

using namespace std::chrono_literals;

void Peers::set_members(const std::map<NodeId, Member>& members) {
  const std::string address = own_address();
  members_ = members;
  if (own_address() != address) links_.clear();
  std::erase_if(links_, [&](const auto& entry) {
    const auto member = members.find(entry.first);
    return member == members.end() || member->second.address() != entry.second.link.address();
  });
}

std::string Peers::own_address() const {
  const auto own = members_.find(self_);
  return own != members_.end() ? to_string(own->second.address()) : "";
}

template <class Message>
void Peers::send_unless_behind(NodeId node, const Message& message) {
  auto found = links_.find(node);
  if (found == links_.end()) {
    if (node == self_ || !members_.contains(node)) return;
    const NodeLink::Handlers handlers{.on_message = std::bind_front(&Peers::receive, this, node),
                                      .now = [this] { return loop_.now(); }};
    found =
        links_
            .try_emplace(
                node, network_, members_.at(node).address(),
                wire::Hello{.cluster = cluster_name_, .to = node, .from = self_, .address = own_address()},
                handlers)
            .first;
  }
  auto& [link, used, tails, repeats] = found->second;
  used = true;
  if (link.queued_bytes() >= wire::kMaxQueuedLogBytes) return;
  FrameQueue frames;
  wire::encode<wire::ToNode>(message, frames);
  link.send(frames);
}

void Peers::send(NodeId node, const roundlog::PeerMessage& message) {
  const auto* const reply = std::get_if<roundlog::Reply>(&message);
  const auto found = links_.find(node);
  if (found == links_.end()) return send_unless_behind(node, message);
  const auto send_with = [&](const std::shared_ptr<const void>& ticket) {
    if (!ticket) return;
    send_unless_behind(node, message);
    found->second.link.when_written([ticket] {});
  };
  if (reply != nullptr && TailLimit::applies_to(*reply)) return send_with(found->second.tails.admit(*reply));
  const std::optional<RepeatLimit::Key> key = RepeatLimit::key_of(message);
  if (!key || found->second.link.queued_bytes() < RepeatLimit::kBusyBytes)
    return send_unless_behind(node, message);
  send_with(found->second.repeats.admit(*key));
}

void Peers::relay(const wire::Relay& relay, std::function<void(const wire::Relayed&)> on_reply) {
  relaying_[relay.request.stream] = {loop_.now() + 2s, std::move(on_reply)};
  send_unless_behind(relay.to, relay.request);
}

void Peers::send_backlog(NodeId node, const wire::Reading& backlog) {
  const auto found = links_.find(node);
  if (found == links_.end() || found->second.link.queued_bytes() < RepeatLimit::kBusyBytes)
    send_unless_behind(node, backlog);
}

void Peers::receive(NodeId from, wire::FromNode& message) {
  auto* const reply = std::get_if<roundlog::Reply>(&message);
  const auto found = reply ? relaying_.find(reply->stream) : relaying_.end();
  if (found != relaying_.end()) found->second.on_reply({from, std::move(*reply)});
}

void Peers::tick(Time now) {
  std::erase_if(relaying_, [&](const auto& entry) { return entry.second.until <= now; });
  if (now >= next_dropping_) {
    next_dropping_ = now + 5s;
    for (auto at = links_.begin(); at != links_.end();)
      at = std::exchange(at->second.used, false) ? std::next(at) : links_.erase(at);
  }
  for (auto& [id, entry] : links_) entry.link.tick(now, kSignOfLifeEvery * 3 / 2);
}

bool Peers::is_down(NodeId node) const {
  const auto found = links_.find(node);
  return !members_.contains(node) || detector_().is_absent(node, loop_.now()) ||
         (found != links_.end() && !found->second.link.trouble().empty());
}

std::set<NodeId> Peers::down() const {
  std::set<NodeId> nodes;
  for (const auto& [id, entry] : links_) {
    if (is_down(id)) nodes.insert(id);
  }
  return nodes;
}

bool Peers::on_call_from(NodeId node) {
  if (!detector_().is_absent(node, loop_.now())) return false;
  if (const auto found = links_.find(node); found != links_.end())
    found->second.link.redial_if_silent(loop_.now());
  return true;
}

bool Peers::may_be_lively(NodeId node) const {
  return !is_down(node) && (!detector_().watches(node) || detector_().is_lively(node, loop_.now()));
}

std::vector<LenderAddress> Peers::lenders(const std::vector<NodeId>& neighbours) const {
  constexpr size_t kMostLenders = 4;
  // Those that follow it in a ring, so that each node lends to as many as it borrows from.
  std::vector<NodeId> ring = neighbours;
  std::ranges::rotate(ring, std::ranges::upper_bound(ring, self_));
  std::erase(ring, self_);
  ring.resize(std::min(ring.size(), kMostLenders));
  std::vector<LenderAddress> lenders;
  for (const NodeId id : ring) {
    const wire::Hello hello{.cluster = cluster_name_, .to = id, .from = self_, .borrows_units = true};
    lenders.push_back({members_.at(id).address(), tls_, pack(wire::ToNode(hello.as_sent()))});
  }
  return lenders;
}

ReadyModels::Source Peers::source_of_named_model(const StreamRecord& program, const std::string& id,
                                                 const StreamRecord* side) {
  return source_of(side ? *side : program, {.stream = side ? side->id : 0, .named = id});
}

ReadyModels::Source Peers::source_of(const StreamRecord& record, const wire::GetModel& request) {
  std::vector<NodeId> ids;
  for (const auto& [id, member] : members_) {
    // Generators bring a job's models, so at its start every node would ask every other in vain.
    if (!is_down(id) && (record.job_run == 0 || record.is_on(id))) ids.push_back(id);
  }
  // Without the record's hint, it starts where a client that has a link to every node uploads the model.
  if (!ids.empty())
    std::ranges::rotate(ids, ids.begin() + wire::affinity_of_model(record.model_id) % ids.size());
  if (record.model_source) {
    std::ranges::stable_sort(
        ids, {}, [&](NodeId id) { return std::pair(id != record.model_source, !record.is_on(id)); });
  }
  std::erase(ids, self_);
  std::vector<ModelSearch::Holder> holders;
  holders.reserve(ids.size());
  for (const NodeId id : ids) holders.push_back({members_.at(id).address(), {cluster_name_, id, self_}});
  return std::bind_front(&ModelSearch::fetch, &search_, request, std::move(holders));
}

}  // namespace seamgrid
