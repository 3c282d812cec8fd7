#include "decode/leaks.h"

#include "model/free_paths.h"
#include "model/hubs.h"
#include "model/revised.h"

namespace seamgrid {

bool matches_by_costs(const Model& model, Rule rule) {
  return rule == Rule::kMatching || matches_by_costs(model);
}

bool has_leak(const Model& model, Round first, Round shot_length, Shifts shifts, uint32_t edges) {
  if (model.version() != kRevisedVersion || model.steering() == Steering::kWeightsAndSlot) return false;
  FreePaths paths(/*for_meeting=*/0);  // So a look at a few rounds can rule a leak out.
  for (Round round = first; const std::span<const uint32_t> items : shifts) {
    const RoundKind& kind = model.kind(round, shot_length);
    for (const uint32_t item : items) {
      if (shifted_edge(item) >= kind.first_absent()) break;
      const Edge& edge = kind.edges[shifted_edge(item)];
      const int shift = shift_of(item, /*is_guided=*/false);
      if (edge.weight + shift <= kNearlyFree && shift < 0) paths.add(edge);
    }
    if (paths.end_round(kind) == edges) return true;
    if (++round == shot_length) round = 0;
  }
  return false;
}

bool trials_vote(const Model& model) { return !matches_by_costs(model); }

}  // namespace seamgrid
