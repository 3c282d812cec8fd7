#include "grid/lowering.h"

#include <utility>

#include "grid/lowered_weights.h"

namespace seamgrid {
namespace {

class Lowering final : public Stage {
 public:
  Lowering(const Box& box, std::span<const SlabEdge> first_pass, std::vector<LoweredEdge>& lowered)
      : box_(box), lowered_(lowered), first_pass_(first_pass.begin(), first_pass.end()) {}

  void receive(BoxIndex /*from*/, MessageReader message) override {
    while (!message.at_end()) add(message.get<LoweredItem>());
  }

  bool work(Kernel& kernel, Mail& mail) override {
    if (first_pass_.empty()) return false;
    const SlabGraph& graph = box_.graph();
    std::vector<LoweredEdge> partners;
    kernel.lower_partners(box_.model(), graph.slab(), std::exchange(first_pass_, {}), partners);

    const bool cuts_edges = box_.layout().cuts_edges();
    std::vector<std::vector<LoweredItem>> by_owner(box_.layout().shape().units());
    for (const auto& [edge, weight] : partners) {
      const BoxIndex owner = box_.owner(graph.lower_end(edge));
      by_owner[owner].push_back({edge, weight});
      if (!cuts_edges) continue;
      const SlabVertex upper = graph.upper_end(edge);
      if (!graph.is_boundary(upper) && box_.owner(upper) != owner)
        by_owner[box_.owner(upper)].push_back({edge, weight});
    }
    for (const LoweredItem& item : std::exchange(by_owner[box_.index()], {})) add(item);
    for (BoxIndex owner = 0; owner < by_owner.size(); owner++) {
      if (!by_owner[owner].empty()) put_all<LoweredItem>(mail[owner], by_owner[owner]);
    }
    return false;
  }

 private:
  void add(const LoweredItem& item) { lowered_.push_back({item.edge, Weight(item.weight)}); }

  const Box& box_;
  std::vector<LoweredEdge>& lowered_;
  std::vector<SlabEdge> first_pass_;  ///< Until its partners are sent.
};

}  // namespace

std::unique_ptr<Stage> start_lowering(const Box& box, std::span<const SlabEdge> first_pass,
                                      std::vector<LoweredEdge>& lowered) {
  return std::make_unique<Lowering>(box, first_pass, lowered);
}

}  // namespace seamgrid
