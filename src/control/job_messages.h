#pragma once

// What is said about jobs on a node's control port. A node keeps jobs' files, shows its replicas of their
// streams, and passes mail between its generator and the lead. Blobs are src/job's business.

#include <optional>
#include <variant>

#include "base/bytes.h"
#include "catalog/catalog.h"

namespace seamgrid {

/// The wall clock, which is all that machines share.
int64_t unix_milliseconds();
/// Since its clocks started, and 0 until then. It goes by the wall clock, so it is only for showing.
double seconds_run(const JobRun& run);

/// The state in the cursor of a job's stream.
struct JobCursor {
  bool done = false;  ///< The stream has no more rounds, and all are counted.
  Blob tally;
  Blob rest;
  SG_FIELDS(done, tally, rest)
};

/// A job's stream, as one replica sees it. Its cursor may be behind the others', but is never wrong: a tally
/// is a function of the seed and the position.
struct StreamSighting {
  enum class Detail : uint8_t { kDone, kTally, kAll };  ///< How much of the cursor.

  RunTag run = 0;
  uint32_t index = 0;
  StreamId id = 0;
  uint64_t round = 0;      ///< Of the cursor.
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
  SG_FIELDS(shots, errors, seconds_left, unlogged, logged)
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
  SG_FIELDS(points, server_cpu_seconds, generator_cpu_seconds, led_seconds)

  /// The sums of the counts, and the longest time left.
  PointProgress total() const;
  /// Keeps whichever has counted more of each point, and its own in a tie.
  void merge(const JobProgress& other);
};
using JobsProgress = std::map<RunTag, JobProgress>;

/// As many runs as fit in about `bytes`, and at least one, from the one after `last` on. It moves `last`.
JobsProgress next_in_turn(const std::map<RunTag, const JobProgress*>& runs, size_t bytes, RunTag& last);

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

/// How long ago a run's clocks started.
struct RunAge {
  double seconds = 0;
  bool is_sure = false;  ///< If not, it is by the machine's wall clock.
  SG_FIELDS(seconds, is_sure)
};

/// The one failure to load a run that no other machine can make up for.
constexpr const char* kFilesAreLost = "no node has its files any more";

/// What a stream of one of a run's devices takes. See `StreamRecord`.
struct StreamSizes {
  uint64_t reserved_bytes = 0;
  uint64_t model_bytes = 0;
  SG_FIELDS(reserved_bytes, model_bytes)
};

/// What a generator says of itself.
struct GeneratorReport {
  /// The runs whose devices it has loaded, each with the number of streams that it has open.
  std::map<RunTag, uint32_t> ready;
  double cpu_seconds = 0;                  ///< Without its ranges'.
  std::map<RunTag, std::string> failures;  ///< Why it couldn't load a run, when it last tried.
  std::map<RunTag, RunAge> ages;
  std::map<RunTag, RunRoom> rooms;  ///< Of the runs that are ready, and have yet to get their streams.
  /// The streams that it keeps letting go for trouble of its own, by run and index.
  std::map<RunTag, std::map<uint32_t, std::string>> stream_failures;
  /// For the runs in `rooms`, by device. Release 0.2.0 doesn't say.
  std::map<RunTag, std::vector<StreamSizes>> sizes;
  SG_FIELDS(ready, cpu_seconds, failures, ages, rooms, stream_failures, sizes)
};

// A job's owner may ask these, and each names its reply.

/// Saves a piece durably, for a run that is about to be submitted or to end. `bool`.
struct PutJobPiece {
  RunTag run = 0;
  Blob bytes;
  SG_FIELDS(run, bytes)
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
  SG_FIELDS(run, streams, progress)
};

/// What a user's streams take of one node.
struct UserLoad {
  uint64_t unread_bytes = 0;  ///< Held or set aside, by those that belong to no job.
  double cores = 0;           ///< Of the units, by all.
  SG_FIELDS(unread_bytes, cores)
};
using UserLoads = std::map<std::string, UserLoad>;

struct JobSurvey {
  std::vector<StreamSighting> streams;
  JobsProgress progress;
  std::optional<GeneratorReport> generator;  ///< If it runs, and only for a node.
  uint32_t cores = 0;
  double cpu_seconds = 0;  ///< Of the node, its units and its etcd, if `streams` were asked for.
  /// The unread bytes that its limit and its disk allow, if `streams` were asked for by a lead.
  std::optional<uint64_t> unread_room;
  /// For a lead. It is no older than `generator`.
  UserLoads users;
  SG_FIELDS(streams, progress, generator, cores, cpu_seconds, unread_room, users)
};

// Only nodes may ask these.

/// From a node's own generator, ten times a second. `GeneratorView`.
struct GeneratorPoll {
  uint64_t revision = 0;  ///< Of the last `JobCatalog` that it got.
  GeneratorReport report;
  Blob for_lead;
  int64_t made_at_ns = 0;  ///< By the machine's monotonic clock.
  SG_FIELDS(revision, report, for_lead, made_at_ns)
};

/// The part of the catalog that a generator needs.
struct JobCatalog {
  uint64_t revision = 0;
  std::map<NodeId, Member> members;
  JobRecords jobs;                    ///< Those that haven't ended.
  std::vector<StreamRecord> streams;  ///< The active runs' that are placed on this node.
  std::map<RunTag, uint32_t> stream_counts;
  std::vector<StreamId> orphans;  ///< The streams of runs that have ended.
  struct Share {
    uint32_t weight = 1;
    uint32_t free_streams = 0;
    uint32_t streams = UINT32_MAX;  ///< The limit, like the next.
    uint64_t unread_bytes = UINT64_MAX;
    double cores = 0;
    bool revoked = false;
    SG_FIELDS(weight, free_streams, streams, unread_bytes, cores, revoked)
  };
  std::map<std::string, Share> users;  ///< Those whom `jobs` name.
  double share_of_streams = 1;         ///< That each node holds.
  SG_FIELDS(revision, members, jobs, streams, stream_counts, orphans, users, share_of_streams)
};

struct GeneratorView {
  std::optional<JobCatalog> catalog;  ///< If it has changed.
  bool following = false;             ///< The node hears etcd.
  /// One of a lower id holds this node, or the generator has only just been started again.
  bool has_better_lead = false;
  bool has_other_lead = false;
  std::vector<StreamSighting> streams;
  JobsProgress progress;  ///< If it has changed.
  std::vector<Blob> from_lead;
  SG_FIELDS(catalog, following, has_better_lead, has_other_lead, streams, progress, from_lead)
};

/// `LeadReply`.
struct LeadVisit {
  NodeId from = 0;
  SurveyJobs survey;
  JobsProgress progress;
  Blob for_generator;
  /// It can act, and so turns other leads away.
  bool holds = true;
  SG_FIELDS(from, survey, progress, for_generator, holds)
};

struct LeadReply {
  bool accepted = false;  ///< No other lead holds the node. If one does, no mail has changed hands.
  JobSurvey survey;
  std::vector<Blob> from_generator;
  SG_FIELDS(accepted, survey, from_generator)
};

using JobRequest = std::variant<PutJobPiece, GetJobPiece, SurveyJobs, GeneratorPoll, LeadVisit>;

/// What a node tells its generator, in a file.
struct GeneratorSetup {
  std::string cluster;
  std::vector<Member> nodes;
  uint32_t replicas = 0;
  std::string credentials;
  NodeId self = 0;
  uint32_t cores = 0;
  std::string data_dir;
  SG_FIELDS(cluster, nodes, replicas, credentials, self, cores, data_dir)
};

}  // namespace seamgrid
