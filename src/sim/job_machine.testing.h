#pragma once

#include "job/host/job_host.h"
#include "sim/job.testing.h"

namespace seamgrid::simulator {

/// The real `JobHost` for one run of a node, and the real `JobGenerator` in a process of its own while that
/// wants one. Only what lies behind their seams is simulated: files, the loading of devices, and the
/// shots of ranges.
class JobSeat {
 public:
  JobSeat(Job& job, Cluster& cluster, Server& server);
  JobSeat(const JobSeat&) = delete;
  JobSeat& operator=(const JobSeat&) = delete;
  ~JobSeat();

  /// Another is started a second later.
  void crash_generator();
  /// Null while it has none.
  std::shared_ptr<Process> generator() const;
  JobHost& host() { return *host_; }

 private:
  class Host;
  class Machine;

  void keep_generator();

  Job& job_;
  Cluster& cluster_;
  Server& server_;
  bool is_wanted_ = false;
  Time next_start_;
  Time no_lead_until_;
  const std::unique_ptr<Timer> timer_;
  std::unique_ptr<Machine> machine_;
  const std::shared_ptr<JobHost> host_;
};

}  // namespace seamgrid::simulator
