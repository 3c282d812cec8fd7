#pragma once

#include <vector>

#include "sweep/check/histogram.h"

namespace seamgrid {

/// A run's backlog and lag over time. However long the run, it keeps a bounded number of samples.
class Timeline {
 public:
  struct Sample {
    double seconds = 0;  ///< At the end of the sample's interval, like the next three.
    uint64_t due = 0;
    uint64_t delivered = 0;
    uint64_t refused = 0;
    /// Of the corrections delivered in the interval. Where intervals were joined, the highest of theirs.
    Duration lag_p50{};
    Duration lag_p99{};
    Duration lag_max{};

    double backlog() const { return static_cast<double>(due) - static_cast<double>(delivered); }
  };
  static constexpr size_t kMaxSamples = 2048;

  void add_lag(Duration lag, uint64_t rounds) { lags_.add(lag, rounds); }
  /// Ends an interval, unless it is too soon. The lags in `counts` are ignored.
  void record(Sample counts);

  const std::vector<Sample>& samples() const { return samples_; }
  /// Rounds a second by which the backlog grew over the second half: the slope of a least-squares line.
  double backlog_slope() const;

 private:
  std::vector<Sample> samples_;
  Histogram lags_;
  double interval_ = 0.05;
};

}  // namespace seamgrid
