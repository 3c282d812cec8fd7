#pragma once

#include <random>

#include "decode/rule.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// A whole shot, or an open or closed part of it.
Slab random_slab(Round shot_length, std::mt19937_64& random);

/// Each detector fires with this chance, whether or not any errors explain that.
RoundLists random_defects(const Model& model, const Slab& slab, double chance, std::mt19937_64& random);

}  // namespace seamgrid
