#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "sweep/run/run.h"

namespace seamgrid {

/// Such as 950, 12.3k or 2.00M.
std::string short_count(double count);
/// Such as 42 s, 5 min 3 s or 7 h 12 min.
std::string short_time(double seconds);

/// A report's table of error rates, and what the run achieved.
std::string report_text(const nlohmann::ordered_json& report);

/// A line on standard error that says how things stand. A terminal shows one line that changes, and a log
/// gets one now and then. It doesn't mind if they are gone.
class StatusLine {
 public:
  StatusLine();

  void show(const std::string& text);
  /// A line that stays.
  void say(const std::string& text);

 private:
  const bool on_terminal_;
  Time last_shown_ = Clock::now();
};

/// Words a run's progress, with the time left.
class ProgressText {
 public:
  /// `plans` must outlive this. Their points' counts are those from before the run.
  ProgressText(const std::vector<NamedPlan>& plans, std::optional<double> seconds);

  std::string operator()(const RunProgress& progress);

 private:
  /// Infinite while there is no telling.
  double seconds_left(const RunProgress& progress) const;

  const std::vector<NamedPlan>& plans_;
  const std::optional<double> seconds_;
  std::map<const PointCounts*, Tally> earlier_;
  double last_seconds_ = 0;
  Deliveries last_;
};

}  // namespace seamgrid
