#pragma once

#include "job/job_report.h"
#include "runtime/loop.h"
#include "runtime/threads.h"

namespace seamgrid {

/// All that a lead needs of the world, besides its generator's links.
class LeadMachine {
 public:
  virtual ~LeadMachine() = default;

  /// Summing ten thousand streams takes many milliseconds, so the real one isn't the generator's own loop.
  virtual Loop& lead_loop() = 0;
  virtual Threads& threads() = 0;
  virtual int64_t unix_ms() const = 0;

  // These are the requests that a user makes too, on the nodes' control ports. A lead makes them only to end
  // a run. They block, and throw `Error`.

  /// As `RunCounts::gather`, with all detail.
  virtual std::set<NodeId> gather(RunCounts& counts, const std::map<NodeId, Member>& nodes, RunTag run) = 0;
  virtual Catalog read_catalog() = 0;
  /// As `JobFileUpload`.
  virtual JobFile save_result(const std::map<NodeId, Member>& nodes, RunTag run, ByteView result) = 0;
};

}  // namespace seamgrid
