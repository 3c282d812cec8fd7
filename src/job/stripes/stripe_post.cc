#include "job/stripes/stripe_post.h"

#include <ranges>

#include "base/hash.h"

namespace seamgrid {
namespace {

using Topic = GeneratorLinks::Topic;

/// Each end reaches some healthy machine, and those reach each other.
constexpr uint8_t kMostRelays = 2;
/// Mail keeps its order while it has one relay. Another is drawn this often, in case that is cut off too.
constexpr Duration kKeepRelayFor = std::chrono::milliseconds(500);

}  // namespace

StripePost::StripePost(NodeId self, Loop& loop, GeneratorLinks& links, OnMail on_mail)
    : self_(self), loop_(loop), links_(links), on_mail_(std::move(on_mail)) {
  links.listen(Topic::kStripes, {.on_mail = [this](NodeId, ByteView bytes) {
                 auto envelope = unpack<Envelope>(bytes);
                 if (envelope.to != self_) return forward(std::move(envelope));
                 on_mail_(envelope.from, unpack<StripeMail>(envelope.mail.view()));
               }});
}

void StripePost::follow(const std::map<NodeId, Member>& members, bool has_striped_streams) {
  const auto ids = members | std::views::keys;
  const auto wanted = has_striped_streams ? std::set<NodeId>(ids.begin(), ids.end()) : std::set<NodeId>();
  if (std::exchange(everyone_, wanted) != wanted) links_.keep(Topic::kStripes, wanted);
}

SendStripeMail StripePost::sender() const {
  return [&loop = loop_, alive = std::weak_ptr(alive_)](std::optional<NodeId> to, const StripeMail& mail) {
    loop.post([alive, to, packed = Blob(pack(mail))] {
      const auto locked = alive.lock();
      if (!locked) return;
      StripePost& post = **locked;
      if (to) return post.forward({post.self_, *to, 0, packed});
      for (const NodeId node : post.everyone_) post.forward({post.self_, node, 0, packed});
    });
  };
}

void StripePost::forward(Envelope envelope) {
  if (envelope.to == self_ || links_.reaches(envelope.to))
    return void(links_.send(Topic::kStripes, envelope.to, envelope));
  if (++envelope.relays > kMostRelays) return;
  std::vector<NodeId> relays;
  std::ranges::copy_if(everyone_, std::back_inserter(relays), [&](NodeId node) {
    return node != self_ && node != envelope.from && links_.is_up(node);
  });
  if (relays.empty()) return;
  const uint64_t draw = checksum(pack(self_), loop_.now().time_since_epoch() / kKeepRelayFor);
  links_.send(Topic::kStripes, relays[draw % relays.size()], envelope);
}

}  // namespace seamgrid
