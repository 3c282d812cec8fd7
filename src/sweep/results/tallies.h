#pragma once

#include <map>

#include "client/client.h"
#include "sweep/results/failed_shots.h"
#include "sweep/results/point.h"

namespace seamgrid {

/// Of tallies.json and run.json.
constexpr int kResultsVersion = 2;

/// What sets one run apart from the others that it is added to.
struct RunIdentity {
  uint64_t seed = 0;
  uint32_t number = 1;  ///< Within its output directory.
  /// Random. It is in the names of the run's streams, and it is the name of its clients.
  std::string tag;
  std::string cluster;  ///< Its name, or "" if streams can't outlive the run, as on the sweep's own nodes.
  /// The inode of its output directory, which it locks. 0 for the first release's runs.
  uint64_t directory = 0;

  /// Shots are added up only within a point, where the run's number and the stream's place differ.
  NoiseKey noise_key(const std::string& strong_id, uint32_t place) const;
};

/// A run that may still have streams.
struct OpenRun {
  RunIdentity identity;
  uint32_t generator = 0;  ///< The version that drew its noise.
  FailureSaving failures;
  std::map<std::string, FailedShotsFile> failed_shots;  ///< By `strong_id`.
};

/// A stream that a run may have left on its cluster.
struct OpenStream {
  std::string run;  ///< Its tag. Invariant: a key of `Tallies::open_runs`.
  StreamName name;
  std::string strong_id;
  uint32_t place = 0;  ///< Among the run's streams of that point.
  Tally counted;       ///< What the point's tally already holds of this stream.
};

/// How stats.csv stood when the tallies were saved, which tells others' rows in it from ours.
struct StatsMark {
  uint64_t inode = 0;                     ///< A copy has another.
  std::map<std::string, uint64_t> shots;  ///< By `strong_id`: what its rows had before that save.
};

/// All that has been counted in an output directory. It is saved whole, so no shot can be in it twice.
struct Tallies {
  std::map<std::string, SweepPoint> points;  ///< By `strong_id`.
  std::map<std::string, OpenRun> open_runs;  ///< By tag.
  std::vector<OpenStream> open_streams;
  std::map<std::string, Tally> added;  ///< By `strong_id`: the part of a point that came as others' rows.
  StatsMark stats;

  /// The same experiment under its id without a length, if that is another one and is here, or null.
  const SweepPoint* twin_of(const SweepPoint& point) const;
  /// Adds the points that are new, and marks as superseded any other that one of them replaces, or that has
  /// its labels. Their twins are as current as they are.
  void add_points(const std::vector<SweepPoint>& added_points);
  /// For another count of the same runs. Takes the points of which it has more shots, and says if it had any.
  bool keep_further(const Tallies& other);
  /// Adds the points of `other` that this lacks, with no shots.
  void make_room_for(const Tallies& other);
  /// Adds the open runs of `other` that this lacks, with their streams.
  void add_open_runs(const Tallies& other);
  /// Brings a stream's part of its point up to `tally`. An older tally changes nothing.
  void count(OpenStream& stream, const Tally& tally);
  /// Forgets the open streams whose `gone`, by index, is set, and the runs that are left with none.
  void forget(const std::vector<bool>& gone);
};

/// The contents of tallies.json, but for its `version`.
nlohmann::json stored_form(const Tallies& tallies);
/// Reads any released version. Throws a JSON exception if it is damaged.
Tallies tallies_from(nlohmann::json stored);

}  // namespace seamgrid
