#pragma once

#include "job/files/job_files.h"
#include "job/job_plan.h"
#include "sweep/leases/lease_workers.h"

namespace seamgrid {

/// Those of a run's devices that a generator has in memory. For any threads.
class RunDevices {
 public:
  /// It has none yet. Throws `Error` if this program can't read them.
  explicit RunDevices(const JobPlan& plan);

  /// No other thread may use these devices until it has returned. Throws `Unavailable` while the node lacks a
  /// piece, and `Error` if they can't be read.
  void load(const std::set<uint32_t>& wanted, const JobPlan& plan, const JobRun& run, const JobFiles& files);

  const std::shared_ptr<const SimulatedDevice>& operator[](uint32_t device) const {
    return slots_.at(device).device;
  }
  const DeviceTables& slot(uint32_t device) const { return slots_.at(device); }

 private:
  SharedTables shared_;
  std::vector<DeviceTables> slots_;
};

}  // namespace seamgrid
