#pragma once

#include "grid/settle_alone/patchwork.h"

namespace seamgrid {

/// Keeps track of what a unit *shares* with each neighbour: the defects and lowered edges that one of them
/// has sent the other. A piece is due to a neighbour, whole and with the lowered edges at its vertices, if it
/// meets both their boxes or has a defect that they share.
class Sharing {
 public:
  Sharing(const Box& box, Patchwork& patchwork) : box_(box), patchwork_(patchwork) {}

  /// Nodes whose pieces may be due to a neighbour. Add each new piece.
  std::vector<NodeId>& unchecked() { return unchecked_; }

  /// Puts a message's pieces in the patchwork.
  void receive(BoxIndex from, MessageReader message);
  /// Sends those of the unchecked pieces that are due and not yet shared in full.
  void send(Mail& mail);

 private:
  void send_piece(NodeId piece, Mail& mail);

  const Box& box_;
  Patchwork& patchwork_;
  std::vector<BoxMask> defect_sharers_;  ///< By node.
  std::vector<BoxMask> edge_sharers_;    ///< By place in the patchwork's weights.
  std::vector<NodeId> unchecked_;

  // Of the piece in hand.
  std::vector<NodeId> defects_;
  std::vector<SlabVertex> vertices_;
  std::vector<uint32_t> lowered_;
};

}  // namespace seamgrid
