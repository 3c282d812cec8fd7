#include "grid/settle_alone/window_rows.h"

#include <bit>

namespace seamgrid {

WindowRows::RoundMap::RoundMap(const kernel::Tables& tables, const kernel::RoundTables& round,
                               const RoundKind& kind)
    : names(kind.first_absent()) {
  constexpr DetectorIndex kNone = UINT32_MAX;
  for (size_t part = 0; part < kPartCount; part++)
    detectors[part].assign(size_t{round.layers} * tables.pitch[part], kNone);
  for (DetectorIndex detector = 0; detector < round.detectors; detector++) {
    const uint32_t site =
        tables.at<uint32_t>(round.sites)[detector] & ((uint64_t{1} << tables.site_bits) - 1);
    detectors[site % 4][site / 4] = detector;
  }
  for (size_t part = 0; part < kPartCount; part++) {
    DetectorIndex before = 0;
    for (DetectorIndex& detector : detectors[part]) before = detector = detector == kNone ? before : detector;

    for (uint32_t byte = 0; byte < detectors[part].size() * tables.plane_width(); byte++) {
      const uint32_t number = tables.at<uint32_t>(round.numbers[part])[byte];
      EdgeIndex edge = number >> 8;
      for (uint32_t bits = number & 0xFF; bits != 0; bits &= bits - 1) {
        const uint32_t bit = std::countr_zero(bits);
        names[edge++] = !tables.is_uniform ? 8 * byte + bit : 16 * byte + (bit == 0 ? 0 : 8 + bit);
      }
    }
  }
}

WindowRows::WindowRows(const kernel::State& state, const SlabGraph& graph)
    : pitch_(state.tables->pitch), round_of_layer_(state.layers) {
  uint32_t end = 0;
  for (uint32_t round = 0; round < state.round_count; round++) {
    const auto [tables, first_layer] = state.rounds[round];
    rounds_.push_back(
        {first_layer, &maps_.try_emplace(tables, *state.tables, *tables, graph.kind(round)).first->second});
    end = first_layer + tables->layers;
    std::fill(round_of_layer_.begin() + first_layer, round_of_layer_.begin() + end, round);
  }
  rounds_.push_back({end, nullptr});
}

}  // namespace seamgrid
