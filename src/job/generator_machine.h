#pragma once

#include "job/lead/lead_machine.h"
#include "job/streams/share.h"
#include "runtime/files.h"
#include "runtime/network.h"
#include "sweep/leases/range_lease.h"

namespace seamgrid {

/// Those of a run's devices that a generator has in memory, and the work that needs them. Only `load` blocks,
/// and dropping this or a share doesn't.
class LoadedDevices {
 public:
  virtual ~LoadedDevices() = default;

  /// As `RunDevices::load`. Any thread may call it, and the next.
  virtual void load(const std::set<uint32_t>& devices) = 0;
  virtual const Model& model(uint32_t device) const = 0;
  /// Puts a loaded device's model in the node's store, if that takes no second copy on the disk. It blocks
  /// too.
  virtual void link_model(uint32_t /*device*/) {}
  virtual std::shared_ptr<Share> make_share() = 0;
  /// The result comes from `GeneratorMachine::take_results`.
  virtual void count(const RangeLease& lease) = 0;
};

/// All that a `JobGenerator` needs of the world. local_generator.cc has the real one, and sim/job_machine the
/// other.
class GeneratorMachine : public LeadMachine {
 public:
  virtual Loop& loop() = 0;
  virtual Network& network() = 0;
  /// Without its ranges'.
  virtual double cpu_seconds() const = 0;
  virtual std::vector<RangeResult> take_results() = 0;
  /// Work on the ranges of any other run may be dropped.
  virtual void keep_ranges_of(const std::map<RunTag, uint32_t>& runs) = 0;
  /// As `UsersCores::limit`, for drawing and checking streams, and in the next for finding their gaps.
  virtual std::map<std::string, double> limit_streams(const std::map<std::string, double>& /*cores*/) {
    return {};
  }
  virtual std::map<std::string, double> limit_gaps(const std::map<std::string, double>& /*cores*/) {
    return {};
  }
  /// See `GapRoom`.
  virtual void limit_gaps_memory(const std::string& /*user*/, uint64_t /*bytes*/) {}

  // These block. They throw `Unavailable` while the node lacks a piece, and `Error` if they fail.

  virtual Blob read(RunTag run, const JobFile& file) = 0;
  /// With none loaded yet.
  virtual std::shared_ptr<LoadedDevices> open_devices(std::shared_ptr<const PlannedRun> planned,
                                                      const JobRun& run) = 0;
  /// The node's store, where its replicas look first.
  virtual std::unique_ptr<Files> open_models() = 0;
};

}  // namespace seamgrid
