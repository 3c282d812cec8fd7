#include "model/limits.h"
#include "model/ratios.h"
#include "model/validate/checks.h"

namespace seamgrid::validation {

void check_version_3(const Model& model) {
  if (model.windowing() != Windowing{})
    throw Error(
        "a graph with far-spread weights is decoded whole: for windows, give it as a detector error model");
  const RoundKind& kind = model.kinds()[0];
  require(model.folding() == Folding{.head = 1} && kind.first_absent() == 0 &&
              kind.edges.size() <= kMaxUnrolledTargets,
          "it is not one round of edges with ratios");
  require(model.steering() == Steering::kNone, "its rounds can't be steered");
  const auto is_ratio = [](uint32_t stored) {
    return stored == kStoredZero || (ratio_of(stored) >= 1 && ratio_of(stored) <= kMaxRatio);
  };
  for (const uint32_t stored : kind.absent_weights)
    require(stored == 0 || is_ratio(stored), "an edge's ratio is out of range");
  for (const Rival& rival : kind.rivals)
    require(rival.edge < kind.edges.size() && is_ratio(rival.weight), "a rival is out of range");
}

}  // namespace seamgrid::validation
