#pragma once

#include <vector>

#include "grid/lowered_weights.h"
#include "grid/stage.h"

namespace seamgrid {

/// A vertex that a `Patchwork` has met. 0 is none.
using NodeId = uint32_t;

/// The result of one pass of the rule over a set of defects that keeps growing.
///
/// The result is kept as *pieces*: sets of vertices that filled edges join, not counting the boundary. A
/// piece is what its defects would give if they were alone, and pieces that don't touch give together what
/// all their defects would. So a change only regrows the pieces that it involves, and then any that the new
/// ones touch. A piece is named by the node of one of its defects.
class Patchwork {
 public:
  struct Node {
    SlabVertex vertex;
    NodeId piece = 0;  ///< 0 if it is in none.
    NodeId next = 0;   ///< In its piece, whose own node comes first.
    /// In a piece: the kernel's run that made that. Otherwise: the one run for which `reach` is known to
    /// touch no piece.
    uint32_t run = 0;
    uint8_t reach = 0;
    bool defect = false;
    bool doomed = false;      ///< Of a piece: it waits to be regrown.
    bool unfinished = false;  ///< Of a piece: it was active at the tick limit.
  };

  Patchwork(const Box& box, std::span<const LoweredEdge> lowered, PassResult& result);

  /// Grows the box's defects and its halo's. Pieces that run out of the halo are doomed if they meet the box,
  /// and otherwise forgotten. Returns the pieces that meet a neighbour.
  std::vector<NodeId> grow_first(Kernel& kernel, RoundsView defects, uint32_t tick_limit);

  const Node& operator[](NodeId node) const { return nodes_[node]; }
  size_t size() const { return nodes_.size(); }
  NodeId find(SlabVertex vertex) const { return node_at_[vertex]; }
  const LoweredWeights& weights() const { return weights_; }

  NodeId add_defect(SlabVertex vertex);
  /// Returns the edge's place in `weights`.
  LoweredWeights::Change lower(SlabEdge edge, Weight weight);
  /// Has a node's piece regrown, if it has one.
  void doom(NodeId node);
  /// Dooms the unfinished pieces.
  void raise_tick_limit(uint32_t tick_limit);

  /// Whether the pieces are the result for all the defects.
  bool settled() const { return doomed_.empty() && loose_.empty(); }
  /// Runs the kernel once towards that, and appends the new pieces.
  void regrow(Kernel& kernel, std::vector<NodeId>& made);

  bool has_unfinished_piece_in_box() const;
  /// Puts in the result the pieces' edges whose lower end is in the box.
  void report_edges();

 private:
  struct OwnEdge {
    SlabEdge edge;
    NodeId piece;
    uint32_t run;
  };
  NodeId node_for(SlabVertex vertex);
  bool is_piece(NodeId node) const { return nodes_[node].piece == node; }
  bool is_current(const OwnEdge& edge) const {
    return is_piece(edge.piece) && nodes_[edge.piece].run == edge.run;
  }
  void join_piece(NodeId node, NodeId piece, uint32_t reach);
  void take_apart(NodeId piece);
  void take_apart_doomed();
  bool doom_touched(SlabVertex vertex, uint32_t reach);

  const Box& box_;
  PassResult& result_;
  LoweredWeights weights_;
  VertexMap node_at_;
  std::vector<Node> nodes_{1};
  std::vector<NodeId> doomed_;
  std::vector<NodeId> loose_;       ///< The defects that are in no piece.
  std::vector<NodeId> unfinished_;  ///< Pieces that are, or once were.
  std::vector<OwnEdge> edges_;      ///< Those of earlier pieces too.
  size_t edges_when_pruned_ = 0;
  uint32_t run_ = 1;
  uint32_t tick_limit_ = 0;
};

}  // namespace seamgrid
