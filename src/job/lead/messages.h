#pragma once

// The mail between a lead and the generators. Variants and structs may only grow at their ends.

#include "job/job_plan.h"
#include "job/progress_news.h"
#include "protocol/job_news.h"
#include "sweep/leases/range_lease.h"

namespace seamgrid {

/// The one failure to load a run that no other machine can make up for.
constexpr const char* kFilesAreLost = "no node has its files any more";

/// By a run's plan, or if that doesn't say, by its models.
struct RunNeeds {
  RunRoom room;
  std::vector<StreamSizes> sizes;  ///< By entry.
  SG_FIELDS(room, sizes)
};

/// Why a generator keeps letting a stream go, for trouble of its own.
struct StreamFailure {
  std::string reason;
  std::vector<NodeId> replicas;
  SG_FIELDS(reason, replicas)
};

/// What a generator says of one active run.
struct RunReport {
  bool is_ready = false;  ///< It knows the run's needs, and can count its unlogged points.
  uint32_t open_streams = 0;
  std::string failure;            ///< Why it couldn't load its devices, when it last tried.
  std::optional<RunNeeds> needs;  ///< Only if the visit `wants_needs`.
  std::map<uint32_t, StreamFailure> stream_failures;  ///< By index.
  bool is_loading = false;                            ///< It lacks the device of one of its node's streams.
  Round backlog = 0;                                  ///< See `RunPace`, for the next too.
  double lag_ms = 0;
  std::vector<StreamId> lost_streams;                ///< See `Share`.
  bool is_unable = false;                            ///< If it lacks any device, it isn't worth waiting for.
  std::map<std::string, std::string> lacks_of_room;  ///< See `Share`.
  SG_FIELDS(is_ready, open_streams, failure, needs, stream_failures, is_loading, backlog, lag_ms,
            lost_streams, is_unable, lacks_of_room)
};

/// What a generator says of itself and its node.
struct GeneratorReport {
  std::map<RunTag, RunReport> runs;
  /// Invariant: it counts all streams that were opened before any run that `is_ready` left the queue.
  NodeLoad load;
  uint64_t unread_room = 0;   ///< See `HostNews`.
  double cpu_seconds = 0;     ///< Without its ranges'.
  bool is_slow = false;       ///< See `NodeReport`.
  bool is_witness = false;    ///< See `GeneratorSetup`.
  uint32_t split_method = 1;  ///< `kSplitMethod`, which only 0.4.0 reads.
  std::vector<NodeId> found;  ///< Those of `Visit::sought` that it reaches.
  SG_FIELDS(runs, load, unread_room, cpu_seconds, is_slow, is_witness, split_method, found)
};

/// From a lead, which has one under way to each generator at most. It is answered with `VisitReply`.
struct Visit {
  struct Run {
    uint64_t heard = 0;  ///< The last `VisitReply::Run::until`.
    /// After each count: the times, and those of the generator's own points that have changed.
    std::optional<ProgressNews> progress;
    bool wants_needs = false;
    SG_FIELDS(heard, progress, wants_needs)
  };

  uint64_t lead = 0;  ///< Random, for one spell of leading.
  uint64_t number = 0;
  uint64_t follower = 0;       ///< As in the last reply. For any other, nothing has been heard.
  bool holds = true;           ///< It can act, and so turns other leads away.
  std::map<RunTag, Run> runs;  ///< Those whose plans it has.
  std::vector<RangeLease> leases;
  std::vector<NodeId> sought;  ///< Absent, while a run's end waits for replicas.
  bool has_majority = true;
  uint32_t split_method = 1;  ///< `kSplitMethod`, which only 0.4.0 reads.
  SG_FIELDS(lead, number, follower, holds, runs, leases, sought, has_majority, split_method)
};

struct VisitReply {
  /// What has changed since `Visit::Run::heard`, but for what this lead has told.
  struct Run {
    uint64_t until = 0;
    std::vector<StreamSighting> streams;  ///< With their tallies.
    ProgressNews progress;
    SG_FIELDS(until, streams, progress)
  };

  uint64_t lead = 0;  ///< As in the visit, like the next.
  uint64_t number = 0;
  uint64_t follower = 0;  ///< Random. With a new one, the generator may have forgotten all that it was told.
  bool accepted = false;  ///< No other lead holds it. If one does, no leases or results have changed hands.
  bool has_more = false;
  GeneratorReport report;
  std::map<RunTag, Run> runs;  ///< Those of the visit that it knows. It has taken no progress of the others.
  std::vector<RangeResult> results;
  SG_FIELDS(lead, number, follower, accepted, has_more, report, runs, results)
};

/// From a generator that hears no lead, to another. It is answered with `RelayedCounts`.
struct CountsWanted {
  RunTag run = 0;
  SG_FIELDS(run)
};

struct RelayedCounts {
  RunTag run = 0;
  ProgressNews progress;  ///< Without tallies, so it is never saved.
  SG_FIELDS(run, progress)
};

using ToFollower = std::variant<Visit, CountsWanted, RelayedCounts>;

}  // namespace seamgrid
