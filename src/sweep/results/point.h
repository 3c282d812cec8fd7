#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "sweep/results/error_rate.h"
#include "sweep/run/stream_plan.h"

namespace seamgrid {

/// One row of a sweep's results: all shots of one user with one noise, shot length, rule and metadata.
struct SweepPoint {  // NOLINT(bugprone-exception-escape): the destructor of a JSON value allocates.
  /// Covers the noise, the model, the rule and its version, the window and the metadata, and never the seed.
  std::string strong_id;
  std::string rule;
  nlohmann::json metadata;
  Tally tally;
  /// Its name in stats.csv. Invariant: no two points of a directory agree in this and their metadata.
  std::string decoder;
  /// Another version of the program, or of Stim, counted it. It is kept, and gets no more shots from this
  /// one.
  bool superseded = false;
  /// All that `strong_id` covers but the metadata, as JSON, if its `noise_id` ends in a length. It tells
  /// which rows without that length are of the same circuit and windows.
  std::string experiment;
  /// Each `strong_id` that an earlier release may have given the same entry, with other noise or corrections.
  /// The newest is first. They aren't stored.
  std::vector<std::string> former_ids;
  std::string replaces;  ///< The first of those that the results have, if any. A job's plan stores it.
  /// If its rate is estimated. Invariant: it then has no shots, and never shares its id with a point that
  /// has.
  SplitTally split;
  /// For a file's rows, "REPEATS:STEPS", and perhaps ":vNEWEST_RULE", if run.json has an entry for it. It
  /// isn't stored.
  std::string measured_length;

  bool is_estimated() const;
  /// The `decoder` of results in format version 1. Later ones add the rule's version.
  std::string unversioned_decoder() const { return "seamgrid-" + rule; }
  ErrorRate rate() const;
  /// A tally of its shots, with the compared rules named as this release names them. 0.3.0 gave all a 2.
  Tally with_rivals_named(Tally counts) const;
  /// The same point as results have it whose `noise_id` doesn't end in the shot's length.
  SweepPoint without_length() const;
};

/// The version of the rules that last changed what this one does on such a model, with no shifts.
uint32_t deciding_version(Rule rule, const Model& model);

/// Such as "seamgrid-plain-2", with its `deciding_version`.
std::string decoder_name(Rule rule, const Model& model);

std::string strong_id_of(std::string_view experiment, const nlohmann::json& metadata);

/// The point that an entry's shots belong to, with an empty tally. `model_id` is `Model::id_without_rivals`
/// under the `deciding_version`.
SweepPoint point_of(const StreamEntry& entry, const SimulatedDevice& device, const std::string& model_id);

/// All that a point's id and labels take from its device.
struct DeviceName {
  std::string noise_id;
  std::string model_id;
  Windowing windowing;
  Round length = 0;
};

/// Those that any release may have given it, the newest first. `model_id` is that of its present model.
std::vector<DeviceName> all_names_of(const SimulatedDevice& device, const std::string& model_id);

/// For `SweepPoint::former_ids` of a file's point.
std::vector<std::string> former_ids_of(const SweepPoint& point, const StreamEntry& entry,
                                       const std::vector<DeviceName>& names);

}  // namespace seamgrid
