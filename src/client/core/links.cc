#include "client/core/links.h"

#include "base/error.h"

namespace seamgrid {
namespace {

/// A user who was added a moment ago may be unknown to some nodes.
constexpr Duration kRejectionIsFinal = std::chrono::seconds(1);

}  // namespace

Links::Links(Loop& loop, Network& network, const std::vector<Member>& members, wire::Hello hello,
             Handlers handlers)
    : loop_(loop), network_(network), hello_(std::move(hello)), handlers_(std::move(handlers)) {
  set_members(members);
}

void Links::send_soonest(NodeId node, const roundlog::Request& request, const roundlog::Placement& placement,
                         SendQueue::Priority priority) {
  const std::optional<NodeId> via = detours_.via(node, request.stream, placement);
  via ? send(*via, wire::Relay{node, request}, priority) : send(node, request, priority);
}

void Links::flush() {
  for (auto& [id, node] : nodes_) node.outbox.drain_to(node.link);
}

bool Links::all_sent() const {
  return std::ranges::all_of(usable(), [&](NodeId id) { return nodes_.at(id).unsent() == 0; });
}

Pending Links::transfer(NodeId node, wire::Request::Body request, const Timeout& timeout,
                        ModelTransfer::Done done) {
  const Time now = loop_.now();
  const ModelTransfer::Options options{.address = addresses_.at(node),
                                       .hello = hello_to(node),
                                       .timeout = std::min(timeout.deadline - now, kTransferTimeout),
                                       .silence = timeout.for_attempt(now, kBriefTimeout, kHangUpAfter)};
  return std::make_shared<ModelTransfer>(loop_, network_, options, std::move(request), std::move(done));
}

void Links::tick(Time now) {
  review_health(now);
  for (auto& [id, node] : nodes_) {
    // A ping measures the delay of the rounds.
    if (health_.take_ping(id, now)) send(id, wire::Ping{}, SendQueue::Priority::kBehindRounds);
    node.link.tick(now);
  }
}

std::vector<NodeId> Links::usable() const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (health_.usable(id)) ids.push_back(id);
  }
  return ids;
}

std::vector<NodeId> Links::reachable() const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (node.link.trouble().empty()) ids.push_back(id);
  }
  return ids;
}

std::string Links::troubles() const {
  std::string text;
  for (const auto& [id, node] : nodes_) {
    if (health_.usable(id)) continue;
    const std::string& trouble = node.link.trouble();
    text += fmt::format("; node {} at {}: {}", id, to_string(node.link.address()),
                        trouble.empty() ? "silent" : trouble);
  }
  return text;
}

std::optional<Links::Rejection> Links::rejection(Time now) const {
  size_t rejections = 0;
  const std::string* reason = nullptr;
  for (const auto& [id, node] : nodes_) {
    if (health_.usable(id)) return std::nullopt;
    if (now - node.link.rejected_since().value_or(now) < kRejectionIsFinal) continue;
    rejections++;
    reason = &node.link.trouble();
  }
  if (reason == nullptr) return std::nullopt;
  return Rejection{"the cluster rejects this client: " + *reason, 2 * rejections > nodes_.size()};
}

wire::Hello Links::hello_to(NodeId node) const {
  wire::Hello hello = hello_;
  hello.to = node;
  return hello;
}

void Links::set_members(const std::vector<Member>& members) {
  // A link that works is kept, since the node that sent the list may be behind.
  std::erase_if(nodes_, [&](const auto& entry) {
    const NodeLink& link = entry.second.link;
    const auto member = std::ranges::find(members, entry.first, &Member::id);
    return !link.trouble().empty() && (member == members.end() || member->address() != link.address());
  });
  for (const Member& member : members) {
    const NodeId id = member.id;
    if (!nodes_.contains(id)) addresses_[id] = member.address();
    nodes_.try_emplace(id, network_, member.address(), hello_to(id),
                       NodeLink::Handlers{[this, id](wire::FromNode& message) { receive(id, message); },
                                          [this, id] { on_lost(id); }, [this] { return loop_.now(); }});
  }
}

void Links::receive(NodeId from, wire::FromNode& message) {
  const Time now = nodes_.at(from).link.last_heard();
  health_.heard(from, now);
  if (const auto* welcome = std::get_if<wire::Welcome>(&message)) {
    set_members(welcome->members);
    review_health(now);
  } else if (const auto* ping = std::get_if<wire::Ping>(&message)) {
    if (!ping->unasked) health_.answered(from, now);
  } else {
    handlers_.on_message(from, message, now);
  }
}

void Links::on_lost(NodeId node) {
  const Time now = loop_.now();
  nodes_.at(node).outbox = {};
  health_.lost(node, now);
  handlers_.on_lost(node);
  review_health(now);
}

void Links::review_health(Time now) {
  const bool changed = health_.review(now);
  if (changed || !detours_.slow.empty()) detours_ = health_.detours(now);
  if (changed) handlers_.on_health_changed(now);
}

}  // namespace seamgrid
