#include "rounds/steering.h"

#include "model/limits.h"
#include "model/revised.h"

namespace seamgrid {

static_assert(kMaxRoundDetectors + kMaxUnrolledRounds <= kFirstShiftItem);

SteeringCode::SteeringCode(const Model& model)
    : model_(model),
      first_slot_item_(std::ranges::max_element(model.kinds(), {}, &RoundKind::detectors)->detectors),
      before_(neighbours_before(model.backer_reach())),
      after_(neighbours_after(model.backer_reach())) {}

bool SteeringCode::has_neighbours(uint32_t slot) const {
  return slot >= before_ && uint64_t{slot} + after_ < model_.folding().head;
}

bool SteeringCode::are_empty(uint32_t first_slot, uint32_t count) const {
  return std::ranges::all_of(model_.slot_kinds().subspan(first_slot, count),
                             [&](uint32_t kind) { return model_.kinds()[kind].detectors == 0; });
}

bool SteeringCode::may_follow(uint32_t slot, uint32_t next) const {
  const std::span<const uint32_t> kinds = model_.slot_kinds();
  return has_neighbours(slot) && has_neighbours(next) &&
         (next == slot + 1 || std::ranges::equal(kinds.subspan(slot + 1 - before_, before_ + after_),
                                                 kinds.subspan(next - before_, before_ + after_)));
}

bool SteeringCode::read(RoundsView rounds, Round first, Round shot_length, SteeredRounds& out) const {
  out.defects.clear();
  out.slots.clear();
  out.shifts.clear();
  out.edge_shifts.clear();
  Round in_shot = first;
  for (size_t r = 0; r < rounds.rounds(); r++) {
    std::span<const uint32_t> items = rounds[r];
    const size_t defects =
        std::ranges::find_if(items, [&](uint32_t item) { return item >= first_slot_item_; }) - items.begin();
    out.defects.add_round(items.first(defects));
    items = items.subspan(defects);
    if (model_.steering() == Steering::kWeightsAndSlot) {
      const uint32_t slot = items.empty() ? 0 : items[0] - first_slot_item_;
      if (!(r == 0 ? has_neighbours(slot) : may_follow(out.slots.back(), slot)) ||
          (first + r == 0 && !are_empty(slot - before_, before_)) ||
          (first + r + 1 == shot_length && !are_empty(slot + 1, after_)))
        return false;
      out.slots.push_back(slot);
      items = items.subspan(1);
    }
    const uint32_t slot = out.slots.empty() ? model_.slot(in_shot, shot_length) : out.slots.back();
    const RoundKind& kind = model_.kinds()[model_.slot_kinds()[slot]];
    const uint64_t end = offer_item(kind, shifts_offers(model_) ? kind.backers.size() : 0, kLeastShift);
    if (!items.empty() && (items.front() < kFirstShiftItem || items.back() >= end)) return false;
    const auto is_zero = [&](uint32_t item) {
      return shift_of(item, false) == 0 &&
             (shifted_edge(item) >= kind.edges.size() || shift_of(item, true) == 0);
    };
    if (std::ranges::all_of(items, is_zero)) items = {};
    out.shifts.push_back(items);
    out.edge_shifts.emplace_back(items.begin(),
                                 std::ranges::lower_bound(items, kind.edges.size(), {}, shifted_edge));
    if (++in_shot == shot_length) in_shot = 0;
  }
  return true;
}

}  // namespace seamgrid
