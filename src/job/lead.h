#pragma once

#include "job/job_report.h"
#include "job/node_requests.h"
#include "job/queue.h"
#include "job/range_dealer.h"
#include "job/setbacks.h"

namespace seamgrid {

/// What a generator knows at one moment.
struct GeneratorState {
  std::shared_ptr<const JobCatalog> catalog = std::make_shared<const JobCatalog>();
  std::map<RunTag, std::shared_ptr<const PlannedRun>> runs;  ///< The active ones whose plans it has read.
  std::map<RunTag, Time> starts;                             ///< Of the running ones' clocks, once it knows.
  bool may_lead = false;
};

/// What one generator does for all jobs: it starts queued runs, creates their streams, deals ranges of
/// unlogged shots, tells every node the counts, and saves the results. It never sees a round, and streams run
/// and move without it.
///
/// It holds nothing that the nodes don't, and each of its changes to the catalog can be made twice. So two
/// leads at once only waste work. One that can't act, for want of a majority or of some run's plan or because
/// its changes keep failing, no longer *holds* the nodes: it turns no other lead away.
class Lead {
 public:
  /// `client` must outlive this, which waits for its requests when it goes.
  Lead(NodeId self, const ControlClient& client)
      : self_(self), client_(client), visits_(client, /*keeps_links=*/true) {}

  /// Call it every 50 ms or so. It doesn't block.
  void step(const GeneratorState& state, Time now);
  bool holds() const { return holds_; }
  bool keeps_failing(Time now) const { return setbacks_.are_lasting(now); }

 private:
  struct Node {
    Time visited_at;
    Time counted_at;    ///< When it was last asked for counts.
    Time accepted_at;   ///< When it last took this lead for its own.
    Time told_at;       ///< When it was last sent the progress.
    Time read_back_at;  ///< When it last gave the progress that it has saved.
    RunTag told_last = 0;
    bool is_reading_back = false;
    uint32_t cores = 0;
    std::optional<uint64_t> unread_room;
    UserLoads users;
    std::set<StreamId> streams;
    std::optional<GeneratorReport> generator;
    std::optional<double> cpu_seconds;
    std::optional<double> generator_cpu_seconds;
  };
  struct Run {
    std::shared_ptr<const PlannedRun> planned;
    bool has_ranges = false;
    RunCounts counts;
    std::optional<Time> start;
    double seconds = 0;                   ///< Since then.
    std::optional<double> noted_seconds;  ///< What that was at the last step, if shots could be dealt then.
    double older_led_seconds = 0;         ///< At most, by what a program saved that doesn't keep them.
    size_t most_open = 0;
    std::optional<Time> opened_at;  ///< When that last rose, or a majority was first ready.
    std::future<void> task;
    Time busy_at;  ///< When that last began.

    void note_time_led(bool can_deal);
    bool is_out_of_time(Duration by = {}) const;
    double led_seconds() const { return counts.progress.led_seconds.value_or(0); }
  };

  /// Runs `work` unless `task` is under way. What fails is decided afresh by a later step.
  void launch(std::future<void>& task, std::function<void()> work);
  void follow_catalog(const GeneratorState& state, Time now);
  void on_reply(NodeId id, const LeadReply& reply, Time now);
  void count(const JobCatalog& catalog);
  void visit(const Member& member, const JobCatalog& catalog, Time now);
  void advance(const JobRecord& job, Run& run, const GeneratorState& state, Time now);
  void create_when_loaded(Run& run, const GeneratorState& state, Time now);
  void start_when_open(const JobRecord& job, Run& run, const JobCatalog& catalog, Time now);
  bool has_finished(const JobRun& record, Run& run);
  /// One machine's trouble, such as too little memory, fails no job.
  std::optional<std::string> failure_of_majority(RunTag run, size_t nodes, Time now) const;
  /// Nor does it fail a stream, while the generator of another of its replicas might do better.
  std::optional<std::string> failure_of_stream(const Run& run, Time now) const;
  void tend_cluster(const JobCatalog& catalog, Time now);
  void cancel_for_revoked_users(const JobCatalog& catalog);
  std::vector<const Node*> present(Time now) const;
  /// On as many nodes as make a majority of a stream's replicas, so that one that is behind holds up no run.
  /// If there are fewer, on all.
  static HeldBytes held_outside_jobs(const JobCatalog& catalog, const std::vector<const Node*>& nodes);
  /// For a run that is opening, by the figures that the queue goes by.
  bool lacks_room(const JobCatalog& catalog, const JobRun& run, Time now) const;
  /// The same by the newest figures, which may be those of a minority.
  bool may_lack_room(const JobCatalog& catalog, const JobRun& run, Time now) const;

  // These block, on threads of their own.
  void change(const JobCatalog& catalog, const CatalogChange& change) const;
  void create_streams(const JobCatalog& catalog, const PlannedRun& run, const std::optional<RunRoom>& room,
                      const std::vector<StreamSizes>& sizes) const;
  void check_replicas_answered(const JobCatalog& catalog, RunTag run, const RunCounts& counts,
                               const std::set<NodeId>& answered) const;
  void end_run(const JobCatalog& catalog, const JobRecord& job, const PlannedRun& run, RunCounts counts,
               AdvanceRun end) const;

  const NodeId self_;
  const ControlClient& client_;
  Setbacks setbacks_;  ///< It outlives the tasks.
  std::map<NodeId, Node> nodes_;
  bool holds_ = true;
  std::optional<Time> able_at_;  ///< When it last could act, or began.
  RangeDealer dealer_;
  std::map<StreamId, uint64_t> rounds_;  ///< For the cluster's count of deleted rounds.
  Time counted_at_;
  std::map<RunTag, Run> runs_;
  std::vector<std::future<void>> last_tasks_;  ///< Of runs that have ended.
  std::future<void> starting_;
  std::future<void> deleting_;
  std::future<void> cancelling_;
  NodeRequests<LeadReply> visits_;
};

}  // namespace seamgrid
