#include "decode/kernel.h"

#include "decode/kernel/report.h"
#include "decode/kernel/run.h"

namespace seamgrid {
namespace {

/// Lowers some weights of a run, for as long as it lives.
class Discounts {
 public:
  Discounts(kernel::Run& run, std::span<const LoweredEdge> lowered) : run_(run), lowered_(lowered) {
    if (lowered.empty()) return;
    run.discounts.reserve(run.round_edge(run.slab.rounds()));
    run.has_discounts = true;
    for (const LoweredEdge& edge : lowered) {
      uint8_t& discount = at(edge);
      discount = std::max<uint8_t>(discount, kernel::kWeightMask - edge.weight);
    }
  }
  ~Discounts() {
    for (const LoweredEdge& edge : lowered_) at(edge) = 0;
    run_.has_discounts = false;
  }

 private:
  uint8_t& at(const LoweredEdge& edge) {
    return run_.discounts.at[run_.round_edge(edge.edge.round) + edge.edge.edge];
  }

  kernel::Run& run_;
  std::span<const LoweredEdge> lowered_;
};

}  // namespace

KernelModel::KernelModel(Model model) : model_(std::move(model)), tables_(kernel::build_tables(model_)) {}

KernelModel::KernelModel(Model model, Blob tables) : model_(std::move(model)), tables_(std::move(tables)) {}

void lower_partners(const Model& model, const Slab& slab, std::span<const SlabEdge> edges,
                    std::vector<LoweredEdge>& lowered) {
  for (const SlabEdge& edge : edges) {
    const RoundKind& kind = model.kind(slab.begin + edge.round, slab.shot_length);
    for (uint32_t p = kind.first_partner[edge.edge]; p < kind.first_partner[edge.edge + 1]; p++) {
      const Partner& partner = kind.partners[p];
      const uint32_t round = edge.round + partner.round_offset;
      if (round < slab.rounds()) lowered.push_back({{round, partner.edge}, partner.weight});
    }
  }
}

struct Kernel::State {
  InstructionSet instructions;
  kernel::Run run;
  std::vector<LoweredEdge> partners;

  bool pass(const KernelModel& model, const Slab& slab, RoundsView defects,
            std::span<const LoweredEdge> lowered, const GrowLimits& limits, std::vector<SlabEdge>& edges) {
    run.start(model, slab, defects.all_items().size());
    run.limits = limits;
    const Discounts discounts(run, lowered);
    SG_FOR_INSTRUCTION_SET(instructions, flood)(run, defects);
    kernel::report_edges(run, edges);
    return run.active_clusters == 0;
  }
};

Kernel::Kernel() : Kernel(default_instruction_set()) {}
Kernel::Kernel(InstructionSet instructions) : state_(new State{instructions}) {}
Kernel::~Kernel() = default;

bool Kernel::decode(const KernelModel& model, Rule rule, const Slab& slab, RoundsView defects,
                    std::vector<SlabEdge>& edges) {
  if (!state_->pass(model, slab, defects, {}, {}, edges)) return false;
  if (rule == Rule::kPlain) return true;
  state_->partners.clear();
  lower_partners(model.model(), slab, edges, state_->partners);
  return state_->partners.empty() || state_->pass(model, slab, defects, state_->partners, {}, edges);
}

bool Kernel::grow(const KernelModel& model, const Slab& slab, RoundsView defects,
                  std::span<const LoweredEdge> lowered, std::vector<SlabEdge>& edges, Growth& growth,
                  const GrowLimits& limits) {
  const bool finished = state_->pass(model, slab, defects, lowered, limits, edges);
  kernel::report_growth(state_->run, growth);
  return finished;
}

}  // namespace seamgrid
