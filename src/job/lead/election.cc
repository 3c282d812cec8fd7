#include "job/lead/election.h"

#include <ranges>

#include "base/log.h"
#include "job/lead/policy.h"

namespace seamgrid {

using Topic = GeneratorLinks::Topic;

Election::Election(NodeId self, Loop& loop, GeneratorLinks& links, LeadMachine& machine, Time rest_until)
    : self_(self),
      loop_(loop),
      links_(links),
      machine_(machine),
      free_since_(rest_until),
      pool_(machine.threads().make_pool(LeadPolicy::kRunsAtOnce)) {
  const auto on_mail = [this](NodeId from, ByteView mail) {
    with_lead([from, mail = Bytes(mail.begin(), mail.end())](Lead& lead) {
      lead.on_reply(from, unpack<VisitReply>(mail));
    });
  };
  const auto on_link = [this](bool is_up, NodeId node) {
    with_lead([node, is_up](Lead& lead) { lead.on_link(node, is_up); });
  };
  links.listen(Topic::kLead, {on_mail, std::bind_front(on_link, true), std::bind_front(on_link, false)});
}

void Election::on_change_end(ChangeEnd end) {
  with_lead([end = std::move(end)](Lead& lead) { lead.on_change_end(end); });
}

void Election::with_lead(std::function<void(Lead&)> task) {
  if (!leads_) return;
  machine_.lead_loop().post([this, task = std::move(task)] {
    try {
      if (lead_) task(*lead_);
    } catch (const Error& error) {
      log_warning("the lead drops some mail: {}", error.what());
    }
  });
}

bool Election::may_lead(const JobCatalog& catalog, Time followed_at, std::optional<NodeId> holder) {
  const Time now = loop_.now();
  const bool yields = holder && holder != self_ && (*holder < self_ || !holds_);
  const bool is_out_of_touch = now > followed_at + LeadPolicy::kTimeout;
  if (yields || is_out_of_touch) free_since_ = std::max(free_since_, now);
  if (is_out_of_touch) out_of_touch_at_ = now;
  if (leads_ && is_out_of_touch) failed_at_ = now;
  // Having failed, it lets its hold run out and all others go first, for as long as it may take each to try.
  const auto nodes = std::ssize(catalog.members);
  const bool goes_last = !leads_ && now < failed_at_ + 3 * nodes * LeadPolicy::kGiveWayAfter;
  const auto place = catalog.members.find(self_);
  const Duration wait = std::distance(catalog.members.begin(), place) * LeadPolicy::kTurn +
                        (goes_last ? LeadPolicy::kTimeout + nodes * LeadPolicy::kTurn : Duration());
  return place != catalog.members.end() && now > free_since_ + wait;
}

void Election::step(GeneratorState state, Time followed_at, std::optional<NodeId> holder) {
  const bool leads = may_lead(*state.catalog, followed_at, holder);
  if (std::exchange(leads_, leads) != leads) {
    log_info("{}", leads ? "leading" : "no longer leading");
    holds_ = leads;
    if (!leads) machine_.lead_loop().post([this] { lead_.reset(); });
  }
  SG_CHECK(leads_ || !holds_);
  state.majority_at = std::max(state.majority_at, out_of_touch_at_);
  const auto members = state.catalog->members | std::views::keys;
  links_.keep(Topic::kLead, leads ? std::set(members.begin(), members.end()) : std::set<NodeId>());
  if (leads)
    machine_.lead_loop().post([this, state = std::move(state), now = loop_.now()] { step_lead(state, now); });
}

void Election::step_lead(const GeneratorState& state, Time made_at) try {
  if (loop_.now() > made_at + LeadPolicy::kTimeout) return;
  if (!lead_) lead_.emplace(machine_, *pool_, outbox());
  lead_->step(state);
  loop_.post([this, holds = lead_->holds(), keeps_failing = lead_->keeps_failing()] {
    holds_ = leads_ && holds;
    if (keeps_failing) failed_at_ = loop_.now();
  });
} catch (const Error& error) {
  log_warning("{}", error.what());
}

Lead::Outbox Election::outbox() {
  const auto to_follower = [this](NodeId node, const ToFollower& message) {
    loop_.post([this, node, mail = Blob(pack(message))] {
      if (!links_.send_packed(Topic::kFollower, node, mail))
        with_lead([node](Lead& lead) { lead.on_link(node, false); });
    });
  };
  const auto to_host = [this](const ChangeOrder& order) {
    loop_.post([this, number = order.number, mail = Blob(pack(ToHost(order)))] {
      if (!links_.send_packed(Topic::kHost, self_, mail))
        on_change_end({number, CatalogResult::Outcome::kUnavailable, "the lead has no link to its node"});
    });
  };
  return {to_follower, to_host};
}

}  // namespace seamgrid
