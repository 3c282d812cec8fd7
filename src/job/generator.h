#pragma once

#include "job/files/run_loader.h"
#include "job/lead/election.h"
#include "job/lead/follower.h"
#include "job/placement/stream_taker.h"
#include "job/streams/run_starts.h"
#include "job/stripes/stripe_post.h"

namespace seamgrid {

/// One node's generator, as a state machine on its machine's loop. It joins the parts that load the active
/// runs, keep their clocks, take their streams, answer the lead, and may lead. It holds nothing worth saving.
class JobGenerator {
 public:
  struct Policy {
    using Ms = std::chrono::milliseconds;

    static constexpr Duration kStep = Ms(50);
    /// The host's news that has waited longer, as in a pause, doesn't show what the catalog is now.
    static constexpr Duration kNewsLifetime = Ms(1000);
    /// A generator whose node is silent hears no counts, and so lets its streams go.
    static constexpr Duration kNodeSilence = Ms(5000);
    /// While it lacks the lead's counts.
    static constexpr Duration kAskForCountsEvery = Ms(250);
    static_assert(kStep < kAskForCountsEvery && kNewsLifetime < kNodeSilence);
  };

  /// `machine` must outlive this, whose loops must have stopped by its end.
  JobGenerator(const GeneratorSetup& setup, GeneratorMachine& machine);

 private:
  /// An active run.
  struct Run {
    uint64_t loads_before = 0;  ///< `loads_` when it was first seen.
    /// If it has streams, from when it first has the devices of all that are to be on its node.
    std::shared_ptr<Share> share;
    JobProgress counts;  ///< The most that it has heard from anyone, for its share.
    bool has_new_counts = false;
    Time asked_for_counts_at;
    StreamsPace pace;  ///< Its share's, over the time between two of the lead's counts.
    Time paced_at;
    Time told_join_ends_at;
  };

  void on_node_news(const NodeNews& news);
  void on_load(const NodeLoad& load);
  /// By user who has a limit: what the work in `load_` leaves of it.
  std::map<std::string, double> cores_left() const;
  void on_host_mail(ByteView mail);
  void on_host_news(HostNews& news);
  void follow_runs();
  void on_counts(RunTag run, const ProgressNews& news);
  GeneratorReport report(const Visit& visit);
  RunReport report(RunTag tag, const Run& run) const;

  void tick();
  void step();
  /// See `RunReport`.
  bool is_unable(RunTag run) const;
  /// Whether the run may have started unknown to this generator, whose node has long not heard etcd. It would
  /// then hold its streams without ever feeding them.
  bool may_have_missed_start(RunTag run) const;
  void tend(RunTag tag, Run& run);
  /// Says which of the run's heads its node shows as done, so that their substreams end.
  void tell_join_ends(RunTag tag, Run& run);
  /// The runs whose streams it may take.
  std::map<RunTag, Share*> ready_shares() const;
  /// Without the streams that have moved to this node, for as long as their devices aren't loaded.
  std::shared_ptr<const JobCatalog> runnable_catalog();
  GeneratorState state() const;

  const NodeId self_;
  const bool is_witness_;
  GeneratorMachine& machine_;
  Loop& loop_ = machine_.loop();
  GeneratorLinks links_;

  // As its node has last told them.
  std::shared_ptr<const JobCatalog> catalog_ = std::make_shared<const JobCatalog>();
  HostNews host_;           ///< Without its catalog.
  NodeLoad load_;           ///< Its users' cores include the generator's for their streams.
  uint64_t loads_ = 0;      ///< How many have come.
  double cpu_seconds_ = 0;  ///< The most that it has reported.
  Time heard_node_at_;
  Time followed_at_ = Time::min();
  Time pulsed_at_;
  WantedPieces wanted_pieces_;  ///< As of that pulse.
  /// The last `runnable_catalog`, what it was made from, and the devices that it leaves out.
  struct {
    std::shared_ptr<const JobCatalog> part;
    std::shared_ptr<const JobCatalog> whole;
    std::map<RunTag, std::set<uint32_t>> missing;
  } runnable_;

  std::map<RunTag, Run> runs_;  ///< Invariant: the active runs of `catalog_`, as in `loader_`.
  RunLoader loader_{machine_};
  RunStarts starts_{self_, loop_, links_};
  StripePost stripe_post_;
  StreamTaker taker_;
  Follower follower_;
  Election election_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace seamgrid
