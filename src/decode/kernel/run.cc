#include "decode/kernel/run.h"

#include "base/error.h"

namespace seamgrid::kernel {
namespace {

/// Vector code compares and indexes with signed words.
constexpr uint64_t kMaxWord = INT32_MAX;

}  // namespace

void Run::start(const KernelModel& kernel_model, const Slab& new_slab, size_t defect_count) {
  model = &kernel_model.model();
  tables = Tables(kernel_model.tables().view());
  slab = new_slab;
  const uint64_t most_rounds = kMaxWord / std::max<uint64_t>(tables.stride, uint64_t{1} << tables.edge_bits);
  if (slab.rounds() + 3 > most_rounds) {
    throw Error(
        "a window of {} rounds is too large: with this model's rounds it may have {}. Use a shorter core or "
        "shot",
        slab.rounds(), most_rounds - std::min<uint64_t>(most_rounds, 3));
  }

  cell_base += nodes.size;
  if (cell_base > kMaxWord - kMaxNodes) {
    cells = {};
    cell_base = 0;
  }
  cells.reserve(round_position(slab.rounds() + 1));

  tick = active_clusters = 0;
  nodes.size = direct.size = open_direct.size = open_other.size = fills.size = forest.size = 0;
  reserve_nodes(defect_count + 1);
  defects = defect_count;
  nodes.size = defects + 1;
}

void Run::reserve_nodes(size_t more) {
  if (nodes.size + more > kMaxNodes) {
    throw Error("a window's clusters cover over {} detectors. Use a shorter core or shot", kMaxNodes);
  }
  nodes.reserve_more(more);
}

}  // namespace seamgrid::kernel
