#include "rounds/window_size.h"

#include <algorithm>

namespace seamgrid {

Round window_rounds(const Model& model) {
  const Windowing& windowing = model.windowing();
  return windowing.core == 0 ? model.source_length() : windowing.core + 2 * windowing.buffer;
}

uint64_t coded_bytes(const Model& model, Round rounds) {
  double defects = 0;
  for (const RoundKind& kind : model.kinds()) defects = std::max(defects, expected_defects(kind));
  constexpr double kBytesPerDefect = 2;
  return static_cast<uint64_t>(std::min(rounds * (1 + defects) * kBytesPerDefect, 1e15));
}

}  // namespace seamgrid
