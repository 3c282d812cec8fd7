#include "decode/shifted_offers.h"

#include <climits>

namespace seamgrid {

const NamedOffers& ShiftedOffers::find(const KernelModel& model, const Slab& window, Shifts shifts,
                                       const HalfPass& pass, Kernel& kernel) {
  const kernel::State& state = kernel.state();
  offers_.clear(state);
  if (pass.guides == 0 || state.parts[index_of(pass.part)].defects.size == 0) return offers_;
  result_.clear();
  kernel.append_edges(0, window.begin, window.end, result_);
  mark_guides(model.model(), window, shifts, pass.guides);
  const kernel::Tables& tables = model.kernel_tables();
  if (window.begin != 0) {
    const kernel::RoundTables& before = tables.round(window.begin - 1, window.shot_length);
    add_round(tables, {&before, state.rounds[0].first_layer - before.layers},
              model.model().kind(window.begin - 1, window.shot_length), -1, {}, pass.part);
  }
  for (size_t r = 0; r < window.rounds(); r++)
    add_round(tables, state.rounds[r], *kinds_[r], static_cast<int64_t>(r), shifts[r], pass.part);
  return offers_;
}

void ShiftedOffers::mark_guides(const Model& model, const Slab& window, Shifts shifts, PartSet guides) {
  kinds_.clear();
  first_edges_.clear();
  shift_if_guiding_.clear();
  const Round length = window.shot_length;
  for (size_t r = 0; r < window.rounds(); r++) {
    const RoundKind& kind =
        model.kind(length == kEndless ? window.begin + r : (window.begin + r) % length, length);
    const size_t first = first_edges_.emplace_back(shift_if_guiding_.size());
    kinds_.push_back(&kind);
    shift_if_guiding_.resize(first + kind.edges.size(), kNoGuide);
    for (const EdgeIndex e : result_[r]) {
      if ((guides & bit_of(kind.edges[e].part)) != 0)
        shift_if_guiding_[first + e] = static_cast<int8_t>(shift_of_edge(shifts[r], e, /*is_guided=*/false));
    }
  }
}

void ShiftedOffers::add_round(const kernel::Tables& tables, const kernel::BatchRound& place,
                              const RoundKind& kind, int64_t round, std::span<const uint32_t> items,
                              Part part) {
  const EdgeIndex end = kind.vertex_edges[kind.part_starts[index_of(part) + 1]];
  for (EdgeIndex e = kind.vertex_edges[kind.part_starts[index_of(part)]]; e < end; e++) {
    int least = INT_MAX;
    for (uint32_t index = kind.first_backer[e]; index < kind.first_backer[e + 1]; index++) {
      const Backer& backer = kind.backers[index];
      const size_t its_round = round + backer.round_offset;  // One before the window wraps around.
      if (its_round >= kinds_.size()) continue;
      const int8_t shift = shift_if_guiding_[first_edges_[its_round] + backer.edge];
      if (shift != kNoGuide)
        least = std::min<int>(least, backer.offer - shift + shift_of_offer(items, kind, index));
    }
    if (least != INT_MAX) offers_.set(tables, place, e, std::clamp<int>(least, kMinWeight, kMaxWeight));
  }
}

}  // namespace seamgrid
