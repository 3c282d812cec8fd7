#pragma once

#include <optional>
#include <vector>

#include "decode/kernel/steps.h"
#include "decode/kernel_model.h"
#include "grid/chain/news.h"
#include "grid/message.h"

namespace seamgrid::chain {

/// The kernel's steps on one slice of a window, and the work at its cuts between them. It has the vertices of
/// both cuts, and the edges whose lower end is before the later one. So edge order runs from slice to slice.
///
/// Between strides, a cluster of the window is one cluster in each slice that it enters, with the same
/// defects. A stride and the peeling each have one *exchange*: `write` and `hear` for each side with a cut.
class Slice {
 public:
  /// One pairing depends on the defects and weights within this many rounds.
  static constexpr uint32_t kPairingRounds = kPairingEdges / kPairings;
  static_assert(kPairings == 2);

  /// `defects` has the rounds of `slab`, which reaches far enough past each cut for pairing and its backers.
  /// `cuts` are rounds of the slab, by side. The slice has `state` to itself until its edges are taken.
  void load(kernel::State& state, const KernelModel& model, const Slab& slab, RoundsView defects,
            std::array<std::optional<uint32_t>, 2> cuts, bool pairs_alone);
  size_t defects(Part part) const { return state_->parts[index_of(part)].defects.size; }

  /// Starts a half-pass with both pairings, if the slab reaches far enough for that.
  void pair_alone(const HalfPass& pass);
  /// Otherwise with the first, which is exact from cut to cut. Not under kErasureVersion.
  void pair(const HalfPass& pass);
  /// Appends the defects that are left over in these rounds of the slab, counted from a cut.
  void write_leftovers(Side cut, uint32_t begin, uint32_t end, Bytes& letter) const;
  void hear_leftovers(Side cut, MessageReader letter);
  void pair_again();

  /// A stride, up to its exchange.
  void grow();
  /// Does what the stride's letters didn't need. Call it instead of waiting for a neighbour's.
  void catch_up();
  void end_stride();
  /// Whether nothing will change here without news from a neighbour.
  bool is_quiet() const {
    return !has_odd_cluster() || state_->tick > last_change_ + kMaxWeight + state_->stride;
  }
  bool has_odd_cluster() const { return state_->growing.size != 0 || waits_; }

  void start_peeling();
  void end_peeling();

  /// Whether a cluster joins both cuts. Each neighbour then gets a *sequel*, with what the other's news means
  /// to it.
  bool relays() const { return !spanning_.empty(); }
  /// This slice's own news. Both append nothing if there is none.
  void write(Side to, Bytes& letter) const;
  /// Once all the other side's letters are heard.
  void write_sequel(Side to, Bytes& letter);
  void hear(Side from, MessageReader letter);

  /// Appends the half-pass's own edges in the slab's rounds `begin` up to `end`, counted from a cut.
  void write_edges(Side cut, uint32_t begin, uint32_t end, Bytes& letter);
  /// Adds another slice's edges to a part's result.
  void hear_edges(Side cut, Part part, MessageReader letter);
  /// Rounds `begin` up to `end` of the shot.
  void append_edges(Round begin, Round end, RoundLists& edges) {
    kernel::append_edges(*state_, 0, begin, end, edges);
  }

 private:
  /// Positions.
  struct Range {
    uint32_t begin = 0;
    uint32_t end = 0;
    bool contains(uint32_t position) const { return position - begin < end - begin; }
  };
  /// A vertex of a cut, or the mate of one, that woke in this stride. It is a new owner with a cluster of its
  /// own, and the edges that reach it are fills. So no slice takes a step back when both claim it.
  struct Waking {
    uint32_t position;
    uint32_t reach;
    uint32_t defects;
    uint32_t claim = kNoClaim;  ///< The first fill that woke it, unless the earlier slice has one.
    bool is_claimed = false;    ///< By either slice.
  };
  static constexpr uint32_t kNoClaim = UINT32_MAX;
  /// A new fill, with the roots that its ends had when the stride began.
  struct Merge {
    uint32_t fill;
    uint32_t a;
    uint32_t b;
  };
  struct CutOwner {
    uint32_t owner;
    Side side;
    Name name;
  };

