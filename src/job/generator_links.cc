#include "job/generator_links.h"

#include "base/log.h"
#include "protocol/frames.h"

namespace seamgrid {

GeneratorLinks::GeneratorLinks(Loop& loop, Network& network, std::string cluster, Member self,
                               std::function<void(const NodeNews&)> on_news)
    : loop_(loop),
      network_(network),
      cluster_(std::move(cluster)),
      self_(std::move(self)),
      on_news_(std::move(on_news)),
      timer_(loop.make_timer([this] { tick(); })) {
  dial(self_.id);
  timer_->set(loop.now() + Policy::kTick);
}

void GeneratorLinks::keep(Topic topic, std::set<NodeId> nodes) {
  for (const NodeId node : nodes) dial(node);
  topics_[size_t(topic)].kept = std::move(nodes);
}

bool GeneratorLinks::is_up(NodeId node) const {
  const auto link = links_.find(node);
  return link != links_.end() && link->second.is_up;
}

bool GeneratorLinks::send_packed(Topic topic, NodeId to, Blob mail) {
  if (to == self_.id && topic != Topic::kHost) {
    loop_.post([this, alive = std::weak_ptr(alive_), topic, mail = std::move(mail)] {
      if (!alive.expired()) deliver(uint8_t(topic), self_.id, mail);
    });
    return true;
  }
  Link* const link = dial(to);
  if (link == nullptr || !link->is_up || link->wire->queued_bytes() >= Policy::kMostQueuedBytes) return false;
  FrameQueue frames;
  wire::encode<wire::ToNode>(wire::JobMail{uint8_t(topic), std::move(mail)}, frames);
  link->wire->send(frames);
  return true;
}

GeneratorLinks::Link* GeneratorLinks::dial(NodeId node) {
  if (node != self_.id && !members_.contains(node)) return nullptr;
  Link& link = links_[node];
  link.used_at = loop_.now();
  if (link.wire) return &link;
  link.wire.emplace(network_, (node == self_.id ? self_ : members_.at(node)).address(),
                    wire::Hello{.cluster = cluster_,
                                .to = node,
                                .from = self_.id,
                                .address = to_string(self_.address()),
                                .is_generator = true},
                    NodeLink::Handlers{.on_message = std::bind_front(&GeneratorLinks::receive, this, node),
                                       .on_lost = [this, node] { set_up(node, false); },
                                       .now = [this] { return loop_.now(); }});
  return &link;
}

void GeneratorLinks::receive(NodeId node, wire::FromNode& message) {
  if (const auto* const presence = std::get_if<wire::GeneratorPresence>(&message))
    return set_up(node, presence->is_there);
  if (node != self_.id) return;
  if (const auto* const mail = std::get_if<wire::JobMail>(&message))
    deliver(mail->topic, mail->from, mail->body);
  if (const auto* const news = std::get_if<NodeNews>(&message)) on_news_(*news);
}

void GeneratorLinks::deliver(uint8_t topic, NodeId from, const Blob& mail) try {
  if (topic < topics_.size() && topics_[topic].handlers.on_mail)
    topics_[topic].handlers.on_mail(from, mail.view());
} catch (const Error& error) {
  log_warning("dropping mail from node {}: {}", from, error.what());
}

void GeneratorLinks::set_up(NodeId node, bool is_up) {
  if (std::exchange(links_.at(node).is_up, is_up) == is_up) return;
  for (const Listener& topic : topics_) {
    if (const auto& handler = is_up ? topic.handlers.on_up : topic.handlers.on_down) handler(node);
  }
}

void GeneratorLinks::tick() {
  const Time now = loop_.now();
  timer_->set(now + Policy::kTick);
  for (const Listener& topic : topics_) {
    for (const NodeId node : topic.kept) dial(node);
  }
  // A handler may add links, which leaves `at` valid.
  for (auto at = links_.begin(); at != links_.end();) {
    auto& [node, link] = *at;
    const auto member = members_.find(node);
    if (node == self_.id || (member != members_.end() && member->second.address() == link.wire->address() &&
                             now < link.used_at + Policy::kDropAfter)) {
      link.wire->tick(now, Policy::kPingAfter);
      ++at;
    } else {
      set_up(node, false);
      at = links_.erase(at);
    }
  }
}

}  // namespace seamgrid
