#pragma once

#include "job/streams/run_share.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {

/// Opens the job's streams on a real client core. Each end reports all that it is told to the stream's
/// checker, before the generator hears of it.
class CheckedAccess final : public StreamAccess {
 public:
  /// `core` must outlive this, and the ends that it opens.
  CheckedAccess(Job& job, Cluster& cluster, ClientCore& core, NodeId generator);

  HeldStream::Open opener(Wanted wanted) override;
  bool approach(const StreamRecord& stream, double load) override;
  Bounds stream_bounds() const override;

 private:
  Job& job_;
  Cluster& cluster_;
  ClientCore& core_;
  const NodeId generator_;
};

/// The real `RunShare`, which also tells the job what it is told.
class WatchedShare final : public RunShare {
 public:
  WatchedShare(Job& job, World& world, NodeId generator, std::shared_ptr<const PlannedRun> run,
               CheckedAccess& access, SharedThreads& threads);

  void bid(const StreamRecord& stream, std::optional<Time> last_progress) override;
  Look look() override;
  void on_stripe_mail(NodeId from, const StripeMail& sent) override;
  void start(Time time) override;
  void on_progress(const JobProgress& progress) override;

 private:
  Job& job_;
  World& world_;
  const NodeId generator_;
};

}  // namespace seamgrid::simulator