  // slice.cc
  uint32_t round_start(uint32_t round) const;
  void set_fringe_aside(Part which, Range choosing, Range chosen);
  /// The places of those items, in `scratch_`.
  std::span<uint32_t> find_outside(const uint32_t* items, size_t size, Range range);
  void keep_own(kernel::RowList& rows) const;
  void keep_own_aside() const;
  void start_growth();
  void name_singles();
  void start_exchange();
  void hear_news(Side from, MessageReader letter);
  uint32_t add_fill(uint32_t name, uint32_t other_name, uint32_t owner, uint32_t other_owner);
  Sets sets() const { return {state_->owners.parent.data(), state_->owners.defects.data(), borders_.data()}; }

  // slice_waking.cc
  std::optional<Side> cut_of(uint32_t position) const;
  void divert_claims();
  /// Returns false for a claim that the kernel can settle.
  bool take_claim(uint32_t target, uint32_t label);
  void wake(uint32_t position);
  uint32_t add_waking(uint32_t position, uint32_t defects);
  void wake_claimed();
  void enter_rows(size_t begin);
  void enter_wakings();
  void list_wakings();
  void hear_wakings(Side from, std::span<const Woken> woken);
  uint32_t owner_at(uint32_t position) const { return state_->label_at(position) / 16; }
  uint32_t owner_named(Side side, Name name) const {
    return name == kBoundaryName ? 0 : owner_at(cuts_[side].begin + name - 1);
  }

  // slice_merging.cc
  void drop_later_fills();
  Merge merge_of(uint32_t fill) const;
  void merge_own();
  void note_spanning();
  void merge_heard();
  void repair_forest();

  kernel::State* state_ = nullptr;
  std::array<Range, 2> cuts_;  ///< Empty at the window's ends.
  Range own_edges_;            ///< Their lower ends.
  Range own_rows_;
  Range inner_rows_;  ///< Those off the cuts.
  Range deep_rows_;   ///< Those with no neighbour on a cut.
  /// By part: the defects two rounds past a cut. They can be chosen, but their own choices don't matter here.
  std::array<std::vector<uint32_t>, kPartCount> fringes_;

  // The half-pass.
  bool is_peeling_ = false;
  uint32_t singles_ = 0;            ///< Owners 1 up to this are unpaired defects, and ends of erased edges.
  kernel::Buffer<Border> borders_;  ///< By root: of a cluster, or while peeling of a tree.
  std::vector<CutOwner> cut_owners_;
  std::vector<uint32_t> spanning_;  ///< The roots with names on both cuts, but for the boundary.
  size_t weighed_ = 0;  ///< If the tables are uniform, the awake rows from here on have no weights yet.
  bool waits_ = false;
  uint32_t last_change_ = 0;  ///< A tick.

  // The stride, or the peeling.
  uint32_t first_waking_ = 0;  ///< Its owner. The others follow.
  size_t unweighed_claims_ =
      0;  ///< So many rows at the end of `growing` are the awake ones from `weighed_` on.
  std::vector<Waking> wakings_;
  size_t entered_ = 0;                       ///< The kernel has the rows of the wakings before this.
  std::array<std::vector<Woken>, 2> woken_;  ///< To tell.
  List<Merge> merges_;                       ///< Invariant: in edge order.
  List<uint32_t> absorbed_;                  ///< The roots that are no longer, in order.
  News news_;                                ///< Of this slice's own fills.
  List<Link> late_;                          ///< The fills between mates that a letter woke.
  std::array<List<Link>, 2> heard_;
  std::vector<Link> later_claims_;  ///< The later slice's winning claims, which come before all fills.
  /// Members of the clusters in which a neighbour's edge comes before one of `merges_`, and may displace it.
  List<uint32_t> displaced_;
  std::array<Relay, 2> relays_;      ///< By the side that they are for.
  std::array<size_t, 2> relayed_{};  ///< They have so many of `heard_`.

  std::vector<uint8_t> is_displaced_;  ///< By root. Invariant: all 0 outside `repair_forest`.
  List<std::array<uint32_t, 2>> scratch_pairs_;
  kernel::Column scratch_;
};

}  // namespace seamgrid::chain
