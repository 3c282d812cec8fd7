#pragma once

#include <optional>
#include <unordered_map>

#include "base/disjoint_sets.h"
#include "decode/kernel/steps.h"
#include "grid/message.h"
#include "grid/settle_alone/box.h"
#include "grid/settle_alone/window_rows.h"

namespace seamgrid {

/// What a unit has yet to send, by neighbour. All that it writes to one in a step goes as one message.
using Mail = std::map<BoxIndex, Bytes>;

/// What one unit knows of a window, and what the kernel makes of that.
///
/// Growth starts from four kinds of *fact*: unpaired defects, sleepers, erased edges, and the edges that
/// guide it. A unit knows those of its box and halo, and those that it is told. All are true. A *piece* is a
/// set of rows that filled edges join, or would if no sleeper had lost reach, not counting the boundary, and
/// its facts are those on which its growth depends. If two units each know the facts of every piece that
/// either has around some defects, they have the same pieces there.
class Region {
 public:
  /// `defects` has the box's `wanted_rounds`.
  Region(const GridWindow& window, const Box& box, RoundsView defects, kernel::State& state);

  /// Starts a half-pass: pairs, and grows the halo as if all else were the boundary, for a first guess at the
  /// pieces that meet the box.
  void pair_and_guess(const HalfPass& pass);
  /// Grows all that it knows.
  void grow(uint32_t last_tick);
  /// Whether `grow` would now differ, given time enough if it lacked that.
  bool has_new_facts() const { return has_new_facts_; }
  bool ran_out_of_ticks() const { return !has_finished_; }
  /// Whether a piece that meets the box has an odd cluster.
  bool is_unfinished() const;
  uint64_t defects_grown() const { return defects_grown_; }

  /// Tells each neighbour the facts that it lacks, of the pieces that meet both boxes and of those with a
  /// defect that either has told the other of.
  void share_pieces(Mail& mail);
  void hear_pieces(BoxIndex from, MessageReader message);

  /// Ends a half-pass.
  void peel();
  /// Tells the half-pass's edges to the neighbours that they may guide. `hear_guides` passes them further.
  void share_guides(Mail& mail) const;
  void hear_guides(MessageReader message, Mail& mail);

  /// Appends the latest edges of both parts that start in the box, in these rounds.
  void write_edges(RoundRange rounds, Bytes& message) const;
  /// After `forget_edges`, these make up the result.
  void hear_edges(MessageReader message);
  void forget_edges();
  void append_edges(Round begin, Round end, RoundLists& edges) {
    kernel::append_edges(*state_, 0, begin, end, edges);
  }

 private:
  /// In a message.
  struct Fact {
    enum Kind : uint32_t { kSingle = kPartCount, kCouple, kErased };
    uint32_t kind;       ///< Or the index of a guiding edge's part.
    uint32_t where;      ///< A position, or an edge's lesser name.
    uint32_t cells = 0;  ///< A couple's, with that of the lower end in the low byte.
  };
  struct Couple {
    uint32_t name;   ///< The lesser of its edge.
    uint32_t upper;  ///< A position.
    uint32_t cells;
    BoxMask told = 0;
  };
  struct Piece {
    BoxMask meeting = 0;
    BoxMask shared_with = 0;
    bool is_odd = false;
  };

  // region.cc
  void start_kernel(std::span<const uint32_t> defects, std::vector<uint32_t> erased);
  void load_guides(Part part);
  void keep_known_facts();
  void start_growth(bool within_halo);
  void fence_halo();
  void join_around_sleepers(DisjointSets& sets);
  void find_pieces();
  SlabVertex vertex_at(uint32_t position) const { return rows_->vertex_at(pass_.part, position); }
  bool knows(uint32_t position) const { return (box_.knowing(vertex_at(position)) & box_.self()) != 0; }
  uint32_t piece_of_edge(uint32_t name) const { return piece_of_[state_->labels[name / 16] / 16]; }
  const Piece& piece_of_row(size_t row) const { return pieces_[piece_of_[state_->awake.label[row] / 16]]; }

  // region_sharing.cc
  void tell(BoxMask boxes, BoxMask& told, const Fact& fact, Mail& mail) const;
  void share_backers(SlabVertex vertex, BoxMask boxes, Mail& mail);

  const Box& box_;
  kernel::State* const state_;
  std::optional<WindowRows> rows_;
  std::array<std::vector<uint32_t>, kPartCount> defects_;      ///< Positions, in order.
  std::array<std::vector<uint32_t>, kPartCount> seen_erased_;  ///< By the heralds of the wanted rounds.
  std::array<std::vector<uint32_t>, kPartCount> own_edges_;    ///< Of each part's latest result.

  // The facts, each with the neighbours that are known to have it.
  std::array<std::unordered_map<uint32_t, BoxMask>, kPartCount> guides_;
  std::map<uint32_t, BoxMask> singles_;
  std::map<uint32_t, BoxMask> erased_;
  std::vector<Couple> couples_;
  std::unordered_map<uint32_t, size_t> far_couples_;  ///< By name, the places of those outside the halo.

  HalfPass pass_{};
  bool has_new_facts_ = false;
  bool has_finished_ = true;
  uint64_t defects_grown_ = 0;
  std::vector<uint32_t> piece_of_;  ///< By owner: the least owner of its piece.
  std::vector<Piece> pieces_;       ///< By that owner.
  std::vector<std::pair<uint32_t, uint32_t>>
      woken_couples_;  ///< Each one's place, and an owner in its piece.
};

}  // namespace seamgrid
