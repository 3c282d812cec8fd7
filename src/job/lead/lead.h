#pragma once

#include "job/lead/run_steps.h"

namespace seamgrid {

/// What a generator knows at one moment.
struct GeneratorState {
  std::shared_ptr<const JobCatalog> catalog;
  uint64_t revision = 0;
  std::map<RunTag, std::shared_ptr<const PlannedRun>> runs;  ///< The active ones whose plans it has read.
  std::map<RunTag, Time> starts;                             ///< Of the running ones' clocks, once it knows.
  /// When it last heard a lead that had a majority, or couldn't have told.
  Time majority_at;
  std::vector<NodeId> voters;  ///< Of etcd.
};

/// What one generator does for all jobs: it visits every generator, deals ranges of unlogged shots, sums the
/// counts, and has `RunSteps` change the catalog. It never sees a round, and streams run and move without it.
/// Use it on the lead's loop.
///
/// It holds nothing that the nodes don't, and each of its changes to the catalog can be made twice. So two
/// leads at once only waste work. One that can't act, for want of a majority or of some run's plan or because
/// it keeps failing or stalling, no longer *holds* the generators: it turns no other lead away.
///
/// Invariant: what it tells any node of a run is at most one count ahead of what a quorum has. While the
/// next count waits for that, the run is dealt nothing, and charged no time.
class Lead {
 public:
  struct Outbox {
    std::function<void(NodeId, const ToFollower&)> to_follower;
    std::function<void(const ChangeOrder&)> to_host;
  };

  /// `machine` and `pool` must outlive this.
  Lead(LeadMachine& machine, ThreadPool& pool, Outbox outbox);

  /// Call it every 50 ms or so, and before any other.
  void step(const GeneratorState& state);
  /// Throws `Error` if it makes no sense.
  void on_reply(NodeId from, VisitReply reply);
  void on_change_end(const ChangeEnd& end) { errands_.on_end(end); }
  /// The link to that generator has come up, or mail to it has been lost.
  void on_link(NodeId node, bool is_up);

  bool holds() const { return holds_; }
  bool keeps_failing() const { return setbacks_.are_lasting(loop_.now()); }

 private:
  struct Contact {
    Briefing briefing;
    Time visited_at = Time::min();
    uint64_t awaited = 0;  ///< The number of the visit that is under way, or 0.
  };

  void follow(const GeneratorState& state, Time now);
  /// As of the last step.
  bool is_count_due(RunTag run) const;
  bool majority_has_counts(RunTag run) const;
  void visit_if_due(NodeId node, Duration every);
  void visit(NodeId node);
  std::vector<RangeLease> deal(NodeId node);

  Loop& loop_;
  const Outbox outbox_;
  const uint64_t instance_ = loop_.random();  ///< See `Visit::lead`.
  std::shared_ptr<const JobCatalog> catalog_;
  Roster roster_;
  RangeDealer dealer_;
  std::map<RunTag, double> shares_;     ///< `Roster::shares_of_cpu`, as of the last step.
  LedRuns runs_;                        ///< Invariant: each is active in `catalog_`.
  std::map<NodeId, Contact> contacts_;  ///< Invariant: the members of `roster_`.
  uint64_t visits_ = 0;
  Setbacks setbacks_;
  Errands errands_;
  RunSteps steps_;
  bool holds_ = true;
  Time able_at_ = loop_.now();  ///< When it last could act, or began.
  Time stepped_at_ = loop_.now();
  std::map<RunTag, Time> counted_at_;  ///< Invariant: one for each of `runs_`.
};

}  // namespace seamgrid
