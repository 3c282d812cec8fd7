#include "decode/kernel/partner_lists.h"

#include "decode/kernel/tables.h"

namespace seamgrid::kernel {

uint32_t PartnerLists::add(const Succession& kinds, EdgeIndex first, EdgeIndex end) {
  const RoundKind& kind = kinds_[kinds.kind];
  const uint32_t by_offset[] = {kinds.before, kinds.kind, kinds.after};
  const size_t group = starts.size() - 1;
  const size_t first_partner = steps.size();
  key_.clear();
  for (EdgeIndex e = first; e < first + kPlaceEdges; e++) {
    for (uint32_t p = e < end ? kind.first_partner[e] : 0; e < end && p < kind.first_partner[e + 1]; p++) {
      const Partner& partner = kind.partners[p];
      const EdgeId id = places_.of_edge[by_offset[partner.round_offset + 1]][partner.edge];
      steps.push_back(partner.round_offset * places_.count * kPlaceEdges + id -
                      places_.of_edge[kinds.kind][e]);
      discounts.push_back(discount_for(partner.weight) |
                          (id >= places_.second_part * kPlaceEdges ? kInSecondPart : 0));
      const uint32_t words[] = {e - first, steps.back(), discounts.back()};
      key_.append(reinterpret_cast<const char*>(words), sizeof words);
    }
    starts.push_back(steps.size());
  }
  const auto [entry, is_new] = groups_.try_emplace(key_, group);
  if (!is_new) {
    starts.resize(group + 1);
    steps.resize(first_partner);
    discounts.resize(first_partner);
  }
  return entry->second;
}

}  // namespace seamgrid::kernel
