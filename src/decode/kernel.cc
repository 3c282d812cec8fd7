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
  uint8_t& at(const LoweredEdge& edge) { return run_.discounts.at[run_.edge_id(edge.edge)]; }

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

  void set_slab(const KernelModel& model, const Slab& slab, const GrowLimits& limits) {
    run.set_slab(model, slab);
    run.limits = limits;
  }

  /// Appends to `edges`, and returns whether all clusters finished.
  bool flood(RoundsView defects, kernel::PlaceRange places, std::vector<SlabEdge>& edges) {
    SG_FOR_INSTRUCTION_SET(instructions, flood)(run, defects, places, edges);
    return run.active_clusters == 0;
  }

  /// Many defects go a part at a time, which halves the memory in use.
  bool pass(RoundsView defects, std::vector<SlabEdge>& edges) {
    constexpr size_t kMostTogether = 4000;
    const uint32_t second_part = run.tables.second_part;
    edges.clear();
    if (defects.all_items().size() <= kMostTogether || second_part == run.tables.stride)
      return flood(defects, {}, edges);
    return flood(defects, {.end = second_part}, edges) && flood(defects, {.begin = second_part}, edges);
  }
};

Kernel::Kernel() : Kernel(default_instruction_set()) {}
Kernel::Kernel(InstructionSet instructions) : state_(new State{instructions}) {}
Kernel::~Kernel() = default;

bool Kernel::decode(const KernelModel& model, Rule rule, const Slab& slab, RoundsView defects,
                    std::vector<SlabEdge>& edges) {
  state_->set_slab(model, slab, {});
  if (!state_->pass(defects, edges)) return false;
  if (rule == Rule::kPlain) return true;
  state_->partners.clear();
  lower_partners(model.model(), slab, edges, state_->partners);
  const Discounts discounts(state_->run, state_->partners);
  return state_->partners.empty() || state_->pass(defects, edges);
}

bool Kernel::grow(const KernelModel& model, const Slab& slab, RoundsView defects,
                  std::span<const LoweredEdge> lowered, std::vector<SlabEdge>& edges, Growth& growth,
                  const GrowLimits& limits) {
  state_->set_slab(model, slab, limits);
  const Discounts discounts(state_->run, lowered);
  edges.clear();
  const bool finished = state_->flood(defects, {}, edges);
  kernel::report_growth(state_->run, growth);
  return finished;
}

}  // namespace seamgrid
