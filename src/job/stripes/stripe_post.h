#pragma once

#include "job/generator_links.h"
#include "job/stripes/stripe_mail.h"

namespace seamgrid {

/// Carries a generator's `StripeMail`, on its loop, under `Topic::kStripes`.
class StripePost {
 public:
  StripePost(Loop& loop, GeneratorLinks& links, std::function<void(NodeId from, StripeMail)> on_mail);

  /// While any run has a striped stream, it keeps a link to each of these, so that a joiner which has just
  /// taken over is heard at once.
  void follow(const std::map<NodeId, Member>& members, bool has_striped_streams);
  /// The result may outlive this, but not the loop.
  SendStripeMail sender() const;

 private:
  Loop& loop_;
  GeneratorLinks& links_;
  const std::shared_ptr<std::set<NodeId>> everyone_ = std::make_shared<std::set<NodeId>>();
};

}  // namespace seamgrid
