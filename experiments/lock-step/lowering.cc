#include "grid/lowering.h"

#include <algorithm>
#include <utility>

namespace seamgrid {
namespace {

class Lowering final : public Stage {
 public:
  Lowering(const Box& box, std::span<const SlabEdge> first_pass, std::vector<LoweredEdge>& lowered)
      : box_(box), lowered_(lowered), unread_(first_pass.begin(), first_pass.end()) {}

  bool wants_messages() const override { return has_sent_; }
  void receive(BoxIndex /*from*/, MessageReader message) override {
    while (!message.at_end()) unread_.push_back(message.get<SlabEdge>());
  }

  bool work(Kernel& kernel, Mail& mail) override {
    if (!std::exchange(has_sent_, true)) {
      send_own_edges(mail);
      return true;
    }
    if (unread_.empty()) return false;
    const SlabGraph& graph = box_.graph();
    const size_t before = lowered_.size();
    kernel.lower_partners(box_.model(), graph.slab(), std::exchange(unread_, {}), lowered_);
    const auto is_far = [&](const LoweredEdge& partner) {
      return !box_.knows(graph.lower_end(partner.edge)) && !box_.knows(graph.upper_end(partner.edge));
    };
    lowered_.erase(std::remove_if(lowered_.begin() + before, lowered_.end(), is_far), lowered_.end());
    return false;
  }

 private:
  void send_own_edges(Mail& mail) const {
    std::vector<SlabEdge> near;
    for (const BoxIndex neighbour : box_.layout().neighbours(box_.index(), Rule::kCorrelated)) {
      const RoundRange rounds = box_.layout().rounds_with_halo(neighbour, box_.graph().slab());
      near.clear();
      std::ranges::copy_if(unread_, std::back_inserter(near),
                           [&](SlabEdge edge) { return rounds.contains(edge.round); });
      if (!near.empty()) put_all<SlabEdge>(mail[neighbour], near);
    }
  }

  const Box& box_;
  std::vector<LoweredEdge>& lowered_;
  std::vector<SlabEdge> unread_;  ///< Edges of the first pass whose partners are not yet lowered.
  bool has_sent_ = false;
};

}  // namespace

std::unique_ptr<Stage> start_lowering(const Box& box, std::span<const SlabEdge> first_pass,
                                      std::vector<LoweredEdge>& lowered) {
  return std::make_unique<Lowering>(box, first_pass, lowered);
}

}  // namespace seamgrid
