#pragma once

#include <list>

#include "protocol/messages.h"

namespace seamgrid {

class Channel;

/// Where generators reach a node's generator: the node passes their mail on unread, and tells them whether it
/// has one. Each message costs its loop the same, however many streams there are.
class GeneratorPort {
 public:
  /// Others' mail is dropped while so much waits for the generator, as when it is paused.
  static constexpr size_t kMostQueuedBytes = size_t{16} << 20;

  struct Handlers {
    /// `own` has changed. A generator with a new link has forgotten all that came on the last.
    std::function<void()> on_link;
    std::function<void(const Blob&)> on_own_mail;
  };

  GeneratorPort(NodeId self, Handlers handlers) : self_(self), handlers_(std::move(handlers)) {}

  /// That node's generator is on this channel, until the result is dropped.
  std::shared_ptr<void> attach(NodeId from, Channel& channel);
  void receive(NodeId from, wire::JobMail& mail);
  /// Null while its generator has no link.
  Channel* own() const { return own_; }

 private:
  void set_own(Channel* channel);

  const NodeId self_;
  const Handlers handlers_;
  Channel* own_ = nullptr;
  std::list<Channel*> others_;  ///< Invariant: each was last told whether `own_` is set.
};

}  // namespace seamgrid
