#include "decode/leaks.h"

#include <map>
#include <utility>

#include "model/hubs.h"
#include "model/revised.h"

namespace seamgrid {

bool has_leak(const Model& model, Round first, Round shot_length, Shifts shifts, uint32_t edges) {
  if (model.version() != kRevisedVersion || model.steering() == Steering::kWeightsAndSlot) return false;
  std::map<DetectorIndex, uint32_t> ending_at;
  for (Round round = first; const std::span<const uint32_t> items : shifts) {
    const std::map<DetectorIndex, uint32_t> before = std::exchange(ending_at, {});
    const RoundKind& kind = model.kind(round, shot_length);
    for (const uint32_t item : items) {
      if (shifted_edge(item) >= kind.first_absent()) break;
      const Edge& edge = kind.edges[shifted_edge(item)];
      const int shift = shift_of(item, /*is_guided=*/false);
      if (edge.weight + shift > kNearlyFree || shift >= 0 || edge.far != Far::kNextRound) continue;
      const auto earlier = before.find(edge.from);
      uint32_t& length = ending_at[edge.to];
      length = std::max(length, earlier == before.end() ? 1 : earlier->second + 1);
      if (length == edges) return true;
    }
    if (++round == shot_length) round = 0;
  }
  return false;
}

bool has_trials(Rule rule, const Model& model) { return rule == Rule::kEnsemble && !matches_by_costs(model); }

}  // namespace seamgrid
