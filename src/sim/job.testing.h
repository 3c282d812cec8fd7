#pragma once

#include "job/job_plan.h"
#include "sim/cluster.testing.h"
#include "sim/ends.testing.h"

namespace seamgrid::simulator {

class Generator;

struct JobOptions {
  uint32_t streams = 3;  ///< Of one point with a clock.
  uint64_t clocked_shots = 100;
  StopRules unlogged{.max_shots = 4000, .max_errors = 50};  ///< Of one point without.
  StreamOptions stream{.batch_rounds = 20, .batch_period = 100ms};
};

/// One job, and a generator for it on each node. The real generator is a process with threads, so these are
/// stand-ins around its real decisions: the plan, `Takeover`, `RangeDealer`, `RunCounts` and the catalog's
/// steps. Make it before the nodes start, and let the cluster outlive it.
class Job {
 public:
  Job(Cluster& cluster, const JobOptions& options);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job();

  /// Lets time pass until the catalog has it. The submitter then goes.
  void submit();
  /// Ends that node's generator, and has another started soon.
  void crash_generator(NodeId node);

  /// Whether a lead has deleted its streams, or never has to, as it wasn't submitted.
  bool is_over() const { return !is_submitted_ || is_over_; }
  std::deque<Stream>& streams() { return streams_; }

  // For generators.

  const PlannedRun& planned() const { return planned_; }
  /// Which shots of the point without a clock fail.
  static bool is_error(uint64_t shot);
  /// A lead is about to save these counts, by point. They must be those of an undisturbed run.
  void on_result(const std::vector<Tally>& counts);
  void on_streams_deleted() { is_over_ = true; }
  /// Null while the node has none.
  Generator* generator_on(NodeId node) const;

 private:
  class Seat;

  Cluster& cluster_;
  const JobOptions options_;
  const JobRecord record_;
  const PlannedRun planned_;
  std::deque<Stream> streams_;
  std::map<NodeId, std::weak_ptr<Seat>> seats_;
  bool is_submitted_ = false;
  bool is_over_ = false;
};

}  // namespace seamgrid::simulator
