#pragma once

#include "sweep/results/out_directory.h"

namespace seamgrid {

/// The runs of a results directory that a job goes on from. The job's runs are numbered after them, so they
/// draw new noise, and count their shots towards the stop rules. It has all but their reports and failed
/// shots, so the job can be fetched though that directory is lost.
struct PriorRuns {
  std::vector<std::string> records;    ///< Each run's, from run.json.
  std::vector<std::string> workloads;  ///< The text of each run's workload.
  std::string tallies;                 ///< Like tallies.json, without others' rows or open streams.
  SG_FIELDS(records, workloads, tallies)

  /// Throws `Error` if `results` has none, or can't be extended.
  static PriorRuns read(const Path& results);

  uint32_t count() const { return static_cast<uint32_t>(records.size()); }
  /// What they have counted, and which run counted it.
  Tallies counted() const;
  /// Whether `runs`, from a run.json, has no other run in the place of one of these.
  bool agree_with(const nlohmann::ordered_json& runs) const;
  /// Gives `out` and its tallies `into` what they lack of these runs. Throws `Error` if they have more.
  void write_to(OutDirectory& out, Tallies& into) const;
};

}  // namespace seamgrid
