#include "device/program/effects.h"

#include <algorithm>

namespace seamgrid::device {
namespace {

using circuit::Instruction;
using circuit::Parities;
using circuit::Pauli;
using circuit::Target;
using Sort = circuit::Gate::Sort;

struct Cause {
  double chance = -1;
  uint32_t use = 0;  ///< Its block's place in the shot.
  BlockBits bits{};
};

/// Of Paulis on a channel's first and second qubit.
double chance_of(const Instruction& channel, Pauli first, Pauli second) {
  const std::span<const double> given = channel.arguments;
  const circuit::Gate& gate = *channel.gate;
  const size_t cases = gate.arity == 2 ? 15 : 3;
  if (given.size() == 1) return gate.basis == 0 ? given[0] / cases : gate.basis == first ? given[0] : 0;
  constexpr std::array<size_t, 4> kStimsOrder{0, 1, 3, 2};
  const size_t place = gate.arity == 2 ? 4 * kStimsOrder[first] + kStimsOrder[second] : kStimsOrder[first];
  return given.size() < cases ? 0 : given.last(cases)[place - 1];
}

/// Tries every Pauli at each place where one shot has noise, since Stim splits errors into such pieces.
class CauseFinder {
 public:
  CauseFinder(const CompiledCover& compiled, const Cover::Shot& shot, std::vector<Cause>& causes)
      : cover_(compiled.cover),
        graph_(compiled.errors.graph),
        shot_(shot),
        first_detector_(cover_.layers.starts[shot.first_round]),
        detectors_(cover_.layers.starts[shot.first_round + cover_.order.rounds_in(shot.path)] -
                   first_detector_),
        tracer_(cover_.qubits, detectors_ + kMaxBlockBits, 0),
        causes_(causes) {}

  void run(const Frames& frames) {
    uint32_t detector = detectors_;
    for (use_ = shot_.path.size(); use_-- != 0;) {
      const BlockId block = shot_.path[use_];
      frames.trace(*cover_.blocks[block], block, detectors_, tracer_, [&](const Instruction& instruction) {
        if (instruction.gate->sort == Sort::kDetector) tracer_.include(--detector, instruction);
        if (!instruction.arguments.empty()) try_errors(instruction);
      });
    }
  }

 private:
  void try_errors(const Instruction& instruction) {
    const Sort sort = instruction.gate->sort;
    const int64_t first_result =
        tracer_.measurements() - static_cast<int64_t>(instruction.counts.measurements);
    for (auto result = tracer_.results().lower_bound(first_result); result != tracer_.results().end();
         ++result)
      offer(result->second, instruction.arguments[0]);
    if (sort == Sort::kProductNoise) try_product(instruction);
    if (sort != Sort::kNoise && sort != Sort::kHeraldedNoise) return;
    for_each_group_backwards(instruction, [&](std::span<const Target> group) {
      for (uint32_t paulis = 1; paulis < 1U << 2 * group.size(); paulis++) {
        flipped_.clear();
        tracer_.add_flipped(group.front().index, paulis % 4, flipped_);
        tracer_.add_flipped(group.back().index, paulis / 4, flipped_);
        offer(flipped_, chance_of(instruction, paulis % 4, paulis / 4));
      }
    });
  }

  void try_product(const Instruction& error) {
    for (const Pauli part : {circuit::kX, circuit::kZ, circuit::kY}) {
      Parities whole;
      for (const Target& target : error.targets) {
        flipped_.clear();
        for (Parities* flipped : {&flipped_, &whole})
          tracer_.add_flipped(target.index, target.pauli & part, *flipped);
        offer(flipped_, 0);
      }
      offer(whole, error.arguments[0] / (part == circuit::kY ? 1 : 2));
    }
  }

  void offer(const Parities& flipped, double chance) {
    const size_t ends = std::ranges::lower_bound(flipped, detectors_) - flipped.begin();
    if (ends == 0 || ends > 2) return;
    const uint32_t edge = graph_.edge_between(first_detector_ + flipped[0],
                                              ends == 1 ? kNoDetector : first_detector_ + flipped[1]);
    if (edge == Graph::kNoEdge || chance <= causes_[edge].chance) return;
    causes_[edge] = {chance, use_};
    for (const uint32_t parity : std::span(flipped).subspan(ends))
      flip_bit(causes_[edge].bits, parity - detectors_);
  }

  const Cover& cover_;
  const Graph& graph_;
  const Cover::Shot& shot_;
  const uint32_t first_detector_;
  const uint32_t detectors_;
  circuit::BackTracer tracer_;
  std::vector<Cause>& causes_;  ///< By edge of the graph.
  uint32_t use_ = 0;
  Parities flipped_;
};

class EffectTable {
 public:
  EffectTable(const CompiledCover& compiled, const Frames& frames)
      : order_(compiled.cover.order), frames_(frames) {
    effects_.of_edges.resize(compiled.model.folding().slots());
    for (size_t block = 0; block < order_.next.size(); block++)
      effects_.last_rounds.emplace_back(frames.own_observables(block).size());
  }

  /// For the next edge of a slot. `path` runs from the error's block to the edge's, and `round` from its
  /// start.
  void add(uint32_t slot, BlockPathView path, uint32_t round, const BlockBits& bits) {
    if (bits == BlockBits{}) return effects_.of_edges[slot].push_back(0);
    const Effect effect{static_cast<uint32_t>(path.size() - 1), bits};
    const auto [known, is_new] = places_.try_emplace(effect, effects_.distinct.size());
    if (is_new) effects_.distinct.push_back(effect);
    effects_.of_edges[slot].push_back(known->second);
    BlockBits carried = bits;
    for (size_t use = 0; use < path.size(); round -= order_.rounds[path[use++]]) {
      if (use != 0) carried = frames_.carry(path[use - 1], path[use], carried);
      std::vector<uint32_t>& last = effects_.last_rounds[path[use]];
      for (size_t bit = 0; bit < last.size(); bit++)
        last[bit] = std::max(last[bit], has_bit(carried, bit) ? round : 0);
    }
  }

  Effects take() { return std::move(effects_); }

 private:
  const BlockGraph& order_;
  const Frames& frames_;
  Effects effects_;
  std::map<Effect, uint32_t> places_;
};

}  // namespace

Effects find_effects(const CompiledCover& compiled, const Frames& frames) {
  const Cover& cover = compiled.cover;
  std::vector<Cause> causes(compiled.errors.graph.edges.size());
  for (const Cover::Shot& shot : cover.shots) CauseFinder(compiled, shot, causes).run(frames);
  EffectTable table(compiled, frames);
  for (const Cover::Place& at : cover.places()) {
    const BlockPathView path = at.shot->path;
    const auto [context, first_use] = context_in(cover.order, cover.reach, path, at.round);
    for (const Edge& edge : compiled.model.kind(at.slot(), kEndless).edges) {
      const Cause& cause = causes[cover.number_of(edge, at, compiled.errors.graph)];
      if (cause.chance < 0 || cause.use < first_use) {
        throw Error("among the blocks {}, an error is split into a piece that no Pauli nearby gives",
                    cover.order.describe(context.path));
      }
      const uint32_t round =
          context.round - cover.order.rounds_in(path.substr(first_use, cause.use - first_use));
      table.add(at.slot(), path.substr(cause.use, at.use + 1 - cause.use), round, cause.bits);
    }
  }
  return table.take();
}

}  // namespace seamgrid::device
