#pragma once

#include <span>
#include <vector>

#include "base/lanes/instruction_set.h"
#include "decode/bundles.h"
#include "decode/ratios/graph.h"
#include "decode/rule.h"

namespace seamgrid {

namespace ensemble {
class GraphCache;
std::shared_ptr<GraphCache> empty_graph_cache();
}  // namespace ensemble
namespace kernel {
struct Tables;
}

/// A model with the look-up tables of the fast path. Immutable, and shared by threads. The tables are flat
/// bytes without pointers, so that one process builds them and all units of a machine map them. A model of
/// version 1 has none.
class KernelModel {
 public:
  /// The processor must have these instructions. Throws `Error` past the limits of docs/internals/kernel.md.
  explicit KernelModel(const Model& model, InstructionSet instructions = default_instruction_set());
  /// `tables` came from `tables()` of the same model, on this machine and with this build of the program, and
  /// start at a multiple of 64. Takes microseconds.
  KernelModel(Model model, Blob tables);

  const Model& model() const { return model_; }
  /// With the same tables. See `Model::along`.
  KernelModel along(Round first, std::span<const uint32_t> slots) const {
    return {model_.along(first, slots), tables_};
  }
  const Blob& tables() const { return tables_; }
  std::span<const HalfPass> half_passes(Rule rule) const { return passes_[static_cast<size_t>(rule)]; }

  InstructionSet instructions() const { return instructions_; }

  const kernel::Tables& kernel_tables() const {
    return *reinterpret_cast<const kernel::Tables*>(sections_[0].data());
  }
  ByteView kernel_table_bytes() const { return sections_[0]; }
  /// What a model of kRatiosVersion has in their place.
  ratios::Graph ratios_graph() const { return {model_, sections_[0]}; }
  /// As `build_check_tables` made them.
  ByteView check_tables() const { return sections_[1]; }
  /// As `build_junction_tables` made them.
  ByteView junction_tables() const { return sections_[2]; }
  /// The tables of the rule `ensemble`, which each process builds when it first needs them.
  ensemble::GraphCache& ensemble_graphs() const { return *ensemble_graphs_; }
  /// For a model that `merges_dead_checks`, and a slab within one shot.
  std::shared_ptr<const Bundles> bundles(const Slab& slab) const { return bundles_->find(model_, slab); }

 private:
  Model model_;
  Blob tables_;
  InstructionSet instructions_;
  std::array<ByteView, 3> sections_;
  std::array<std::vector<HalfPass>, kRules.size()> passes_;
  std::shared_ptr<ensemble::GraphCache> ensemble_graphs_ = ensemble::empty_graph_cache();
  std::shared_ptr<BundleCache> bundles_ = std::make_shared<BundleCache>();
};

}  // namespace seamgrid
