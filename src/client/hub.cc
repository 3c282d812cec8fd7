#include "client/hub.h"

#include <asio/post.hpp>
#include <future>

#include "base/overloaded.h"
#include "control/credentials.h"

namespace seamgrid {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFastTick = 2ms;
constexpr Duration kSlowTick = 10ms;
constexpr Duration kIdleTick = 50ms;
/// A user who was added a moment ago may be unknown to some nodes.
constexpr Duration kRejectionIsFinal = 1s;
constexpr Duration kLinger = 100ms;

}  // namespace

Hub::Hub(const ClusterFile& cluster)
    : cluster_name_(cluster.name),
      tls_(client_tls(cluster)),
      queue_([this] { asio::post(io_, [this] { pacer_.request(); }); }),
      questions_(queue_, cluster.name, tls_) {
  set_members(cluster.nodes);
  tick();
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "seamgrid-client");
    io_.run();
    linger();
  });
}

Hub::~Hub() {
  io_.stop();
  thread_.join();
}

void Hub::linger() {
  io_.restart();
  const auto unsent = [&](const auto& entry) {
    return health_.usable(entry.first) && entry.second.queued_bytes() != 0;
  };
  send_queued();
  const Time deadline = Clock::now() + kLinger;
  while (std::ranges::any_of(links_, unsent) && Clock::now() < deadline) io_.run_one_until(deadline);
}

void Hub::run(const std::function<void()>& task) {
  std::packaged_task<void()> packaged(task);
  std::future<void> done = packaged.get_future();
  asio::post(io_, std::move(packaged));
  done.get();
}

void Hub::add(StreamEnd& stream) { streams_.emplace(stream.id(), &stream); }

void Hub::remove(StreamEnd& stream) {
  const auto [first, last] = streams_.equal_range(stream.id());
  streams_.erase(std::find_if(first, last, [&](const auto& entry) { return entry.second == &stream; }));
}

std::shared_ptr<UserWindow> Hub::window_of(const std::string& user) {
  std::erase_if(windows_, [](const auto& entry) { return entry.second.use_count() == 1; });
  return windows_.try_emplace(user, std::make_shared<UserWindow>(window_)).first->second;
}

template <class Use>
void Hub::for_stream(StreamId id, const Use& use) {
  for (auto [at, last] = streams_.equal_range(id); at != last; ++at) use(*at->second);
}

void Hub::set_members(const std::vector<Member>& members) {
  // A link that works is kept, since the node that sent the list may be behind.
  std::erase_if(links_, [&](const auto& entry) {
    const auto member = std::ranges::find(members, entry.first, &Member::id);
    return !entry.second.trouble().empty() &&
           (member == members.end() || member->address() != entry.second.address());
  });
  for (const Member& member : members) {
    const NodeId id = member.id;
    links_.try_emplace(id, network_, member.address(), wire::Hello{cluster_name_, id},
                       NodeLink::Handlers{[this, id](wire::FromNode& message) { receive(id, message); },
                                          [this, id] { on_lost(id); }});
  }
}

void Hub::receive(NodeId from, wire::FromNode& message) {
  const Time now = links_.at(from).last_heard();
  health_.heard(from, now);
  std::visit(Overloaded{
                 [&](wire::Welcome& welcome) {
                   set_members(welcome.members);
                   review_health(now);
                 },
                 [](wire::Rejected&) {},
                 [&](wire::Ping& ping) {
                   if (!ping.unasked) health_.answered(from, now);
                 },
                 [&](wire::Answer& answer) { questions_.on_answer(from, std::move(answer)); },
                 [&](wire::Located& located) {
                   for_stream(located.stream, [&](StreamEnd& end) { end.on_located(located.record, now); });
                 },
                 [&](roundlog::Reply& reply) { on_reply(from, reply, now); },
                 [&](wire::Relayed& relayed) { on_reply(relayed.from, relayed.reply, now); },
                 [&](auto& about_delivery) { consumers_.receive(from, about_delivery, now); },
             },
             message);
}

void Hub::on_reply(NodeId replica, const roundlog::Reply& reply, Time now) {
  for_stream(reply.stream, [&](StreamEnd& end) { end.on_reply(replica, reply, now); });
}

void Hub::on_lost(NodeId node) {
  const Time now = Clock::now();
  health_.lost(node, now);
  consumers_.on_lost(node);
  review_health(now);
}

size_t Hub::send_queued() {
  return queue_.drain([&](NodeId node, FrameQueue& frames) -> size_t {
    const auto link = links_.find(node);
    if (link == links_.end()) {
      frames = {};
      return 0;
    }
    link->second.send(frames);
    return link->second.queued_bytes();
  });
}

void Hub::tick() {
  const Time now = Clock::now();
  review_health(now);
  for (const auto& [node, link] : links_) {
    if (health_.take_ping(node, now)) queue_.send(node, wire::Ping{});
  }
  if (now >= next_slow_tick_) {
    next_slow_tick_ = now + kSlowTick;
    for (auto& [node, link] : links_) link.tick(now);
    for (const auto& [id, stream] : streams_) stream->tick(now);
    consumers_.tick(now);
    publish_nodes(now);
  }
  timer_.expires_after(consumers_.flowing(now) ? kFastTick : streams_.empty() ? kIdleTick : kSlowTick);
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) tick();
  });
}

void Hub::review_health(Time now) {
  if (!health_.review(now)) return;
  consumers_.review(now);
  publish_nodes(now);
}

void Hub::publish_nodes(Time now) {
  queue_.set_detours(health_.detours(now));
  Questions::Nodes nodes;
  size_t rejections = 0;
  std::string rejection;
  for (const auto& [id, link] : links_) {
    nodes.all.push_back({id, link.address(), health_.usable(id), link.trouble()});
    if (!link.rejected_since() || now - *link.rejected_since() < kRejectionIsFinal) continue;
    rejections++;
    rejection = link.trouble();
  }
  if (rejections > 0 && std::ranges::none_of(nodes.all, &Questions::Node::usable)) {
    nodes.rejection = "the cluster rejects this client: " + rejection;
    if (2 * rejections > links_.size()) {
      for (const auto& [id, stream] : streams_) stream->fail(nodes.rejection);
    }
  }
  questions_.set_nodes(std::move(nodes));
}

}  // namespace seamgrid
