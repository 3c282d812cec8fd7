#include "client/core/links.h"

#include "base/error.h"
#include "catalog/cells.h"

namespace seamgrid {
namespace {

/// A user who was added a moment ago may be unknown to some nodes.
constexpr Duration kRejectionIsFinal = std::chrono::seconds(1);

/// A link outside the home cells goes once it has been unused for this long.
constexpr Duration kUnusedFor = std::chrono::seconds(10);
constexpr Duration kInUseFor = std::chrono::seconds(1);

/// So many bytes cost more than the packet that carries them, and end a link's rest. By the next turn they
/// might need two of the largest.
constexpr size_t kWorthAPacket = size_t{32} << 10;

/// A trial of a relay is an empty append, with its number in a pass that no writer reaches.
constexpr uint32_t kFirstTrialPass = 0xFFFE'0000;

roundlog::Request trial_like(roundlog::Request request, uint16_t number) {
  auto& append = std::get<roundlog::Append>(request.body);
  append.pass = kFirstTrialPass + number;
  append.entries.clear();
  append.end_hash = append.after.hash;
  append.oldest = 0;  // It overtakes rounds, which the replica must not fetch.
  return request;
}

std::optional<uint16_t> trial_answered_by(const wire::FromNode& message) {
  const auto* const relayed = std::get_if<wire::Relayed>(&message);
  const auto* const appended = relayed ? std::get_if<roundlog::Appended>(&relayed->reply.body) : nullptr;
  if (appended == nullptr || appended->pass - kFirstTrialPass > UINT16_MAX) return std::nullopt;
  return appended->pass - kFirstTrialPass;
}

}  // namespace

Links::Links(Loop& loop, Network& network, const std::vector<Member>& members, wire::Hello hello,
             HomeCells home, Handlers handlers)
    : loop_(loop),
      network_(network),
      hello_(std::move(hello)),
      home_cells_(home),
      handlers_(std::move(handlers)) {
  set_members(members);
}

Links::Node* Links::use(NodeId id) {
  auto found = nodes_.find(id);
  if (found == nodes_.end()) {
    if (!members_.contains(id)) return nullptr;
    const NodeLink::Handlers handlers{[this, id](wire::FromNode& message) { receive(id, message); },
                                      [this, id] { on_lost(id); }, [this] { return loop_.now(); }};
    addresses_[id] = members_.at(id).address();
    found = nodes_.try_emplace(id, network_, addresses_[id], hello_to(id), handlers).first;
  }
  found->second.used = true;
  return &found->second;
}

void Links::keep_all() {
  for (const auto& [id, member] : members_) keep(id);
}

void Links::send_soonest(NodeId node, const roundlog::Request& request, const roundlog::Placement& placement,
                         SendQueue::Priority priority) {
  const std::optional<NodeId> via = view_.relay_for(node, request.stream, placement);
  if (via && view_.is_relay_quicker(node)) return send(*via, wire::Relay{node, request}, priority);
  send(node, request, priority);
  if (!via || !std::holds_alternative<roundlog::Append>(request.body)) return;
  if (const auto trial = view_.take_trial(node, loop_.now()))
    send(*via, wire::Relay{node, trial_like(request, *trial)});
}

std::optional<Time> Links::flush(Time now, Duration longest_rest) {
  std::optional<Time> next;
  for (auto& [id, node] : nodes_) {
    if (node.outbox.size() == 0) continue;
    if (now < node.rests_until && node.outbox.size() < kWorthAPacket) {
      next = std::min(next.value_or(Time::max()), node.rests_until);
      continue;
    }
    if (longest_rest != Duration()) ping_if_due(id, node, now);  // A tick may never find it awake.
    node.outbox.drain_to(node.link);
    if (!view_.is_own(id)) node.rests_until = now + std::min(node.link.last_round_trip(), longest_rest);
  }
  return next;
}

void Links::ping_if_due(NodeId id, Node& node, Time now) {
  if (!view_.take_ping(id, now, now - node.last_used < kInUseFor)) return;
  node.outbox.push(wire::Ping{}, SendQueue::Priority::kBehindRounds);  // It measures the delay of the rounds.
  node.link.note_ping(now);
  handlers_.on_queued();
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
  drop_unused(now);
  if (std::exchange(has_lost_link_, false)) follow_latest_welcome();
  review(now);
  bool any_may_answer = false;
  for (auto& [id, node] : nodes_) {
    if (now >= node.rests_until) ping_if_due(id, node, now);  // Or it would time the rest too.
    node.link.tick(now);
    any_may_answer |= !is_down(id, now);
  }
  if (!any_may_answer) keep_all();
}

void Links::drop_unused(Time now) {
  // While its home cells are away, a client keeps whatever else answers.
  const bool is_at_home =
      std::ranges::any_of(home_, [&](NodeId id) { return view_.prompt(id) && !view_.is_unfit(id); });
  std::vector<NodeId> unused;
  for (auto& [id, node] : nodes_) {
    if (std::exchange(node.used, false)) node.last_used = now;
    if (now - node.last_used > kUnusedFor && !home_.contains(id) && is_at_home) unused.push_back(id);
  }
  for (const NodeId id : unused) {
    nodes_.erase(id);
    view_.lost(id, now - routing::kProbation.first);
    handlers_.on_lost(id);
  }
}

Duration Links::round_trip(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? Duration() : found->second.link.round_trip();
}

std::vector<NodeId> Links::usable() const {
  std::vector<NodeId> ids;
  for (const auto test : {&ClusterView::prompt, &ClusterView::connected}) {
    for (const auto& [id, node] : nodes_) {
      if ((view_.*test)(id)) ids.push_back(id);
    }
    if (!ids.empty()) break;
  }
  return ids;
}

ClusterVersion Links::possible_version() const {
  ClusterVersion version = ClusterVersion::k1;
  size_t awaited = 0;
  for (const auto& [id, node] : nodes_) {
    if (node.welcome) version = std::max(version, node.welcome->version);
    awaited += !node.welcome && node.link.trouble().empty() ? 1 : 0;
  }
  return 2 * awaited > nodes_.size() ? kProgramVersion : version;
}

std::vector<NodeId> Links::usable_for_catalog() {
  std::vector<NodeId> ids = usable();
  const ClusterVersion version = possible_version();
  std::erase_if(ids,
                [&](NodeId id) { return nodes_.at(id).welcome && nodes_.at(id).welcome->program < version; });
  const auto is_unfit = [&](NodeId id) { return view_.is_unfit(id); };
  if (!std::ranges::all_of(ids, is_unfit)) {
    std::erase_if(ids, is_unfit);
  } else if (!ids.empty()) {
    keep_all();
  }
  return ids;
}

std::vector<NearNode> Links::near(Time now) const {
  std::vector<NearNode> near;
  near.reserve(nodes_.size());
  for (const auto& [id, node] : nodes_) {
    near.push_back({id, is_down(id, now) || view_.is_unfit(id), view_.load(id).value_or(0)});
  }
  return near;
}

bool Links::is_down(NodeId id, Time now) const {
  const NodeLink& link = nodes_.at(id).link;
  const bool is_connecting = link.trouble().empty() && !view_.connected(id);
  return !is_connecting && view_.is_down(id, now);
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
    if (view_.prompt(id)) continue;
    const std::string& trouble = node.link.trouble();
    text += fmt::format("; node {} at {}: {}", id, to_string(node.link.address()),
                        trouble.empty() ? "silent" : trouble);
  }
  return text;
}

