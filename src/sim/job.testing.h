#pragma once

#include "job/job_plan.h"
#include "sim/cluster.testing.h"
#include "sim/ends.testing.h"
#include "sim/striped_streams.testing.h"

namespace seamgrid::simulator {

class JobSeat;

struct JobOptions {
  uint32_t streams = 3;                                     ///< Of each point with a clock.
  uint64_t clocked_shots = 100;                             ///< Of each too.
  StopRules unlogged{.max_shots = 4000, .max_errors = 50};  ///< Of each point without.
  StreamOptions stream{.batch_rounds = 20, .batch_period = 100ms};
  uint32_t clocked_points = 1;
  uint32_t unlogged_points = 1;
  std::optional<double> seconds;  ///< With this, the unlogged points' counts are any true prefix.
  uint32_t split_points = 0;      ///< They come last, and never end by themselves.
  std::optional<uint64_t>
      clocked_errors;       ///< A `max_errors` for each point with a clock, which it must not meet.
  bool is_endless = false;  ///< Each stream is one shot, which `seconds` ends.
  uint32_t substreams = 1;  ///< Of each.
  Round stripe_rounds = 0;  ///< The least, if not the usual.
  StripeBug stripe_bug = StripeBug::kNone;
  double mail_mishaps = 0;  ///< The chance that a striped stream's mail is lost, and that it comes twice.
  std::optional<Bounds> joiners_bounds;  ///< Of a stream, if not those of the nodes.
};

/// One job, with a `JobSeat` on each node. It requires that the job ends with an undisturbed run's counts.
/// Make it before the nodes start, and let the cluster outlive it.
class Job {
 public:
  Job(Cluster& cluster, const JobOptions& options);
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job();

  /// Lets time pass until the catalog has it. The submitter then goes.
  void submit();
  /// The same for cancelling it. It may then end with any true counts.
  void cancel();
  /// Ends that node's generator, and has another started soon.
  void crash_generator(NodeId node);

  /// Whether it has ended and its streams are deleted, or never has to, as it wasn't submitted.
  bool is_over();
  /// By the newest catalog of any node that is up. Only once it is submitted.
  JobRun record() const;
  /// By point, the clocked ones first. Only once it has ended with a result.
  const std::vector<Tally>& result() const { return results_.at(record().result.pieces.at(0)); }
  const nlohmann::ordered_json& report() const { return reports_.at(record().result.pieces.at(0)); }
  std::deque<Stream>& streams() { return streams_; }
  /// Null while the node is down.
  std::shared_ptr<JobSeat> seat(NodeId node) const;

  // Faults of jobs alone, by node.

  std::set<NodeId> lacks_plan;
  std::set<NodeId> fails_to_load;
  std::optional<uint32_t> bad_device;  ///< No node can load it.
  /// The first's generator and host can't connect to the second node, though its client can.
  std::set<std::pair<NodeId, NodeId>> closed_ports;
  std::function<bool(const StripeMail&)> loses_mail;
  std::map<NodeId, Duration> late_clocks;  ///< Its streams' clocks start so much after the run's.
  /// It fails, which is otherwise a violation.
  bool may_fail = false;

  // For seats.

  const JobOptions& options() const { return options_; }
  const PlannedRun& planned() const { return planned_; }
  const Blob& plan() const { return plan_; }
  std::shared_ptr<const SimulatedDevice> device() const {
    return Shots::of_model(options_.stream.model).device();
  }
  const Model& model() const { return Shots::of_model(options_.stream.model).model(); }
  bool ports_are_open(NodeId from, NodeId to) const { return !closed_ports.contains({from, to}); }
  /// Which shots of a point without a clock fail.
  static bool is_error(uint32_t point, uint64_t shot);
  /// It checks each, whether or not the run comes to end with it.
  JobFile save_result(ByteView result);
  std::map<NodeId, uint64_t> points_told;  ///< To each node, by any lead.
  std::map<NodeId, std::set<uint32_t>>
      loaded;  ///< The devices of each node's last generator. Each point has its own.
  std::map<NodeId, uint64_t> shots_heard;  ///< By each node's share, from anyone.
  bool has_started = false;                ///< Some share has been told when its clocks do.

 private:
  void check_result(const JobRun& run);
  void check_counts(const std::vector<Tally>& counts, bool is_interrupted);

  Cluster& cluster_;
  const JobOptions options_;
  const Blob plan_;
  const JobRecord record_;
  const PlannedRun planned_;
  std::deque<Stream> streams_;
  std::map<NodeId, std::weak_ptr<JobSeat>> seats_;
  std::map<std::string, std::vector<Tally>> results_;  ///< That leads have saved, by their ids.
  std::map<std::string, nlohmann::ordered_json> reports_;
  bool is_submitted_ = false;
  bool is_cancelled_ = false;
  bool is_over_ = false;
};

}  // namespace seamgrid::simulator
