// Each unit knows a set of defects, which only grows, and keeps the rule's result for that set as the pieces
// of a patchwork. Two neighbours also *share* a set of defects, which both know. A piece that meets both
// their boxes, or has a defect that they share, is shared whole, with the lowered edges at its vertices.
//
// When no message is left to send, the shared set is made of whole pieces at both ends, so they are the same
// pieces. A piece that meets one unit's box is then known, neighbour by neighbour, in every box that it
// meets. Two such pieces can't touch, or they would be one piece in the box where they do. So together they
// are the window's result.

#include "grid/settle_alone/settle_alone.h"

#include <algorithm>
#include <array>
#include <utility>

#include "grid/settle_alone/patchwork.h"
#include "grid/tune.h"

namespace seamgrid {
namespace {

/// By phase. A cluster whose partner is not yet known would grow without end, so all growth stops at a limit.
/// Only if the units agree on a piece that is still active there do they go on to the next.
constexpr std::array<uint32_t, 3> kTickLimits{96, 512, UINT32_MAX};
constexpr Flags kUnfinished = 1;

/// Followed by its defects and its `LoweredItem`s.
struct PieceHeader {
  uint32_t defects;
  uint32_t lowered;
};

class SettleAlone final : public Stage {
 public:
  SettleAlone(const PassInput& input, PassResult& result)
      : box_(input.box),
        defects_(input.defects),
        result_(result),
        patchwork_(input.box, input.lowered, result),
        unheard_(box_.neighbours()) {}

  void receive(BoxIndex from, MessageReader message) override {
    if (!started_)
      return (void)early_.emplace_back(from, Bytes(message.rest().begin(), message.rest().end()));
    const BoxMask sender = box_.mask_of(from);
    unheard_ &= ~sender;
    while (!message.at_end()) receive_piece(sender, message);
  }

  bool work(Kernel& kernel, Mail& mail) override {
    if (!std::exchange(started_, true)) {
      unchecked_ = patchwork_.grow_first(kernel, defects_, tune("TICKS", kTickLimits[0]));
      box_.for_each_box(box_.neighbours(), [&](BoxIndex to) { mail[to]; });
      share_pieces(mail);
      return true;
    }
    for (const auto& [from, bytes] : std::exchange(early_, {})) receive(from, MessageReader(bytes));
    if (unheard_ != 0) return false;
    if (!unchecked_.empty() && tune("CLOSURE", 1)) {
      share_pieces(mail);
      if (!mail.empty()) return !patchwork_.settled();
    }
    if (!patchwork_.settled()) patchwork_.regrow(kernel, made_);
    if (!patchwork_.settled()) return true;
    unchecked_.insert(unchecked_.end(), made_.begin(), made_.end());
    made_.clear();
    share_pieces(mail);
    return false;
  }

  Flags flags() override { return patchwork_.has_unfinished_piece_in_box() ? kUnfinished : 0; }

  bool next_phase(Flags flags) override {
    if (flags != 0 && ++phase_ < kTickLimits.size()) {
      patchwork_.raise_tick_limit(kTickLimits[phase_]);
      return true;
    }
    result_.failed = flags != 0;
    if (!result_.failed) patchwork_.report_edges();
    return false;
  }

 private:
  static BoxMask& mask_at(std::vector<BoxMask>& masks, size_t place) {
    if (place >= masks.size()) masks.resize(place * 5 / 4 + 1);
    return masks[place];
  }

  void receive_piece(BoxMask sender, MessageReader& message) {
    const auto header = message.get<PieceHeader>();
    const size_t first = unchecked_.size();
    bool is_news = false;
    for (uint32_t i = 0; i < header.defects; i++) {
      const auto vertex = message.get<SlabVertex>();
      is_news |= !patchwork_[patchwork_.find(vertex)].defect;
      unchecked_.push_back(patchwork_.add_defect(vertex));
      mask_at(defect_sharers_, unchecked_.back()) |= sender;
    }
    for (uint32_t i = 0; i < header.lowered; i++) {
      const auto item = message.get<LoweredItem>();
      const auto [place, lowered] = patchwork_.lower(item.edge, item.weight);
      BoxMask& sharers = mask_at(edge_sharers_, place);
      if (lowered) sharers = 0;
      if (patchwork_.weights().all()[place].weight == item.weight) sharers |= sender;
    }
    // New defects would touch the rest of their piece anyway.
    for (size_t i = first; is_news && i < unchecked_.size(); i++) patchwork_.doom(unchecked_[i]);
  }

