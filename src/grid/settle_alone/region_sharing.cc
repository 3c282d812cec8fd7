// The facts that a unit tells its neighbours.

#include "decode/interruption.h"
#include "grid/settle_alone/region.h"

namespace seamgrid {

void Region::tell(BoxMask boxes, BoxMask& told, const Fact& fact, Mail& mail) const {
  box_.for_each_box(boxes & ~told, [&](BoxIndex to) { put(mail[to], fact); });
  told |= boxes;
}

void Region::share_pieces(Mail& mail) {
  allow_interruption(Pause::kBetweenSteps);
  const kernel::State& state = *state_;
  for (Piece& piece : pieces_)
    piece.shared_with = (piece.meeting & box_.self()) != 0 ? piece.meeting & ~box_.self() : 0;
  // Owner n has row n. The first guess may have had defects that are now dropped.
  std::vector<BoxMask*> told(state.owners.size);
  for (uint32_t owner = 1; owner < state.owners.size; owner++) {
    const auto single = singles_.find(state.awake.position[owner]);
    if (single != singles_.end()) pieces_[piece_of_[owner]].shared_with |= *(told[owner] = &single->second);
  }
  for (const uint32_t name : state.erased) {
    if (const auto fact = erased_.find(name); fact != erased_.end())
      pieces_[piece_of_edge(name)].shared_with |= fact->second;
  }
  for (const uint32_t name : state.erased) {
    if (const auto fact = erased_.find(name); fact != erased_.end())
      tell(pieces_[piece_of_edge(name)].shared_with, fact->second, {Fact::kErased, name}, mail);
  }
  for (uint32_t owner = 1; owner < state.owners.size; owner++) {
    if (told[owner] != nullptr)
      tell(pieces_[piece_of_[owner]].shared_with, *told[owner], {Fact::kSingle, state.awake.position[owner]},
           mail);
  }
  for (const auto& [place, owner] : woken_couples_) {
    const BoxMask boxes = pieces_[piece_of_[owner]].shared_with;
    if (boxes == 0) continue;
    auto& [name, upper, cells, its_told] = couples_[place];
    tell(boxes & ~box_.knowing(vertex_at(name / 16)) & ~box_.knowing(vertex_at(upper)), its_told,
         {Fact::kCouple, name, cells}, mail);
  }
  for (size_t row = 1; pass_.guides != 0 && row < state.awake.size; row++) {
    if (piece_of_row(row).shared_with == 0) continue;
    const SlabVertex vertex = vertex_at(state.awake.position[row]);
    if (const BoxMask boxes = piece_of_row(row).shared_with & ~box_.knowing(vertex))
      share_backers(vertex, boxes, mail);
  }
}

void Region::share_backers(SlabVertex vertex, BoxMask boxes, Mail& mail) {
  box_.graph().for_each_backer(vertex, [&](SlabEdge backer) {
    const Part part = box_.graph().kind(backer.round).edges[backer.edge].part;
    if ((pass_.guides & bit_of(part)) == 0) return;
    const uint32_t name = rows_->name_of(part, backer);
    const size_t bit = kernel::plane_bit(state_->tables->is_uniform, name);
    if ((state_->parts[index_of(part)].plane[bit / 8] >> bit % 8 & 1) == 0) return;
    tell(boxes, guides_[index_of(part)].at(name), {static_cast<uint32_t>(index_of(part)), name}, mail);
  });
}

void Region::hear_pieces(BoxIndex from, MessageReader message) {
  const BoxMask sender = box_.mask_of(from);
  const auto learn = [&](auto& facts, uint32_t where) -> auto& {
    const auto [fact, is_new] = facts.try_emplace(where);
    has_new_facts_ |= is_new;
    return fact->second;
  };
  for (const auto [kind, where, cells] : message.view_rest<Fact>()) {
    if (kind == Fact::kSingle) {
      learn(singles_, where) |= sender;
    } else if (kind == Fact::kErased) {
      learn(erased_, where) |= sender;
    } else if (kind == Fact::kCouple) {
      const auto [found, is_new] = far_couples_.try_emplace(where, couples_.size());
      if (is_new) couples_.push_back({where, state_->other_name(where) / 16, cells});
      has_new_facts_ |= is_new;
      couples_[found->second].told |= sender;
    } else {
      learn(guides_.at(kind), where) |= sender;
    }
  }
}

void Region::share_guides(Mail& mail) const {
  for (const uint32_t name : own_edges_[index_of(pass_.part)]) {
    if (!guides_[index_of(pass_.part)].contains(name)) continue;
    box_.for_each_box(box_.wanting(vertex_at(name / 16)) & ~box_.self(),
                      [&](BoxIndex to) { put(mail[to], name); });
  }
}

/// Only boxes that are thinner than a halo have anything to pass on.
void Region::hear_guides(MessageReader message, Mail& mail) {
  for (const uint32_t name : message.view_rest<uint32_t>()) {
    if (!guides_[index_of(pass_.part)].try_emplace(name).second) continue;
    const SlabVertex start = vertex_at(name / 16);
    box_.for_each_box(box_.wanting(start) & ~box_.self(), [&](BoxIndex to) {
      if (!box_.layout().adjoin(to, box_.owner(start))) put(mail[to], name);
    });
  }
}

}  // namespace seamgrid
