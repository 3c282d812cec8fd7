#include "rounds/window_size.h"

#include <algorithm>

#include "model/revised.h"

namespace seamgrid {
namespace {

Round rounds_in(const Windowing& windowing, const Model& model) {
  return windowing.core == 0 ? model.source_length() : windowing.core + 2 * windowing.buffer;
}

}  // namespace

Round window_rounds(const Model& model) { return rounds_in(model.windowing(), model); }

uint64_t reserved_window_bytes(const Model& model) {
  return coded_bytes(model, rounds_in(undoubled_windowing(model), model));
}

uint64_t coded_bytes(const Model& model, Round rounds) {
  // Soft readout shifts a sixth of a surface code's edges, and up to half of a repetition code's.
  const double shifted = model.steering() == Steering::kWeights ? 0.6 : 0;
  double items = 0;
  for (const RoundKind& kind : model.kinds())
    items = std::max(items, expected_defects(kind) + shifted * kind.first_absent());
  constexpr double kBytesPerItem = 2;
  return static_cast<uint64_t>(std::min(rounds * (1 + items) * kBytesPerItem, 1e15));
}

}  // namespace seamgrid