  void share_pieces(Mail& mail) {
    checked_in_.resize(patchwork_.size());
    check_++;
    for (const NodeId node : std::exchange(unchecked_, {})) {
      const NodeId piece = patchwork_[node].piece;
      if (piece != 0 && std::exchange(checked_in_[piece], check_) != check_) share_piece(piece, mail);
    }
  }

  void share_piece(NodeId piece, Mail& mail) {
    BoxMask meets = 0;
    BoxMask share_some = 0;
    BoxMask share_all = ~BoxMask{0};
    members_.clear();
    lowered_places_.clear();
    for (NodeId node = piece; node != 0; node = patchwork_[node].next) {
      const Patchwork::Node& member = patchwork_[node];
      meets |= box_.meets(member.vertex);
      if (member.reach > 0)
        patchwork_.weights().for_each_at(member.vertex, [&](uint32_t place) {
          lowered_places_.push_back(place);
          share_all &= mask_at(edge_sharers_, place);
        });
      if (!member.defect) continue;
      members_.push_back(node);
      share_some |= mask_at(defect_sharers_, node);
      share_all &= defect_sharers_[node];
    }
    const BoxMask due =
        (share_some | ((meets & box_.self()) != 0 ? meets & box_.neighbours() : 0)) & ~share_all;
    if (due == 0) return;

    bytes_.clear();
    put(bytes_, PieceHeader{uint32_t(members_.size()), uint32_t(lowered_places_.size())});
    for (const NodeId node : members_) {
      put(bytes_, patchwork_[node].vertex);
      defect_sharers_[node] |= due;
    }
    for (const uint32_t place : lowered_places_) {
      const LoweredEdge& edge = patchwork_.weights().all()[place];
      put(bytes_, LoweredItem{edge.edge, edge.weight});
      edge_sharers_[place] |= due;
    }
    box_.for_each_box(due, [&](BoxIndex to) { put_all<uint8_t>(mail[to], bytes_); });
  }

  const Box& box_;
  RoundsView defects_;
  PassResult& result_;
  Patchwork patchwork_;
  bool started_ = false;
  size_t phase_ = 0;
  BoxMask unheard_;  ///< The neighbours whose first message has yet to come.
  std::vector<std::pair<BoxIndex, Bytes>> early_;
  std::vector<BoxMask> defect_sharers_;  ///< By node.
  std::vector<BoxMask> edge_sharers_;    ///< By place in the patchwork's weights.
  std::vector<NodeId> unchecked_;        ///< Their pieces may be due to a neighbour.
  std::vector<NodeId> made_;
  std::vector<uint32_t> checked_in_;  ///< By piece.
  uint32_t check_ = 0;
  std::vector<NodeId> members_;
  std::vector<uint32_t> lowered_places_;
  Bytes bytes_;
};

/// For a grid that cuts no edge.
class Island final : public Stage {
 public:
  Island(const PassInput& input, PassResult& result) : input_(input), result_(result) {}

  void receive(BoxIndex /*from*/, MessageReader /*message*/) override {}

  bool work(Kernel& kernel, Mail& /*mail*/) override {
    const Box& box = input_.box;
    if (std::exchange(decoded_, true)) return false;
    thread_local Growth unused;
    const Slab& slab = box.graph().slab();
    failed_ = input_.lowered.empty()
                  ? !kernel.decode(box.model(), Rule::kPlain, slab, input_.defects, result_.edges)
                  : !kernel.grow(box.model(), slab, input_.defects, input_.lowered, result_.edges, unused);
    result_.defects_grown += input_.defects.all_items().size();
    return false;
  }

  Flags flags() override { return failed_ ? kUnfinished : 0; }

  bool next_phase(Flags flags) override {
    result_.failed = flags != 0;
    return false;
  }

 private:
  PassInput input_;
  PassResult& result_;
  bool decoded_ = false;
  bool failed_ = false;
};

}  // namespace

std::unique_ptr<Stage> start_settle_alone(const PassInput& input, PassResult& result) {
  if (!input.box.layout().cuts_edges()) return std::make_unique<Island>(input, result);
  return std::make_unique<SettleAlone>(input, result);
}

}  // namespace seamgrid
