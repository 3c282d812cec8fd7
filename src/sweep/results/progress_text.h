#pragma once

#include <string>

#include "sweep/run/run.h"

namespace seamgrid {

/// Words a run's progress, with the time left.
class ProgressText {
 public:
  /// `plans` must outlive this. Their points' counts are those from before the run.
  ProgressText(const std::vector<NamedPlan>& plans, std::optional<double> seconds);

  std::string operator()(const RunProgress& progress);
  /// Infinite while there is no telling.
  double seconds_left(const RunProgress& progress) const;

 private:
  const std::vector<NamedPlan>& plans_;
  const std::optional<double> seconds_;
  std::map<const PointCounts*, uint64_t> earlier_errors_;
  double last_seconds_ = 0;
  Deliveries last_;
};

}  // namespace seamgrid
