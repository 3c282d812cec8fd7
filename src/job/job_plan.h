#pragma once

#include "control/job_messages.h"
#include "job/prior_runs.h"
#include "sweep/leases/planned_point.h"
#include "sweep/plan.h"

namespace seamgrid {

/// Names how a plan's devices are stored, how their noise is drawn and how it is decoded, after the release
/// that fixed those. It doesn't follow the program's version, so jobs count on through an upgrade.
constexpr std::string_view kJobFormat = "0.2.0";

/// Of all the points of a run. Their numbers travel with its progress.
constexpr size_t kMostFailedShotsOfARun = 10000;

/// What one stream of an entry takes of a node.
struct StreamSizes {
  uint64_t reserved_bytes = 0;  ///< See `StreamRecord`, for the next too.
  uint64_t model_bytes = 0;
  uint64_t most_bytes = 0;  ///< That it must be able to hold.
  Round window_rounds = 0;  ///< So many may have to be saved before the first of them is corrected.
  SG_FIELDS(reserved_bytes, model_bytes, most_bytes, window_rounds)

  static StreamSizes of(const Model& model, Round shot_length);
};

/// The contents of `JobRun::plan`: a workload with its models built, so that nodes need no Python.
struct JobPlan {
  struct Entry {
    StreamEntry entry;
    uint32_t device = 0;
    Round shot_length = kEndless;
    bool unlogged = false;
    double shot_work = 0;  ///< If it is unlogged. See `work_of_shot`.
    // Its `SweepPoint`.
    std::string strong_id;
    std::string metadata;
    std::string decoder;
    std::string experiment;
    std::string replaces;
    uint32_t stream_microcores = 0;  ///< See `StreamRecord::expected_microcores`.
    std::optional<Striping> striping;
    SG_FIELDS(entry, device, shot_length, unlogged, shot_work, strong_id, metadata, decoder, experiment,
              replaces, stream_microcores, striping)

    /// In the catalog. A striped stream has a head and its substreams.
    uint64_t stream_count() const {
      return unlogged ? 0 : uint64_t{entry.count} * (striping ? striping->substreams + 1 : 1);
    }
  };
  /// `JobRun::devices` holds each one's `stored_form`, in this order.
  struct StoredDevice {
    uint64_t bytes = 0;
    std::string model_id;
    uint32_t model_version = 0;
    /// The piece that is its model, which is then no part of its `bytes`. A node's store links to that file.
    std::optional<uint32_t> model_piece;
    SG_FIELDS(bytes, model_id, model_version, model_piece)
  };

  std::string program{kJobFormat};  ///< See `mark_joint_rules`.
  uint64_t seed = 0;
  std::optional<double> seconds;
  std::string workload;  ///< The file's text.
  std::string record;    ///< For run.json.
  std::vector<Entry> entries;
  std::vector<StoredDevice> devices;
  /// By entry, so that streams can be placed before any node has their models. Whoever loads a device checks
  /// them. Earlier releases give none.
  std::vector<StreamSizes> sizes;
  FailureSaving failures;     ///< Of its unlogged points.
  uint32_t split_method = 1;  ///< That its points' ids stand for. See `kSplitMethod`.
  PriorRuns prior;            ///< The same in each run of a job.
  /// See `points_to_deal`. Empty while some node is of 0.4.0 or earlier, which would draw other noise.
  std::vector<std::string> dealt_points;
  SG_FIELDS(program, seed, seconds, workload, record, entries, devices, sizes, failures, split_method,
            dealt_points, prior)

  /// All generators must divide a point's shots alike, and those of 0.2.0 do it otherwise if its entries have
  /// different stop rules. This marks such a plan's `program`, so that they refuse it. One without the mark
  /// is divided as they do.
  void mark_joint_rules();
  bool has_joint_rules() const;
  /// `program`, without that mark.
  std::string format() const;

  /// The version that the plan is stored at. Older programs would ignore some of its keys, so they refuse it.
  ClusterVersion needs() const;

  /// Throws `Error` if it can't keep so many.
  void check_failures() const;

  std::set<Round> shot_lengths(size_t device) const;
  /// What `sizes` should be.
  std::vector<StreamSizes> measure(const std::function<const Model&(uint32_t device)>& model_of) const;
  RunRoom room(const std::string& owner, const std::vector<StreamSizes>& by_entry) const;
  /// The numbers of the pieces of `JobRun::devices` that hold these.
  std::set<uint64_t> pieces_of(const std::set<uint32_t>& wanted) const;
};

/// The contents of `JobRun::result`.
struct JobResult {
  std::string tallies;  ///< tallies.json, of all runs so far.
  std::string report;   ///< report.json, of this one.
  // `recover` may give an earlier run a fuller result, and these let this run be added to that instead.
  std::string basis;  ///< Names the earlier results that `tallies` has. "" in a result of 0.2.0.
  std::map<std::string, Tally> own;  ///< By `strong_id`: what this run has added.
  SG_FIELDS(tallies, report, basis, own)
};

/// For `JobResult::tallies`.
std::string stored_tallies(const Tallies& tallies);
/// For `JobRun::shots`.
uint64_t shots_and_split_runs(const Tallies& tallies);

/// Gives the whole of a file of a run. It may throw `Unavailable`.
using ReadJobFile = std::function<Blob(RunTag, const JobFile&)>;

/// What a run has to do. Whoever works it out gets the same, from the plan and the results of earlier runs.
/// Its streams and points have no devices.
struct PlannedRun {
  using Point = PlannedPoint;
  struct StreamPlace {
    uint32_t point = 0;
    uint32_t device = 0;
    /// Of a striped stream's head and substreams: the indices of the head, and of the first substream.
    uint32_t head = 0;
    uint32_t first_substream = 0;
  };

  /// Throws `Error` if the files make no sense.
  PlannedRun(const JobRecord& job, const JobRun& run, const ReadJobFile& read);

  /// The rounds that a stream's clock has called for at that age of the run, if its point has so many new
  /// errors.
  Round rounds_due(uint32_t index, Duration age, uint64_t errors) const;
  /// See `stagger_of`. A striped stream's parts share one.
  Duration stagger(uint32_t index) const;
  /// See `StreamRecord::expected_microcores`.
  uint32_t microcores(uint32_t index) const;
  /// What the catalog is asked to create.
  StreamRecord wanted_stream(uint32_t index) const;

  std::string job_id;
  std::string owner;
  RunTag tag;
  JobPlan plan;
  uint32_t number;            ///< In the results, where the plan's prior runs come first.
  std::string basis;          ///< See `JobResult`.
  Tallies earlier;            ///< With this run's points too.
  std::vector<Point> points;  ///< In the order in which the plan's entries first name them.
  /// The workload's, of which a striped one is its head. Then come the substreams of each head in turn.
  std::vector<NamedPlan> streams;
  uint32_t whole_streams = 0;  ///< How many are the workload's.
  std::vector<uint32_t> heads;
  std::vector<StreamPlace> places;  ///< As in `streams`, like the next.
  std::vector<uint32_t> entry_of;

 private:
  void add_substreams();
};

/// Both are stored with a format version and a checksum.
JobPlan read_plan(const JobRun& run, const ReadJobFile& read);
/// Its tallies are brought up to date with the results that the job's earlier runs have now.
JobResult read_result(const JobRecord& job, const JobRun& run, const ReadJobFile& read);

}  // namespace seamgrid
