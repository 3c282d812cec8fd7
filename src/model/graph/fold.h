#pragma once

#include <optional>
#include <span>

#include "model/graph/layers.h"
#include "model/model.h"

namespace seamgrid {

/// Rounds of a flat model that its shortened loop's omitted passes would have repeated.
struct SteadyRounds {
  uint32_t begin;
  uint32_t count;
  uint64_t passes;  ///< Of the loop, that they span.
};

/// Nothing if too few passes were kept to show rounds that repeat.
std::optional<SteadyRounds> find_steady_rounds(const ShortenedLoop& loop, const Layers& layers);

// Rounds are alike if their `contents` are equal.

/// The folding with the shortest period, head and tail whose body repeats the steady rounds.
Folding fold_around(std::span<const uint64_t> contents, const SteadyRounds& steady);
/// The folding with the fewest slots, of those whose body occurs twice or more.
Folding fold_anywhere(std::span<const uint64_t> contents);

}  // namespace seamgrid
