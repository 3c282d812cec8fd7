#include "job/stripes/stripe_post.h"

#include <ranges>

namespace seamgrid {

using Topic = GeneratorLinks::Topic;

StripePost::StripePost(Loop& loop, GeneratorLinks& links, std::function<void(NodeId, StripeMail)> on_mail)
    : loop_(loop), links_(links) {
  links.listen(Topic::kStripes, {.on_mail = [on_mail = std::move(on_mail)](NodeId from, ByteView mail) {
                 on_mail(from, unpack<StripeMail>(mail));
               }});
}

void StripePost::follow(const std::map<NodeId, Member>& members, bool has_striped_streams) {
  const auto ids = members | std::views::keys;
  const auto wanted = has_striped_streams ? std::set<NodeId>(ids.begin(), ids.end()) : std::set<NodeId>();
  if (std::exchange(*everyone_, wanted) != wanted) links_.keep(Topic::kStripes, wanted);
}

SendStripeMail StripePost::sender() const {
  return [&loop = loop_, &links = links_, weak = std::weak_ptr(everyone_)](std::optional<NodeId> to,
                                                                           const StripeMail& mail) {
    loop.post([&links, weak, to, packed = Blob(pack(mail))] {
      const auto everyone = weak.lock();
      if (!everyone) return;
      if (to) return void(links.send_packed(Topic::kStripes, *to, packed));
      for (const NodeId node : *everyone) links.send_packed(Topic::kStripes, node, packed);
    });
  };
}

}  // namespace seamgrid
