#include "model/erasures.h"

#include "model/hubs.h"
#include "model/revised.h"

namespace seamgrid {
namespace {

bool has_backing_heralds(const Model& model) {
  if ((model.parts().present & bit_of(Part::kHeralds)) == 0) return false;
  const Round length = model.folding().slots() + model.folding().period;
  for (Round round = 0; round < length; round++) {
    for (const Backer& backer : model.kind(round, length).backers) {
      if (model.kind(round + backer.round_offset, length).edges[backer.edge].part == Part::kHeralds)
        return true;
    }
  }
  return false;
}

}  // namespace

Model with_erasures_if_needed(const Model& model, uint64_t scale) {
  if (has_dead_edges(model)) return under_erasure_version(model, scale);
  const bool needs_it = has_backing_heralds(model) || (!model.is_matched() && has_hubs(model));
  return needs_it ? under_erasure_version(model) : model;
}

}  // namespace seamgrid
