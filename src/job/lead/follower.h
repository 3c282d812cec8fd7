#pragma once

#include "job/generator_links.h"
#include "job/lead/known_counts.h"

namespace seamgrid {

/// The part of a generator that answers leads. One lead at a time *holds* it, and only that one's leases and
/// results pass. It takes counts from any lead, and gives them to any. Use it on the generator's loop.
class Follower {
 public:
  struct Handlers {
    /// It may leave `needs` out for the runs that the visit doesn't want them of.
    std::function<GeneratorReport(const Visit&)> report;
    std::function<void(const RangeLease&)> on_lease;
    std::function<std::vector<RangeResult>()> take_results;
    /// Its points are at least those that have changed.
    std::function<void(RunTag, const ProgressNews&)> on_counts;
  };

  Follower(NodeId self, Loop& loop, GeneratorLinks& links, Handlers handlers);

  // From its own node.

  void on_news(const NodeNews& news);
  void on_saved(RunTag run, const ProgressNews& news);
  void follow(std::shared_ptr<const JobCatalog> catalog, uint64_t revision);

  /// A lead that can't reach this generator may reach another. Each call asks the next that shares its
  /// streams.
  void ask_for_counts(RunTag run);

  const KnownCounts& counts() const { return counts_; }
  std::optional<NodeId> holder() const;
  /// When a lead that had a majority last visited it or gave a sign in the catalog, or it began.
  Time majority_at() const { return majority_at_; }

 private:
  void on_mail(NodeId from, ByteView mail);
  void on_down(NodeId node);
  void answer_visits();
  void answer(NodeId from, const Visit& visit);
  /// Whether that lead has it now.
  bool yield_to(NodeId lead, bool holds);

  const NodeId self_;
  Loop& loop_;
  GeneratorLinks& links_;
  const Handlers handlers_;
  KnownCounts counts_;
  uint64_t instance_ = loop_.random();  ///< See `VisitReply::follower`.
  /// These two come on the present link to its node. It answers no visit without both.
  std::shared_ptr<const JobCatalog> catalog_;
  bool has_all_cursors_ = false;
  std::map<NodeId, Visit> waiting_;  ///< For those, or for the link that the reply takes.
  NodeId holder_ = 0;
  Time held_until_ = Time::min();
  Time majority_at_ = loop_.now();
  NodeId asked_ = 0;
};

}  // namespace seamgrid
