#include "node/generator_port.h"

#include "node/channel.h"

namespace seamgrid {

std::shared_ptr<void> GeneratorPort::attach(NodeId from, Channel& channel) {
  if (from != self_) {
    channel.send(wire::GeneratorPresence{own_ != nullptr});
    return {this, [this, place = others_.insert(others_.end(), &channel)](void*) { others_.erase(place); }};
  }
  if (own_ != nullptr) {
    own_->close();
    set_own(nullptr);
  }
  set_own(&channel);
  return {this, [this, &channel](void*) {
            if (own_ == &channel) set_own(nullptr);
          }};
}

void GeneratorPort::set_own(Channel* channel) {
  SG_CHECK((own_ == nullptr) != (channel == nullptr));
  own_ = channel;
  for (Channel* other : others_) other->send(wire::GeneratorPresence{own_ != nullptr});
  if (own_ != nullptr) own_->send(wire::GeneratorPresence{true});
  handlers_.on_link();
}

void GeneratorPort::receive(NodeId from, wire::JobMail& mail) {
  if (from == self_) return handlers_.on_own_mail(mail.body);
  mail.from = from;
  if (own_ != nullptr && own_->queued_bytes() < kMostQueuedBytes) own_->send(mail);
}

}  // namespace seamgrid
