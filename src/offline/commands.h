#pragma once

// The work of `seamgrid predict` and `seamgrid count_mistakes`.

#include "base/clock.h"
#include "offline/file_decoder.h"

namespace seamgrid {

/// Writes each shot's predicted observables. An empty `out` is standard output.
void predict_file(const FileOptions& options, const Path& out, SampleFormat out_format);

struct MistakeCount {
  uint64_t mistakes = 0;  ///< Shots with any observable predicted wrongly.
  uint64_t shots = 0;
  Duration elapsed{};  ///< Reading, decoding and comparing, but not compiling the model.
};

/// The true observables come from `observables_in` or, if that is empty, from the end of each shot.
MistakeCount count_mistakes(const FileOptions& options, const Path& observables_in,
                            SampleFormat observables_format);

}  // namespace seamgrid
