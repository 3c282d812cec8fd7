#include "catalog/job.h"

#include <algorithm>
#include <tuple>

#include "base/hash.h"
#include "base/pack.h"

namespace seamgrid {

uint64_t RunRoom::of_user(const std::string& user, double share) const {
  const auto found = users.find(user);
  if (found == users.end()) return 0;
  constexpr double kMost = 1e15;  // So that sums don't overflow.
  const auto [in_all, largest] = found->second;
  return static_cast<uint64_t>(std::min(std::max<double>(share * in_all, largest), kMost));
}

uint64_t RunRoom::of_all(double share) const {
  uint64_t bytes = 0;
  for (const auto& [user, need] : users) bytes += of_user(user, share);
  return bytes;
}

size_t JobRun::stream_count() const {
  size_t count = 0;
  for (const auto& [user, own] : streams) count += own;
  return count;
}

const JobRun& JobRecord::current() const {
  const auto found = std::ranges::find(runs, false, &JobRun::has_ended);
  return found != runs.end() ? *found : runs.back();
}

const JobRun* JobRecord::run(RunTag tag) const {
  const auto found = std::ranges::find(runs, tag, &JobRun::tag);
  return found != runs.end() ? &*found : nullptr;
}

const JobRun* JobRecord::last_result_before(const JobRun& run) const {
  for (uint32_t before = number_of(run) - 1; before > 0; --before) {
    if (runs[before - 1].result.bytes != 0) return &runs[before - 1];
  }
  return nullptr;
}

const char* JobRecord::state_name() const {
  constexpr std::array kNames{"queued", "running", "running", "done", "cancelled", "failed"};
  return kNames.at(static_cast<size_t>(current().state));
}

std::optional<JobRecord> merged(JobRecord job, const JobRecord& other) {
  const auto worth = [](const JobRun& run) {
    const bool has_result = run.result.bytes != 0;
    // An end that doesn't give its shots is older than one that does, and so was the first.
    return std::tuple(run.shots.value_or(has_result ? UINT64_MAX : 0), has_result, run.has_ended(),
                      run.state == RunState::kDone);
  };
  for (size_t i = 0; i < other.runs.size(); ++i) {
    if (i == job.runs.size()) job.runs.push_back(other.runs[i]);
    if (job.runs[i].tag != other.runs[i].tag) return std::nullopt;
    if (!job.runs[i].has_ended() && !other.runs[i].has_ended())
      continue;  // Either takes up the nodes' counts.
    const bool has_same_result = job.runs[i].result.bytes != 0 && job.runs[i].result == other.runs[i].result;
    if (!has_same_result && worth(other.runs[i]) > worth(job.runs[i])) job.runs[i] = other.runs[i];
  }
  for (JobRun& run : job.runs) {
    if (run.is_active() && &run != &job.current())
      std::tie(run.state, run.started_ms) = std::pair(RunState::kQueued, 0);
  }
  return job;
}

RunTag key_of_result(const JobRun& run) { return checksum(pack(run.result), run.tag); }

void note_counts(JobRecords& jobs, const CountsByRun& counted) {
  for (auto& [id, job] : jobs) {
    for (JobRun& run : job.runs) {
      if (run.has_ended() && counted.contains(key_of_result(run))) run.shots = counted.at(key_of_result(run));
      if (run.state != RunState::kRunning || !counted.contains(run.tag)) continue;
      const JobRun* const earlier = job.last_result_before(run);
      run.shots = counted.at(run.tag) + (earlier != nullptr ? earlier->shots.value_or(0) : run.prior_shots);
    }
  }
}

const JobRecord* job_with_run(const JobRecords& jobs, RunTag tag) {
  for (const auto& [id, job] : jobs) {
    if (job.run(tag) != nullptr) return &job;
  }
  return nullptr;
}

uint64_t submitted_bytes(const JobRecords& jobs, const std::string& owner) {
  uint64_t bytes = 0;
  for (const auto& [id, job] : jobs) {
    if (job.owner != owner) continue;
    // A result has the points of all runs so far. One that is yet to come is guessed from their plans.
    constexpr uint64_t kResultPerPlan = 4;
    uint64_t result = 0;
    for (const JobRun& run : job.runs) {
      result =
          run.has_ended() ? std::max(result, run.result.bytes) : result + kResultPerPlan * run.plan.bytes;
      bytes += run.plan.bytes + run.devices.bytes + run.curves.bytes +
               (run.has_ended() ? run.result.bytes : result);
    }
  }
  return bytes;
}

bool would_add_to(const JobRecords& jobs, const std::vector<JobRecord>& others) {
  return std::ranges::any_of(others, [&](const JobRecord& other) {
    const auto own = jobs.find(other.id);
    return own == jobs.end() || merged(own->second, other).value_or(own->second) != own->second;
  });
}

RunsByJob rival_runs(const JobRecords& jobs, const std::vector<JobRecord>& others) {
  RunsByJob rivals;
  for (const JobRecord& other : others) {
    const auto own = jobs.find(other.id);
    if (own == jobs.end() || merged(own->second, other)) continue;
    for (const JobRun& run : other.runs) {
      if (own->second.run(run.tag) == nullptr) rivals[other.id].insert(run.tag);
    }
  }
  return rivals;
}

}  // namespace seamgrid