std::optional<std::string> Links::rejection() const {
  size_t rejecting = 0;
  const std::string* reason = nullptr;
  for (const auto& [id, node] : nodes_) {
    if (view_.connected(id)) return std::nullopt;
    const std::optional<NodeLink::Rejections>& rejections = node.link.rejections();
    if (!rejections || rejections->last - rejections->first < kRejectionIsFinal) continue;
    // Addresses that have worked may lead astray for a while, which is an outage like any other.
    if ((rejections->is_misdirected && was_welcomed_) || !members_.contains(id)) continue;
    rejecting++;
    reason = &rejections->reason;
  }
  if (reason == nullptr || 2 * rejecting <= members_.size()) return std::nullopt;
  return "the cluster rejects this client: " + *reason;
}

wire::Hello Links::hello_to(NodeId node) const {
  wire::Hello hello = hello_;
  hello.to = node;
  hello.known_nodes = members_.size();
  return hello;
}

void Links::set_members(const std::vector<Member>& members) {
  if (on_members_) on_members_(members);
  members_.clear();
  for (const Member& member : members) members_.emplace(member.id, member);
  // A link that works is kept, since the node that sent the list may be behind.
  std::erase_if(nodes_, [&](const auto& entry) {
    const NodeLink& link = entry.second.link;
    const auto member = members_.find(entry.first);
    return !link.trouble().empty() &&
           (member == members_.end() || member->second.address() != link.address());
  });
  const Cells cells(members_, home_cells_.cell_size);
  const size_t first = home_cells_.seed % cells.count();
  const size_t second =
      (first + 1 + (home_cells_.seed >> 32) % std::max<size_t>(cells.count() - 1, 1)) % cells.count();
  home_.clear();
  for (const auto& [id, member] : members_) {
    if (cells.index_of(id) == first || cells.index_of(id) == second) keep(*home_.insert(id).first);
  }
}

void Links::follow_latest_welcome() {
  const Node* latest = nullptr;
  for (const auto& [id, node] : nodes_) {
    if (node.welcome && (latest == nullptr || node.welcomed > latest->welcomed)) latest = &node;
  }
  if (latest != nullptr) set_members(latest->welcome->members);
}

void Links::receive(NodeId from, wire::FromNode& message) {
  const Time now = nodes_.at(from).link.last_heard();
  view_.heard(from, now);
  if (const auto* welcome = std::get_if<wire::Welcome>(&message)) {
    // A node repeats it when another has returned.
    if (std::exchange(nodes_.at(from).welcome, *welcome)) {
      for (auto& [id, node] : nodes_) node.link.redial_if_silent(now);
    }
    nodes_.at(from).welcomed = now;
    if (welcome->program >= wire::kEnvelopesFrom) nodes_.at(from).outbox.use_envelopes();
    was_welcomed_ = true;
    set_members(welcome->members);
    review(now);
  } else if (const auto* ping = std::get_if<wire::Ping>(&message)) {
    view_.on_ping(from, *ping, now);
  } else if (const std::optional<uint16_t> trial = trial_answered_by(message)) {
    view_.on_trial_answered(std::get<wire::Relayed>(message).from, *trial, now);
  } else {
    handlers_.on_message(from, message, now);
  }
}

void Links::on_lost(NodeId node) {
  const Time now = loop_.now();
  nodes_.at(node).outbox = {};
  nodes_.at(node).welcome.reset();
  has_lost_link_ = true;
  view_.lost(node, now);
  handlers_.on_lost(node);
  review(now);
}

void Links::review(Time now) {
  if (view_.review(now)) handlers_.on_view_changed(now);
}

}  // namespace seamgrid
