#pragma once

#include <map>

#include "control/cluster_file.h"
#include "sweep/run/workers.h"

namespace seamgrid {

/// Adds up the CPU time that a cluster uses from now on. A node's own count starts again when it restarts, so
/// the nodes are asked every second, and one that dies takes no more than that with it.
class ServerCpuMeter {
 public:
  /// Each node's seconds since it started, for those that answer.
  using Readings = std::map<NodeId, double>;
  using Ask = std::function<Readings()>;

  explicit ServerCpuMeter(Ask ask, Duration interval = std::chrono::seconds(1));

  /// Counts from now instead.
  void reset();
  /// Asks a last time, and gives the seconds used.
  double finish();

 private:
  void read();
  void read_later();

  const Ask ask_;
  const Duration interval_;
  std::mutex mutex_;  ///< Guards the two below, and `ask_`.
  Readings last_;
  double seconds_ = 0;
  Workers workers_{"cpu-meter", 1};
};

}  // namespace seamgrid
