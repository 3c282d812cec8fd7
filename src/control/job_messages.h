#pragma once

// What is said about jobs on a node's control port, which keeps jobs' files and shows its replicas of their
// streams. Blobs are src/job's business.

#include <chrono>
#include <cmath>
#include <optional>
#include <variant>

#include "base/bytes.h"
#include "catalog/catalog.h"

namespace seamgrid {

/// The wall clock, which is all that machines share.
int64_t unix_milliseconds();
/// Since its clocks started, and 0 until then. It goes by the wall clock, so it is only for showing.
double seconds_run(const JobRun& run);
/// Whether the job is unfinished, or ended at most so long ago.
bool is_recent(const JobRecord& job, std::chrono::duration<double> within);
/// Whoever has it may see the job on the status page. Only those who may read the record can work it out.
std::string page_key(const JobRecord& job);

/// The state in the cursor of a job's stream.
struct JobCursor {
  bool done = false;  ///< The stream has no more rounds, and all are counted.
  Blob tally;
  Blob rest;
  /// Of a striped stream's head, which has no rounds: how far the whole stream is counted.
  std::optional<uint64_t> joined;
  /// In place of all else, in a spare baton that adds to the saved cursor. It is never saved.
  Blob brief;
  SG_FIELDS(done, tally, rest, joined, brief)
};

/// A job's stream, as one replica sees it. Its cursor may be behind the others', but is never wrong: a tally
/// is a function of the seed and the position.
struct StreamSighting {
  enum class Detail : uint8_t { kDone, kTally, kAll };  ///< How much of the cursor.

  RunTag run = 0;
  uint32_t index = 0;
  StreamId id = 0;
  uint64_t round = 0;      ///< Of the cursor, or its `joined`.
  uint32_t unused_ms = 0;  ///< Since any client last spoke of it here.
  JobCursor cursor;
  SG_FIELDS(run, index, id, round, unused_ms, cursor)
};

/// Whoever owns a stream can write its cursor, so that may hold anything. If it is no job's cursor, the
/// stream isn't done, and the generator that takes it fails it.
JobCursor read_job_cursor(const Blob& state, StreamSighting::Detail detail);

struct PointProgress {
  uint64_t shots = 0;
  uint64_t errors = 0;
  double seconds_left = 0;  ///< Infinite while there is no telling.
  Blob unlogged;            ///< All that was counted of a point without a clock, which nothing else holds.
  Blob logged;              ///< The tally of a point's streams, which outlasts one that is deleted.
  uint64_t split_runs = 0;  ///< Of a point that is split, which has no shots.
  SG_FIELDS(shots, errors, seconds_left, unlogged, logged, split_runs)

  /// It only rises.
  uint64_t done() const { return shots + split_runs; }
  /// A large run's points reach a node a part at a time.
  bool is_told() const { return unlogged.size() != 0 || logged.size() != 0; }
};

/// How a running run has fared in the last second or two.
struct RunPace {
  double seconds_left = INFINITY;
  double lag_ms = 0;     ///< The worst of any stream.
  uint64_t backlog = 0;  ///< Rounds that are due and not yet corrected.
  /// Its ranges', and of all else that nodes and generators spend, as much as it has of the decoding.
  double cores = 0;
  std::vector<NodeId> slow_nodes;
  double core_seconds = 0;  ///< The sum of `cores` over the whole run.
  SG_FIELDS(seconds_left, lag_ms, backlog, cores, slow_nodes, core_seconds)
};

using Paces = std::map<RunTag, RunPace>;

/// What a job's runs have used between them, and what went wrong with the last.
struct JobAccount {
  /// `paces` tell what a running run has used so far.
  JobAccount(const JobRecord& job, const Paces& paces);

  double core_seconds = 0;
  std::optional<double> lag_p99_ms;  ///< The worst of the runs that have ended.
  std::string reason;                ///< Why it has failed, waits or last waited. It may be empty.
};

/// The sums of some jobs' accounts.
struct JobTotals {
  double core_seconds = 0;
  std::map<std::string, size_t> by_state{
      {"queued", 0}, {"running", 0}, {"done", 0}, {"cancelled", 0}, {"failed", 0}};

  void add(const JobRecord& job, const Paces& paces) {
    core_seconds += JobAccount(job, paces).core_seconds;
    ++by_state[job.state_name()];
  }
};

/// What an active run has counted, by the lead's last look.
struct JobProgress {
  std::vector<PointProgress> points;  ///< In the plan's order.
  // CPU time since its clocks started, of any job.
  double server_cpu_seconds = 0;
  double generator_cpu_seconds = 0;
  /// For how long since then it has had a lead that could act. No wall clock goes into this, so it is what
  /// work without a clock goes by, and the least that the run's age can be.
  std::optional<double> led_seconds;
  RunPace pace;                    ///< As of that.
  double charged_cpu_seconds = 0;  ///< Its own part of the nodes' and generators' time, its ranges apart.
  SG_FIELDS(points, server_cpu_seconds, generator_cpu_seconds, led_seconds, pace, charged_cpu_seconds)

  /// The sums of the counts, and the longest time left.
  PointProgress total() const;
  /// Keeps whichever has counted more of each point, and in a tie its own, if it was told that.
  void merge(const JobProgress& other);
};
using JobsProgress = std::map<RunTag, JobProgress>;

/// The contents of `JobRun::curves`: where the status page draws each point, in the plan's order.
struct JobCurves {
  struct Point {
    std::string curve;
    double x = 0;
    SG_FIELDS(curve, x)
  };
  std::string x_name;
  std::vector<Point> points;
  SG_FIELDS(x_name, points)
};

// A job's owner may ask these, and each names its reply.

/// Saves a piece durably, for a run that is about to be submitted or to end. `bool`.
struct PutJobPiece {
  RunTag run = 0;
  Blob bytes;
  /// In place of `bytes`, from cluster version 4: a node that has the piece, and its id.
  std::optional<std::pair<NodeId, std::string>> source;
  SG_FIELDS(run, bytes, source)
};

/// `Blob`.
struct GetJobPiece {
  RunTag run = 0;
  std::string id;
  SG_FIELDS(run, id)
};

/// `JobSurvey`.
struct SurveyJobs {
  RunTag run = 0;  ///< 0 for all.
  std::optional<StreamSighting::Detail> streams;
  bool progress = false;
  bool only_own = false;  ///< Only nodes of earlier releases heed it.
  /// Only these of the streams, in order. Earlier releases give all.
  std::optional<std::vector<uint32_t>> indices;
  SG_FIELDS(run, streams, progress, only_own, indices)
};

/// Earlier releases have five more fields, for their generators.
struct JobSurvey {
  std::vector<StreamSighting> streams;
  JobsProgress progress;
  SG_FIELDS(streams, progress)
};

/// Earlier releases' generators also send kinds 3 and 4, which are refused.
using JobRequest = std::variant<PutJobPiece, GetJobPiece, SurveyJobs>;

}  // namespace seamgrid
