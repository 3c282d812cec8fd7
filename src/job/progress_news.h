#pragma once

#include "base/clock.h"
#include "base/error.h"
#include "control/job_messages.h"

namespace seamgrid {

/// A part of a run's `JobProgress`: its times, and some of its points. Counts only grow, so news may come
/// twice, late, or from any lead.
struct ProgressNews {
  JobProgress times;  ///< It has no points.
  uint32_t point_count = 0;
  std::map<uint32_t, PointProgress> points;
  SG_FIELDS(times, point_count, points)

  /// With none of its points yet.
  static ProgressNews of(const JobProgress& progress);
  /// With all that it has been told of.
  static ProgressNews all_of(const JobProgress& progress);
  /// Adds that point, and returns about how many bytes it takes.
  size_t add(const JobProgress& progress, uint32_t point);
  /// A point that has counted less is passed over. Returns the others.
  std::vector<uint32_t> apply_to(JobProgress& progress) const;
};

}  // namespace seamgrid
