#pragma once

#include "control/etcd/report.h"
#include "job/lead/messages.h"
#include "job/lead/queue.h"

namespace seamgrid {

/// What the generators have told a lead of themselves and their nodes. One is *present* from when it takes
/// the lead for its own, until it is lost or has been silent for long. All figures are of those.
class Roster {
 public:
  struct CpuGain {
    double server = 0;
    double generator = 0;
  };

  /// Call it at each step. `voters` and `majority_at` are as in `GeneratorState`.
  void follow(std::shared_ptr<const JobCatalog> catalog, std::vector<NodeId> voters, Time majority_at,
              Time now);
  /// Returns the CPU seconds since that generator's last report.
  CpuGain on_report(NodeId node, GeneratorReport report, bool accepted, Time now);
  void on_lost(NodeId node) {
    present_.erase(node);
    unlinked_.insert(node);
  }
  void on_linked(NodeId node) { unlinked_.erase(node); }

  size_t size() const { return present_.size(); }
  bool has_majority() const { return size() >= majority_of(members_.size()); }
  /// Whether those that count are a majority of all members, or while it `makes_do`, stand in for one.
  bool is_quorum(const std::function<bool(NodeId)>& counts) const;
  bool has_quorum() const {
    return is_quorum([this](NodeId node) { return present_.contains(node); });
  }
  bool has_quorum_ready_for(RunTag run) const;
  const std::vector<NodeId>& voters() const { return voters_; }
  /// Whether most members have been out of reach for long, though the catalog goes on.
  bool makes_do() const { return makes_do_; }
  /// Whether it has a majority, though those that are absent could make do.
  bool has_rival_minority() const;
  /// See `counting_members`.
  const std::map<NodeId, Member>& members() const { return members_; }
  /// Null unless it is present.
  const GeneratorReport* report_of(NodeId node) const;
  std::vector<NodeId> absent() const;
  /// By this lead, or by a generator that could lead in its place.
  std::set<NodeId> reached() const;
  /// Of those that have loaded the run.
  std::vector<const RunReport*> ready_for(RunTag run) const;
  size_t open_streams(RunTag run) const;
  /// See `Share`.
  std::map<std::string, std::string> lacks_of_room(RunTag run) const;
  /// Whether any is still loading the run, and may succeed.
  bool awaits_loading(RunTag run) const;

  double cores() const;
  /// Without its cores and its time left.
  RunPace pace_of(RunTag run) const;
  /// What each run is charged of the nodes' and generators' CPU time: about its share of the decoding.
  std::map<RunTag, double> shares_of_cpu() const;
  /// The median. Only if any is present.
  uint64_t unread_room() const;
  /// On as many nodes as make a majority of a stream's replicas, so that one that is behind holds up no run.
  /// If there are fewer, on all. With a run, only those that have loaded it count: they are sure to know the
  /// streams that were opened just before it.
  HeldBytes held_outside_jobs(std::optional<RunTag> run = std::nullopt) const;

  /// One machine's trouble, such as too little memory, fails no job.
  std::optional<std::string> failure_of_majority(RunTag run) const;
  /// Nor does it fail a stream, while the generator of another of its replicas might do better. By index.
  std::map<uint32_t, std::string> hopeless_streams(RunTag run) const;

 private:
  struct Present {
    Time accepted_at;
    GeneratorReport report;
  };

  const RunReport* find(NodeId node, RunTag run) const;

  std::shared_ptr<const JobCatalog> catalog_;
  std::map<NodeId, Member> members_;
  std::map<NodeId, Present> present_;  ///< Invariant: all are members.
  std::map<NodeId, CpuGain> cpu_seconds_;
  std::set<NodeId> unlinked_;
  std::vector<NodeId> voters_;
  Time majority_at_;
  bool makes_do_ = false;
};

}  // namespace seamgrid
