#pragma once

#include <map>
#include <vector>

#include "decode/kernel/state.h"
#include "grid/settle_alone/slab_graph.h"

namespace seamgrid {

/// Translates between the model's detectors and edges, and the kernel's positions and names, for a batch of
/// one window. Those are the same in every unit, so messages use them.
class WindowRows {
 public:
  /// `state` has the window of `graph`.
  WindowRows(const kernel::State& state, const SlabGraph& graph);

  /// For a position in the window. Padding counts as the row before it.
  SlabVertex vertex_at(Part part, uint32_t position) const {
    const uint32_t round = round_of_layer_[position / pitch_[index_of(part)]];
    return {round, detectors(part, round)[position - first_position(part, round)]};
  }
  /// By place.
  std::span<const DetectorIndex> detectors(Part part, uint32_t round) const {
    return rounds_[round].map->detectors[index_of(part)];
  }
  /// `round` may be the window's end.
  uint32_t first_position(Part part, uint32_t round) const {
    return rounds_[round].first_layer * pitch_[index_of(part)];
  }
  /// The lesser name of an edge of this part.
  uint32_t name_of(Part part, SlabEdge edge) const {
    return 16 * first_position(part, edge.round) + rounds_[edge.round].map->names[edge.edge];
  }

 private:
  struct RoundMap {
    RoundMap(const kernel::Tables& tables, const kernel::RoundTables& round, const RoundKind& kind);

    std::array<std::vector<DetectorIndex>, kPartCount> detectors;  ///< By place.
    std::vector<uint32_t> names;  ///< By edge, from the round's first position.
  };
  struct RoundPlace {
    uint32_t first_layer;
    const RoundMap* map;
  };

  std::array<uint32_t, kPartCount> pitch_;
  std::map<const kernel::RoundTables*, RoundMap> maps_;
  std::vector<RoundPlace> rounds_;
  std::vector<uint32_t> round_of_layer_;
};

}  // namespace seamgrid
