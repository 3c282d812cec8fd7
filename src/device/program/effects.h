#pragma once

#include "device/note.h"
#include "device/program/frames.h"

namespace seamgrid::device {

/// See frames.h.
struct Effect {
  uint32_t back = 0;  ///< How many blocks the error lies before that of the edge's round.
  BlockBits bits{};
  auto operator<=>(const Effect&) const = default;
};

struct Effects {
  std::vector<Effect> distinct{Effect{}};
  std::vector<std::vector<uint32_t>> of_edges;  ///< By slot and edge: a place in `distinct`.
  /// The same, to suit split errors too. Rounds note where that differs, so stored ones keep their outcomes.
  std::vector<std::vector<uint32_t>> best_of_edges;
  /// By block and own observable: the last round with an edge that can change it under any noise, from the
  /// block's first.
  std::vector<std::vector<uint32_t>> last_rounds;
  std::vector<BlockBits> constants;  ///< By block: what its likely errors without detectors flip.
};

/// Each edge gets the effect that its errors are likeliest to have. Throws `Error` if one has none nearby.
Effects find_effects(const CompiledCover& compiled, const Frames& frames);
/// By slot: the edges whose best effects `now` flip other things than the first's `of_edges`.
std::vector<std::vector<EdgeChange>> find_changes(const Cover& cover, const Frames& frames,
                                                  const Effects& first, const Effects& now);

}  // namespace seamgrid::device
