#pragma once

#include "job/generator_links.h"
#include "job/lead/lead.h"

namespace seamgrid {

/// Decides whether this generator leads, and if so runs a `Lead` on the lead's loop and carries its mail. It
/// needs no safety: it only has to give one lead most of the time. Use it on the generator's loop.
///
/// A generator leads once it has followed the catalog, with no lead holding it, for a turn for each member
/// before it. It stops for a lead of a lower id, and for any other while it holds nothing itself.
class Election {
 public:
  /// It doesn't lead before `rest_until`. All must outlive this, and both loops must have stopped by its end.
  Election(NodeId self, Loop& loop, GeneratorLinks& links, LeadMachine& machine, Time rest_until);

  /// Call it every 50 ms or so. `followed_at` is when its node last heard etcd, and `holder` the lead that
  /// holds this generator.
  void step(GeneratorState state, Time followed_at, std::optional<NodeId> holder);
  void on_change_end(ChangeEnd end);

 private:
  bool may_lead(const JobCatalog& catalog, Time followed_at, std::optional<NodeId> holder);
  /// Runs it on the lead's loop, if this generator leads.
  void with_lead(std::function<void(Lead&)> task);
  /// For the lead's loop.
  void step_lead(const GeneratorState& state, Time made_at);
  Lead::Outbox outbox();

  const NodeId self_;
  Loop& loop_;
  GeneratorLinks& links_;
  LeadMachine& machine_;
  Time free_since_;  ///< It has followed the catalog, with no better lead, from then on.
  Time out_of_touch_at_;
  bool leads_ = false;
  bool holds_ = false;            ///< Invariant: only while it leads.
  Time failed_at_ = Time::min();  ///< When its lead last kept failing, or lost the catalog.

  // The lead's loop's.
  const std::unique_ptr<ThreadPool> pool_;
  std::optional<Lead> lead_;
};

}  // namespace seamgrid
