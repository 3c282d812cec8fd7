#include "grid/lowering.h"

#include "grid/lowered_weights.h"

namespace seamgrid {
namespace {

class Lowering final : public Stage {
 public:
  Lowering(const Box& box, std::span<const SlabEdge> first_pass, std::vector<LoweredEdge>& lowered)
      : box_(box), lowered_(lowered) {
    lower_partners(box.model().model(), box.graph().slab(), first_pass, unsent_);
  }

  void receive(BoxIndex /*from*/, MessageReader message) override {
    while (!message.at_end()) {
      const auto item = message.get<LoweredItem>();
      lowered_.push_back({item.edge, Weight(item.weight)});
    }
  }

  bool work(Kernel& /*kernel*/, Mail& mail) override {
    const SlabGraph& graph = box_.graph();
    for (const LoweredEdge& edge : unsent_) {
      const auto tell = [&](BoxIndex owner) {
        if (owner == box_.index()) return lowered_.push_back(edge);
        put(mail[owner], LoweredItem{edge.edge, edge.weight});
      };
      const BoxIndex lower_owner = box_.owner(graph.lower_end(edge.edge));
      tell(lower_owner);
      const SlabVertex upper = graph.upper_end(edge.edge);
      if (!graph.is_boundary(upper) && box_.owner(upper) != lower_owner) tell(box_.owner(upper));
    }
    unsent_.clear();
    return false;
  }

 private:
  const Box& box_;
  std::vector<LoweredEdge>& lowered_;
  std::vector<LoweredEdge> unsent_;
};

}  // namespace

std::unique_ptr<Stage> start_lowering(const Box& box, std::span<const SlabEdge> first_pass,
                                      std::vector<LoweredEdge>& lowered) {
  return std::make_unique<Lowering>(box, first_pass, lowered);
}

}  // namespace seamgrid
