#include "decode/slabs.testing.h"

namespace seamgrid {

RoundLists random_defects(const Model& model, const Slab& slab, double chance, std::mt19937_64& random) {
  RoundLists defects;
  for (Round round = slab.begin; round < slab.end; round++) {
    for (DetectorIndex detector = 0; detector < model.kind(round, slab.shot_length).detectors; detector++) {
      if (std::bernoulli_distribution(chance)(random)) defects.items.push_back(detector);
    }
    defects.end_round();
  }
  return defects;
}

Slab random_slab(Round shot_length, std::mt19937_64& random) {
  if (random() % 3 == 0) return {shot_length, 0, shot_length};
  const Round begin = random() % shot_length;
  return {shot_length, begin, begin + 1 + random() % (shot_length - begin),
          random() % 3 == 0 ? Sides::kClosed : Sides::kOpen};
}

}  // namespace seamgrid
