#pragma once

#include <map>

#include "base/file.h"
#include "client/client.h"
#include "sweep/results/point.h"

namespace seamgrid {

/// A stream that a run may have left on its cluster.
struct OpenStream {
  std::string cluster;  ///< Its name, or "" if the stream can't outlive the run, as on the sweep's own nodes.
  StreamName name;
  std::string strong_id;
  Tally counted;  ///< What the point's tally already holds of this stream.
};

/// All that has been counted in an output directory. It is saved whole, so no shot can be in it twice.
struct Tallies {
  std::map<std::string, SweepPoint> points;  ///< By `strong_id`.
  std::vector<OpenStream> open_streams;

  /// Brings a stream's part of its point up to `tally`. An older tally changes nothing.
  void count(OpenStream& stream, const Tally& tally);
};

/// A sweep's `--out`, which one process has at a time. Each file in it is replaced whole.
class OutDirectory {
 public:
  /// Creates it if need be. Throws `Error` if it is in use, or holds results that can't be extended.
  explicit OutDirectory(Path path);

  const Path& path() const { return path_; }
  Tallies read_tallies() const;
  /// Writes tallies.json, and stats.csv from it.
  void write_tallies(const Tallies& tallies) const;
  /// Adds a run to run.json with a copy of its workload, and returns its number, from 1. No number is given
  /// twice, even if the run is then killed.
  uint32_t add_run(nlohmann::ordered_json record, std::string_view workload) const;
  void write_report(const nlohmann::ordered_json& report) const;

 private:
  void write(const std::string& name, std::string_view text) const;
  /// Null if there is no such file.
  nlohmann::ordered_json read_json(const std::string& name) const;

  Path path_;
  Fd lock_;
};

/// The points with shots, in sinter's format.
std::string stats_csv(const Tallies& tallies);

}  // namespace seamgrid
