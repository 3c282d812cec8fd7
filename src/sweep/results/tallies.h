#pragma once

#include <map>

#include "client/client.h"
#include "sweep/check/shot_span.h"
#include "sweep/results/failed_shots.h"
#include "sweep/results/point.h"

namespace seamgrid {

/// Of run.json, and of the tallies that a job stores, which don't say whose shots are whose.
constexpr int kResultsVersion = 2;
/// Of tallies.json. Earlier releases would take the labels off stats.csv, so they must refuse it.
constexpr int kTalliesVersion = 3;
/// Of a tallies.json that has estimates or comparisons, which earlier releases would drop.
constexpr int kEstimatesVersion = 4;

/// What sets one run apart from the others that it is added to.
struct RunIdentity {
  uint64_t seed = 0;
  uint32_t number = 1;  ///< Within its output directory.
  /// Random. It is in the names of the run's streams, and it is the name of its clients.
  std::string tag;
  std::string cluster;  ///< Its name, or "" if streams can't outlive the run, as on the sweep's own nodes.
  /// The inode of its output directory, which it locks. 0 for the first release's runs.
  uint64_t directory = 0;
  uint64_t lock = 0;  ///< `OutDirectory::lock_id`. 0 up to release 0.3.0.

  /// This place plus a round has the noise of place 0, from that round on.
  static constexpr uint64_t kWithinFirstPlace = uint64_t{1} << 32;
  /// Shots are added up only within a point, where the run's number and the stream's place differ.
  NoiseKey noise_key(const std::string& strong_id, uint64_t place) const;
  /// Names its shots in stats.csv. Runs that agree in it draw the same noise, so their shots can't be added.
  std::string label() const;
  /// The `number` in a `label`, or 0.
  static uint32_t number_in(std::string_view label);
};

/// Errors of one stream that are counted, but whose shots no file has yet. They can be found again.
struct OwedShots {
  std::string strong_id;
  uint64_t place = 0;
  uint64_t errors = 0;
  std::vector<ShotSpan> spans;  ///< They are the first errors of these. Empty if nothing says where they lie.
  Round if_length = 0;          ///< Unless it is 0, the spans hold only if shots have this length.
};

/// A run that may still have streams, or owes failed shots.
struct OpenRun {
  RunIdentity identity;
  uint32_t generator = 0;  ///< The version that drew its noise.
  FailureSaving failures;
  std::map<std::string, FailedShotsFile> failed_shots;  ///< By `strong_id`.
  std::vector<OwedShots> owed;
};

/// A stream that a run may have left on its cluster.
struct OpenStream {
  std::string run;  ///< Its tag. Invariant: a key of `Tallies::open_runs`.
  StreamName name;
  std::string strong_id;
  uint64_t place = 0;  ///< Among the run's streams of that point, or see `kWithinFirstPlace`.
  Tally counted;       ///< What the point's tally already holds of this stream.
};

/// What one run has counted for one point.
struct RunShots {
  Tally counted;
  /// That, when stats.csv was last brought up to date. It is what `sinter combine` may have added to others'.
  Tally listed;
};

/// A point's shots, by `RunIdentity::label`.
using OwnShots = std::map<std::string, RunShots>;

Tally sum_of(const OwnShots& own);
/// stats.csv has gained all that they have counted.
void note_listed(OwnShots& own);

/// All that has been counted in an output directory. It is saved whole, so no shot can be in it twice.
struct Tallies {
  std::map<std::string, SweepPoint> points;  ///< By `strong_id`.
  std::map<std::string, OpenRun> open_runs;  ///< By tag.
  std::vector<OpenStream> open_streams;
  /// By `strong_id`. Invariant in a directory: a point's tally is the sum of these, and of others' rows.
  std::map<std::string, OwnShots> own;
  /// By `strong_id`: others' rows of points that this lacks so far. It isn't stored.
  std::map<std::string, Tally> unclaimed;
  /// The number of the latest run that has added anything. Earlier releases leave it 0.
  uint32_t last_run = 0;

  const OwnShots& own_of(const std::string& strong_id) const;
  /// Makes each point's tally the sum of its own shots and of `others`, which is by `strong_id`.
  void add_up(const std::map<std::string, Tally>& others);
  /// Takes a job's count of all its runs up to `run`, and gives that one what the other runs don't account
  /// for. Points of which this has more stay, and it says if there are any.
  bool take_count(const RunIdentity& run, const Tallies& job);
  /// The same experiment under its id without a length, if that is another one and is here, or null.
  const SweepPoint* twin_of(const SweepPoint& point) const;
  /// Adds the points that are new, and marks as superseded any other that one of them replaces, or that has
  /// its labels. Their twins are as current as they are.
  void add_points(const std::vector<SweepPoint>& added_points);
  /// For another count of the same runs. Takes the points of which it has more shots, and says if it had any.
  bool keep_further(const Tallies& other);
  /// Adds the open runs of `other` that this lacks, with their streams.
  void add_open_runs(const Tallies& other);
  /// Brings a stream's part of its point up to `tally`. An older tally changes nothing.
  void count(OpenStream& stream, const Tally& tally);
  /// Forgets the open streams whose `gone`, by index, is set, and the runs that are left with none and owe
  /// nothing.
  void forget(const std::vector<bool>& gone);
};

/// The contents of tallies.json, but for its `version`.
nlohmann::json stored_form(const Tallies& tallies);
/// Reads any released version. Throws a JSON exception if it is damaged.
Tallies tallies_from(nlohmann::json stored);
/// Of a version before 3, by `strong_id`: the part of a point's tally that came as others' rows.
std::map<std::string, Tally> added_in(const nlohmann::json& stored);

}  // namespace seamgrid
