#pragma once

#include <string_view>

#include "base/file.h"
#include "model/axes.h"
#include "model/model.h"
#include "model/noise.h"

namespace seamgrid {

/// Raised whenever some text compiles to other bytes than before.
constexpr uint32_t kCompilerRevision = 9;

struct NoisyModel {
  Model model;
  Noise noise;
  /// What the compiler's earlier editions make of the text, where that may differ. The newest is first.
  std::vector<NoisyModel> earlier;
  std::vector<Axis> axes;  ///< By these a user's count of rounds can be checked.
};

// These compile the text of a Stim detector error model, without unrolling its loops. They throw `Error`,
// naming `source_name`, the line and the cause.
Model compile_model(std::string_view dem, std::string_view source_name);
NoisyModel compile_noisy_model(std::string_view dem, std::string_view source_name);
/// For a device whose noise comes from elsewhere: the model is `compile_model`'s, and the noise is empty.
NoisyModel compile_without_noise(std::string_view dem, std::string_view source_name);

/// Reads the text from a file or a pipe.
Model compile_model_file(const Path& path);
/// What that compiles. It may be a mapping of the file.
Blob read_dem_file(const Path& path);

}  // namespace seamgrid
