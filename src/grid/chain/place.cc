#include "grid/chain/place.h"

#include "grid/chain/chain.h"

namespace seamgrid::chain {
namespace {

/// From so many times its least rounds, a slice gains more by pairing in one sweep than a wider halo costs.
constexpr uint32_t kThickSlice = 32;

}  // namespace

Place::Place(const Model& model, const Split& window, BoxIndex box) : has_scout(window.leg.has_scout()) {
  const Leg& leg = window.leg;
  chains = window.shape.x == 2 && leg.is_whole() && has_independent_parts(model, window.rule) ? 2 : 1;
  chain = box % chains;
  const uint64_t rounds = window.slab.rounds() - leg.begin;
  const uint64_t kept = has_scout ? leg.end - leg.begin : rounds;
  // Both sides of a cut must pair alike, whichever legs they are in.
  halo = leg.is_whole() ? least_slice_rounds(model) : least_leg_rounds(model);
  SG_CHECK(leg.is_whole() || (kept >= halo && kept + (has_scout ? halo : 0) <= rounds));
  const uint32_t boxes = std::clamp<uint64_t>(kept / halo, 1, window.shape.units() / chains);
  is_thick = !leg.is_whole() || always_pairs_alone(model) || rounds / boxes >= kThickSlice * halo;
  if (is_thick) halo = least_leg_rounds(model);
  slices = boxes + (has_scout ? 1 : 0);
  slice = box == kScout ? boxes : box / chains < boxes ? box / chains : std::max(box / chains, slices);

  // Each slice has its least rounds, and a share of the rest. Twins go at the pace of the slower.
  const auto speed_before = [&](uint32_t end) {
    uint64_t sum = 0;
    for (uint32_t each = 0; each < end; each++)
      sum += window.speeds.empty() ? 1 : std::ranges::min(window.speeds.subspan(each * chains, chains));
    return sum;
  };
  const uint64_t least = std::min<uint64_t>(halo, rounds);
  const auto start = [&](uint32_t of) -> uint32_t {
    if (of >= boxes) return leg.begin + kept;
    const uint64_t speed = speed_before(of);
    uint64_t share = (rounds - boxes * least) * speed / speed_before(boxes);
    // The scout's rounds count as the last box's, as far as they fit its share.
    if (has_scout && of != 0)
      share = std::min(share, (kept - boxes * least) * speed / speed_before(boxes - 1));
    return leg.begin + of * least + share;
  };
  own = {start(slice), box == kScout ? static_cast<uint32_t>(window.slab.rounds()) : start(slice + 1)};
  input = {own.begin - (has_cut(kEarlier) ? halo : 0), own.end + (has_cut(kLater) ? halo : 0)};
}

}  // namespace seamgrid::chain
