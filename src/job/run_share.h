#pragma once

#include "job/job_stream.h"
#include "job/run_devices.h"
#include "sweep/check/reference_sampler.h"
#include "system/os_threads.h"

namespace seamgrid {

/// The streams of one run that one generator has, on threads of their own. For any threads.
class RunShare {
 public:
  /// `client` must outlive this.
  RunShare(std::shared_ptr<const PlannedRun> run, std::shared_ptr<const RunDevices> devices, Client& client);
  ~RunShare();

  /// Starts the clocks at that time of the wall clock. Only the first call counts.
  void start(int64_t started_ms);
  /// Tells the streams how many errors their points have, for `max_errors`.
  void on_progress(const JobProgress& progress);
  /// `last_heard` is when the stream's last generator was.
  void bid(const StreamRecord& stream, Time last_heard);

  /// The rounds that a stream with a clock, whose cursor is at that round, is short of keeping up.
  Round backlog(uint32_t stream, Round cursor, Time now) const;
  /// The streams that it has, or is bidding for.
  std::set<uint32_t> held() const;
  uint32_t open_streams() const;

 private:
  Duration tick();

  const std::shared_ptr<const PlannedRun> run_;
  const std::shared_ptr<const RunDevices> devices_;
  Client& client_;
  // By point. See `JobStream`.
  std::vector<std::shared_ptr<PointCounts>> errors_;
  std::vector<std::shared_ptr<PointCounts>> checkers_points_;
  RunWorkers workers_;

  mutable std::mutex mutex_;  ///< Guards the four below.
  std::optional<JobStream::RunClock> clock_;
  std::map<uint32_t, std::shared_ptr<JobStream>> streams_;
  std::map<uint32_t, Duration> bid_timeouts_;  ///< By stream: of its last bid, unless that won.
  /// Tasks that were posted for them may still run, so they stay until the workers have stopped.
  std::vector<std::shared_ptr<JobStream>> over_;

  ReferenceSampler sampler_;
  std::unique_ptr<Repeater> ticker_;
};

}  // namespace seamgrid
