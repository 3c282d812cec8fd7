#pragma once

#include "job/job_stream.h"
#include "job/run_devices.h"
#include "job/share.h"
#include "job/shared_threads.h"
#include "sweep/check/reference_sampler.h"

namespace seamgrid {

/// The real `Share`. For any threads. Destroying it may block.
class RunShare final : public Share {
 public:
  /// `client` and `threads` must outlive this.
  RunShare(std::shared_ptr<const PlannedRun> run, std::shared_ptr<const RunDevices> devices, Client& client,
           SharedThreads& threads);
  ~RunShare() override;

  void start(Time time) override;
  void let_go() override;
  void on_progress(const JobProgress& progress) override;
  bool lacks_counts(Time now) const override;
  void bid(const StreamRecord& stream, Time last_heard) override;

  Round backlog(uint32_t stream, Round cursor, Time now) const override;
  double least_age(uint32_t stream, Round cursor) const override;
  std::set<uint32_t> not_wanted(Time now) const override;
  std::map<uint32_t, std::string> failures() const override;
  uint32_t open_streams() const override;

 private:
  struct Trouble {
    std::string reason;
    uint32_t in_a_row = 0;
    Duration rest{};
    Time until;
  };

  void tick();
  /// These three need the lock.
  /// By stream, for those whose points have a `max_errors` to meet.
  std::map<uint32_t, Leeway> leeways(Time now);
  void count_own_errors(uint32_t index, uint64_t errors);
  void on_over(uint32_t index, const std::shared_ptr<JobStream>& stream);

  const std::shared_ptr<const PlannedRun> run_;
  const std::shared_ptr<const RunDevices> devices_;
  Client& client_;
  // By point. See `JobStream`.
  std::vector<std::shared_ptr<PointCounts>> errors_;
  std::vector<std::shared_ptr<PointCounts>> checkers_points_;
  std::vector<size_t> stream_counts_;
  RunWorkers workers_;

  mutable std::mutex mutex_;  ///< Guards the eleven below.
  /// What its own streams have counted, by stream and by point. It stops them if no lead tells of more.
  std::map<uint32_t, uint64_t> streams_errors_;
  std::map<uint32_t, uint64_t> points_errors_;
  std::vector<ErrorShare> error_shares_;  ///< By point.
  JobProgress last_word_;                 ///< Only its times, which grow with each word of a lead.
  Time heard_at_;
  std::optional<JobStream::RunClock> clock_;
  std::map<uint32_t, std::shared_ptr<JobStream>> streams_;
  std::map<uint32_t, Duration> bid_timeouts_;  ///< By stream: of its last bid, unless that won.
  std::set<uint32_t> leaving_;
  std::map<uint32_t, Trouble> troubles_;
  /// Tasks that were posted for them may still run, so they stay until the workers have stopped.
  std::vector<std::shared_ptr<JobStream>> over_;

  ReferenceSampler sampler_;
  Workers ticker_;
};

}  // namespace seamgrid
