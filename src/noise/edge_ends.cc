#include "noise/edge_ends.h"

#include <algorithm>
#include <bit>

#include "noise/noise_table.h"

namespace seamgrid {

EdgeEnds::EdgeEnds(const Model& model) {
  for (const RoundKind& kind : model.kinds())
    detector_bits = std::max<uint32_t>(detector_bits, std::bit_width(kind.detectors));
  const uint32_t end_bits = 2 * detector_bits + 1;
  if (end_bits + model.observable_count() > 32) return;
  for (const RoundKind& kind : model.kinds()) {
    std::vector<uint32_t> words;
    words.reserve(kind.edges.size());
    for (const Edge& edge : kind.edges) {
      const uint32_t observables = edge.observables == 0 ? 0 : model.observables(edge.observables)[0];
      words.push_back(edge.from | far_end(edge) << detector_bits | observables << end_bits);
    }
    packed.push_back(blob_of(words));
  }
}

}  // namespace seamgrid
