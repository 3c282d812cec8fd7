#pragma once

#include <optional>
#include <vector>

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

/// A flat model's rounds.
struct RoundContents {
  std::vector<uint64_t> contents;  ///< By round. Rounds are alike if these are equal.
  uint32_t reach = 1;              ///< No round refers to one that is further away. At least 1.
};

// A folding keeps `reach` rounds of the repeating run in even its shortest shot. So any `reach` + 1
// successive rounds of any of its shots also follow each other in the flat model, and fit together.

/// The folding with the shortest period, head and tail whose body repeats the steady rounds. The period
/// divides their count, or is a multiple of it. Nothing if too few passes were kept to show one twice.
std::optional<Folding> fold_around(const RoundContents& rounds, const SteadyRounds& steady);
/// The folding with the fewest slots, of those whose body occurs twice or more.
Folding fold_anywhere(const RoundContents& rounds);
/// Whether `fold_anywhere` would give a whole shot another folding that is no longer. `folding` fits the
/// sampled `rounds`, which omit some of the shot's periods.
bool folds_better_elsewhere(const RoundContents& rounds, const Folding& folding, Round shot_length);

}  // namespace seamgrid
