#pragma once

#include "rounds/samples/format.h"
#include "sweep/run/run.h"

namespace seamgrid {

/// Which shots with logical errors a run saves.
struct FailureSaving {
  size_t per_point = 0;
  std::string format = "dets";  ///< One of Stim's, and the files' extension.

  /// Throws `Error` if the format can't be used.
  SampleFormat sample_format() const;
};

/// Draws the streams' failed shots again, and writes each point's to a file in `directory`, with their true
/// observables appended. A file is named for the start of its point's `strong_id`, and the run.
void save_failed_shots(const std::vector<NamedPlan>& plans, const RunOutcome& outcome,
                       const FailureSaving& saving, const Path& directory, uint32_t run);

}  // namespace seamgrid
