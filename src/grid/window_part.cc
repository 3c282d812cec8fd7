#include "grid/window_part.h"

#include "decode/kernel.h"
#include "grid/chain/chain.h"
#include "grid/settle_alone/box.h"
#include "grid/settle_alone/settle_alone.h"

namespace seamgrid {

void GridCounts::add(const GridCounts& part) {
  messages += part.messages;
  tree_messages += part.tree_messages;
  defects_grown += part.defects_grown;
  exchanges = std::max(exchanges, part.exchanges);
}

bool fits_grid(const KernelModel& model, const Slab& window) {
  return model.model().suits_grids() && fits_kernel(model, window);
}

RoundRange input_rounds(const Model& model, const Split& split, BoxIndex box) {
  return split.protocol == GridProtocol::kChain ? chain_input_rounds(model, split, box)
                                                : wanted_rounds(model, split, box);
}

std::unique_ptr<WindowPart> start_part(const GridWindow& window, BoxIndex box, RoundsView defects,
                                       kernel::State& state) {
  return window.protocol == GridProtocol::kChain ? start_chain(window, box, defects, state)
                                                 : start_settle_alone(window, box, defects, state);
}

}  // namespace seamgrid
