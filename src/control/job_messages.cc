#include "control/job_messages.h"

#include <algorithm>
#include <chrono>

#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid {

int64_t unix_milliseconds() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

double seconds_run(const JobRun& run) {
  const int64_t until = run.has_ended() ? run.ended_ms : unix_milliseconds();
  return run.started_ms == 0 ? 0 : std::max(0.0, 1e-3 * static_cast<double>(until - run.started_ms));
}

bool is_recent(const JobRecord& job, std::chrono::duration<double> within) {
  const JobRun& run = job.current();
  return !run.has_ended() || std::chrono::milliseconds(unix_milliseconds() - run.ended_ms) <= within;
}

std::string page_key(const JobRecord& job) {
  constexpr size_t kDigits = 24;
  const JobRun& first = job.runs.front();
  return content_id(bytes_of(fmt::format("{} {} {}", job.id, first.tag, first.submitted_ms)))
      .substr(0, kDigits);
}

JobCursor read_job_cursor(const Blob& state, StreamSighting::Detail detail) try {
  using Detail = StreamSighting::Detail;
  if (state.size() == 0) return {};
  auto cursor = unpack<JobCursor>(state.view());
  if (cursor.rest.size() == 0) return {};
  if (detail == Detail::kAll) return cursor;
  return {cursor.done, detail == Detail::kTally ? cursor.tally : Blob(), {}, cursor.joined};
} catch (const Error&) {
  return {};
}

JobAccount::JobAccount(const JobRecord& job, const Paces& paces) {
  for (const JobRun& run : job.runs) {
    const bool has_pace = run.is_active() && paces.contains(run.tag);
    core_seconds += has_pace ? paces.at(run.tag).core_seconds : run.usage.core_seconds;
    lag_p99_ms = std::max(lag_p99_ms, run.usage.lag_p99_ms);
  }
  const JobRun& run = job.current();
  if (run.state == RunState::kFailed) {
    reason = run.failure;
  } else if (!run.waited_for.empty()) {
    reason = (run.still_waits ? "waits for " : "waited for ") + run.waited_for;
  }
}

PointProgress JobProgress::total() const {
  PointProgress sum;
  for (const PointProgress& point : points)
    sum = {sum.shots + point.shots, sum.errors + point.errors,
           std::max(sum.seconds_left, point.seconds_left)};
  return sum;
}

void JobProgress::merge(const JobProgress& other) {
  for (size_t i = 0; i < other.points.size(); ++i) {
    if (i == points.size()) points.push_back(other.points[i]);
    if (std::pair(other.points[i].done(), other.points[i].is_told()) >
        std::pair(points[i].done(), points[i].is_told()))
      points[i] = other.points[i];
  }
  server_cpu_seconds = std::max(server_cpu_seconds, other.server_cpu_seconds);
  generator_cpu_seconds = std::max(generator_cpu_seconds, other.generator_cpu_seconds);
  charged_cpu_seconds = std::max(charged_cpu_seconds, other.charged_cpu_seconds);
  if (other.led_seconds > led_seconds) pace = other.pace;
  led_seconds = std::max(led_seconds, other.led_seconds);
}

}  // namespace seamgrid
