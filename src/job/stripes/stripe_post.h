#pragma once

#include "job/generator_links.h"
#include "job/stripes/stripe_mail.h"

namespace seamgrid {

/// Carries a generator's `StripeMail`, on its loop, under `Topic::kStripes`.
///
/// A joiner and a substream's generator may each have a majority, and so keep their streams, though the link
/// between them is cut. So mail for a generator that this one doesn't reach goes by way of others.
class StripePost {
 public:
  using OnMail = std::function<void(NodeId from, StripeMail)>;

  StripePost(NodeId self, Loop& loop, GeneratorLinks& links, OnMail on_mail);

  /// While any run has a striped stream, it keeps a link to each of these, so that a joiner which has just
  /// taken over is heard at once.
  void follow(const std::map<NodeId, Member>& members, bool has_striped_streams);
  /// The result may outlive this, but not the loop.
  SendStripeMail sender() const;

 private:
  struct Envelope {
    NodeId from = 0;
    NodeId to = 0;
    uint8_t relays = 0;  ///< That it has been through.
    Blob mail;
    SG_FIELDS(from, to, relays, mail)
  };

  void forward(Envelope envelope);

  const NodeId self_;
  Loop& loop_;
  GeneratorLinks& links_;
  const OnMail on_mail_;
  std::set<NodeId> everyone_;
  const std::shared_ptr<StripePost*> alive_ = std::make_shared<StripePost*>(this);
};

}  // namespace seamgrid
