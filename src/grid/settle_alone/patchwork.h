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
/// all their defects would. So a change only *dooms* the pieces that it involves. Those are regrown, and then
/// again with any that they have come to touch. A piece is named by the node of one of its defects.
class Patchwork {
 public:
  struct Node {
    SlabVertex vertex;
    NodeId piece = 0;  ///< 0 if it is in none.
    NodeId next = 0;   ///< In its piece, whose own node comes first.
    /// In a piece: the kernel's run that put it there. Otherwise: the one run for which `reach` is known to
    /// touch no piece.
    uint32_t run = 0;
    uint8_t reach = 0;
    bool defect = false;
    bool doomed = false;      ///< Of a piece.
    bool unfinished = false;  ///< Of a piece: it was active at the tick limit.
  };

  Patchwork(const PassInput& input, PassResult& result, uint32_t tick_limit);

  /// Grows the defects of the box and its halo, before anything else. Pieces that run out of the halo are
  /// doomed if they meet the box, and otherwise forgotten. Returns those that meet the box and a neighbour.
  std::vector<NodeId> grow_first(Kernel& kernel);

  const Node& operator[](NodeId node) const { return nodes_[node]; }
  size_t size() const { return nodes_.size(); }
  const LoweredWeights& weights() const { return weights_; }

  /// Appends their nodes. If any is new, they and their pieces become one doomed piece.
  void add_defects(std::span<const SlabVertex> defects, std::vector<NodeId>& nodes);
  LoweredWeights::Change lower(SlabEdge edge, Weight weight);
  /// Dooms the unfinished pieces.
  void raise_tick_limit(uint32_t tick_limit);

  /// Whether the pieces are the result for all the defects.
  bool settled() const { return doomed_.empty(); }
  /// Runs the kernel once towards that, and appends the new pieces. Returns how many vertices it grew.
  size_t regrow(Kernel& kernel, std::vector<NodeId>& made);

  bool has_unfinished_piece_in_box() const;
  /// Puts in the result the pieces' edges whose lower end is in the box.
  void report_edges();

 private:
  struct OwnEdge {
    SlabEdge edge;
    NodeId piece;
    uint32_t run;
  };
  /// What one run of the kernel reads and writes. Nothing in it outlasts a call of the patchwork.
  struct Scratch {
    RoundLists defects;
    std::vector<LoweredEdge> lowered;
    std::vector<SlabEdge> edges;
    Growth growth;
    std::vector<BoxMask> meets;
  };
  static Scratch& scratch();

  void run_first(Kernel& kernel);
  void make_first_pieces();
  void keep_first_edges();

  /// 0 unless the first run had this defect. Unlike `find`, it needs no index.
  NodeId find_first_defect(SlabVertex vertex) const;
  NodeId find(SlabVertex vertex) {
    if (vertex.round < unindexed_.size() && unindexed_[vertex.round] != 0) index_round(vertex.round);
    return node_at_[vertex];
  }
  void index_round(uint32_t round);
  NodeId node_for(SlabVertex vertex);
  bool is_piece(NodeId node) const { return nodes_[node].piece == node; }
  bool is_current(const OwnEdge& edge) const {
    return is_piece(edge.piece) && nodes_[edge.piece].run == edge.run;
  }
  void join_piece(NodeId node, NodeId piece, uint32_t reach);
  NodeId merge(NodeId a, NodeId b);
  void doom(NodeId node);
  /// Returns their defects in order, and lists them in the scratch for the kernel.
  std::vector<NodeId> take_apart_doomed();
  bool doom_touched(SlabVertex vertex, uint32_t reach);

  const Box& box_;
  RoundsView first_defects_;
  PassResult& result_;
  LoweredWeights weights_;
  std::vector<Node> nodes_{1};
  VertexMap node_at_;
  /// By round: a list, through `next_unindexed_`, of the first run's nodes that `node_at_` lacks. Many rounds
  /// are never looked into.
  std::vector<NodeId> unindexed_;
  std::vector<NodeId> next_unindexed_;
  std::vector<NodeId> doomed_;      ///< Some may since have merged into others.
  std::vector<NodeId> unfinished_;  ///< Pieces that are, or once were.
  std::vector<OwnEdge> edges_;      ///< Those of earlier pieces too.
  size_t edges_when_pruned_ = 0;
  uint32_t run_ = 1;
  uint32_t tick_limit_;
};

}  // namespace seamgrid
