#pragma once

// The work of `seamgrid predict` and `seamgrid count_mistakes`.

#include "base/clock.h"
#include "offline/file_decoder.h"

namespace seamgrid {

struct FileTiming {
  uint64_t shots = 0;
  Duration elapsed{};  ///< Reading, decoding and using the shots, but not compiling the model.
};

/// Writes each shot's predicted observables. An empty `out` is standard output.
FileTiming predict_file(const FileOptions& options, const Path& out, SampleFormat out_format);

struct MistakeCount : FileTiming {
  uint64_t mistakes = 0;  ///< Shots with any observable predicted wrongly.
};

/// The true observables come from `observables_in` or, if that is empty, from the end of each shot.
MistakeCount count_mistakes(const FileOptions& options, const Path& observables_in,
                            SampleFormat observables_format);

}  // namespace seamgrid
