#include "grid/settle_alone/sharing.h"

#include <utility>

namespace seamgrid {
namespace {

/// A `LoweredEdge` in a message.
struct LoweredItem {
  SlabEdge edge;
  uint32_t weight;
};

/// Followed by its defects and its `LoweredItem`s.
struct PieceHeader {
  uint32_t defects;
  uint32_t lowered;
};

}  // namespace

void Sharing::receive(BoxIndex from, MessageReader message) {
  const BoxMask sender = box_.mask_of(from);
  while (!message.at_end()) {
    const auto header = message.get<PieceHeader>();
    vertices_.resize(header.defects);
    for (SlabVertex& vertex : vertices_) vertex = message.get<SlabVertex>();
    patchwork_.add_defects(vertices_, unchecked_);
    defect_sharers_.resize(patchwork_.size());
    for (const NodeId node : std::span(unchecked_).last(header.defects)) defect_sharers_[node] |= sender;

    for (uint32_t i = 0; i < header.lowered; i++) {
      const auto item = message.get<LoweredItem>();
      const auto [place, lowered] = patchwork_.lower(item.edge, item.weight);
      edge_sharers_.resize(patchwork_.weights().all().size());
      if (lowered) edge_sharers_[place] = 0;
      if (patchwork_.weights().all()[place].weight == item.weight) edge_sharers_[place] |= sender;
    }
  }
}

void Sharing::send(Mail& mail) {
  if (unchecked_.empty()) return;
  defect_sharers_.resize(patchwork_.size());
  edge_sharers_.resize(patchwork_.weights().all().size());
  std::vector<bool> checked(patchwork_.size());
  for (const NodeId node : unchecked_) {
    const NodeId piece = patchwork_[node].piece;
    if (checked[piece]) continue;
    checked[piece] = true;
    send_piece(piece, mail);
  }
  unchecked_.clear();
}

void Sharing::send_piece(NodeId piece, Mail& mail) {
  BoxMask meets = 0;
  BoxMask share_some = 0;
  BoxMask share_all = ~BoxMask{0};
  defects_.clear();
  lowered_.clear();
  for (NodeId node = piece; node != 0; node = patchwork_[node].next) {
    const Patchwork::Node& member = patchwork_[node];
    meets |= box_.meets(member.vertex);
    if (member.reach > 0) {
      patchwork_.weights().for_each_at(member.vertex, [&](uint32_t place) { lowered_.push_back(place); });
    }
    if (!member.defect) continue;
    defects_.push_back(node);
    share_some |= defect_sharers_[node];
    share_all &= defect_sharers_[node];
  }
  for (const uint32_t place : lowered_) share_all &= edge_sharers_[place];
  const BoxMask bordering = (meets & box_.self()) != 0 ? meets & box_.neighbours() : 0;
  const BoxMask due = (share_some | bordering) & ~share_all;
  if (due == 0) return;

  vertices_.clear();
  for (const NodeId node : defects_) {
    vertices_.push_back(patchwork_[node].vertex);
    defect_sharers_[node] |= due;
  }
  for (const uint32_t place : lowered_) edge_sharers_[place] |= due;
  box_.for_each_box(due, [&](BoxIndex to) {
    Bytes& message = mail[to];
    put(message, PieceHeader{uint32_t(vertices_.size()), uint32_t(lowered_.size())});
    put_all<SlabVertex>(message, vertices_);
    for (const uint32_t place : lowered_) {
      const LoweredEdge& edge = patchwork_.weights().all()[place];
      put(message, LoweredItem{edge.edge, edge.weight});
    }
  });
}

}  // namespace seamgrid
