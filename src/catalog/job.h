#pragma once

// What the catalog holds of a job. docs/internals/jobs.md says how the parts work together.

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"

namespace seamgrid {

/// Random, and never 0. It tells one run of one job from any other.
using RunTag = uint64_t;

/// Too large for the catalog. Every node keeps its pieces for as long as a record names them.
struct JobFile {
  static constexpr size_t kPieceBytes = size_t{8} << 20;
  /// A run's devices may end in so many further pieces, each of which is one model.
  static constexpr size_t kMostModelPieces = 96;
  static constexpr size_t kLargestModelPiece = size_t{30} << 20;

  uint64_t bytes = 0;
  /// Each one's `content_id`. Models aside, all but the last have `kPieceBytes`.
  std::vector<std::string> pieces;
  SG_FIELDS(bytes, pieces)
  bool operator==(const JobFile&) const = default;
};

/// What nodes set aside for a run's streams, against the bounds on unread bytes.
struct RunRoom {
  struct Need {
    uint64_t in_all = 0;
    uint64_t largest = 0;  ///< The most that one stream must be able to hold.
    SG_FIELDS(in_all, largest)
    bool operator==(const Need&) const = default;
  };
  std::map<std::string, Need> users;
  SG_FIELDS(users)
  bool operator==(const RunRoom&) const = default;

  /// On a node that holds that share of all streams.
  uint64_t of_user(const std::string& user, double share) const;
  uint64_t of_all(double share) const;
};

/// It only rises, and stays at the first of the last three that it reaches.
enum class RunState : uint8_t { kQueued, kOpening, kRunning, kDone, kCancelled, kFailed };

/// What a run has used, and how late it was.
struct RunUsage {
  double core_seconds = 0;
  std::optional<double> lag_p99_ms;  ///< Nothing if it had no corrections on a clock.
  SG_FIELDS(core_seconds, lag_p99_ms)
  bool operator==(const RunUsage&) const = default;
};

/// One workload of a job. Extending the job adds another.
struct JobRun {
  RunTag tag = 0;
  RunState state = RunState::kQueued;
  bool cancelling = false;  ///< It ends as soon as its counts have been gathered.
  /// By user: how many streams it opens. A user who has only points without a clock has 0.
  std::map<std::string, uint32_t> streams;
  double cores = 0;  ///< What its clocks are expected to add to a busy cluster. The queue goes by it.
  JobFile plan;
  JobFile devices;  ///< Empty once it has ended, unless it `keeps_devices`.
  JobFile curves;   ///< For the status page.
  JobFile result;   ///< Of all runs up to this one. Empty until it has ended, or if it never counted.
  // In Unix milliseconds, or 0 until then.
  int64_t submitted_ms = 0;
  int64_t started_ms = 0;  ///< When its clocks start.
  int64_t ended_ms = 0;
  /// Before it has ended, that of a run behind which it was queued. It then ends as failed too.
  std::string failure;
  RunRoom room;  ///< The submitter's word, until its streams are created.
  /// In `result`. Release 0.2.0 doesn't say. Before the end, see `note_counts`.
  std::optional<uint64_t> shots;
  bool keeps_devices = false;     ///< So that its failed shots can be drawn again.
  bool counts_splitting = false;  ///< `shots` surely includes the runs of splitting, which 0.3.0 left out.
  uint64_t prior_shots = 0;       ///< Those of the results that the job went on from, which `shots` includes.
  RunUsage usage;                 ///< Set at its end. Earlier releases drop it, and the two that follow.
  std::string waited_for;         ///< What last held it up, or "".
  bool still_waits = false;       ///< For `waited_for`.
  double cores_alone =
      0;  ///< What its clocks would take of an idle cluster. 0 if an earlier release has dropped it.
  SG_FIELDS(tag, state, cancelling, streams, cores, plan, devices, curves, result, submitted_ms, started_ms,
            ended_ms, failure, room, shots, keeps_devices, counts_splitting, prior_shots, usage, waited_for,
            still_waits, cores_alone)
  bool operator==(const JobRun&) const = default;

  bool has_ended() const { return state >= RunState::kDone; }
  bool is_active() const { return state == RunState::kOpening || state == RunState::kRunning; }
  /// Its room is then promised, though its streams may not exist yet.
  bool awaits_room_of(const std::string& user) const {
    return state == RunState::kOpening && room.users.contains(user);
  }
  size_t stream_count() const;
  std::array<const JobFile*, 4> files() const { return {&plan, &curves, &result, &devices}; }
};

struct JobRecord {
  std::string id;
  std::string owner;
  std::string name;
  /// Invariant: not empty, and a run is active only if all before it have ended.
  std::vector<JobRun> runs;
  uint64_t majority_signs = 0;  ///< How often it has had a `SignOfMajority`. Earlier releases drop it.
  SG_FIELDS(id, owner, name, runs, majority_signs)
  bool operator==(const JobRecord&) const = default;

  /// The first run that hasn't ended, or else the last.
  const JobRun& current() const;
  /// Null if it has none such.
  const JobRun* run(RunTag tag) const;
  /// The run whose result that one adds to, or null.
  const JobRun* last_result_before(const JobRun& run) const;
  /// From 1.
  uint32_t number_of(const JobRun& run) const { return static_cast<uint32_t>(&run - runs.data()) + 1; }
  /// As users see it: queued, running, done, cancelled or failed.
  const char* state_name() const;
};

/// What two histories of a job have done between them: the longer list of runs, each with its better end.
/// A run goes on if it is known to have counted more than that end. Nothing if each has a run that the other
/// lacks.
std::optional<JobRecord> merged(JobRecord job, const JobRecord& other);

using JobRecords = std::map<std::string, JobRecord>;  ///< By id.

/// The shots and runs of splitting that a node has saved of each run, and under `key_of_result`, of an ended
/// one.
using CountsByRun = std::map<RunTag, uint64_t>;
/// Two histories may end one run with different results.
RunTag key_of_result(const JobRun& run);
/// A running run counts with no change to its record. This gives each the `shots` that it would end with now,
/// for `merged` to go by. An ended one gets all that its result has, unless it `counts_splitting`.
void note_counts(JobRecords& jobs, const CountsByRun& counted);

/// Null if no job has the run.
const JobRecord* job_with_run(const JobRecords& jobs, RunTag tag);
/// What the owner's jobs count against the limit on models.
uint64_t submitted_bytes(const JobRecords& jobs, const std::string& owner);
/// Whether merging these records of other histories would change anything.
bool would_add_to(const JobRecords& jobs, const std::vector<JobRecord>& others);

using RunsByJob = std::map<std::string, std::set<RunTag>>;
/// The runs of those records that no merging can keep, since both histories have extended their job.
RunsByJob rival_runs(const JobRecords& jobs, const std::vector<JobRecord>& others);

}  // namespace seamgrid
