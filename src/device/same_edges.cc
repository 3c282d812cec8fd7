#include "device/same_edges.h"

#include <tsl/robin_set.h>

#include <algorithm>
#include <ranges>

#include "circuit/back_tracer.h"
#include "circuit/channels.h"
#include "device/shot_steps.h"

namespace seamgrid::device {
namespace {

using circuit::Instruction;
using circuit::Parities;
using circuit::Pauli;
using circuit::Target;
using Sort = circuit::Gate::Sort;

/// An edge's detectors, numbered in the shot. One that ends in the boundary has the same detector twice.
struct EdgeEnds {
  uint32_t low;
  uint32_t high;
  bool operator==(const EdgeEnds&) const = default;
};
struct HashOfEnds {
  size_t operator()(EdgeEnds ends) const { return ends.low * size_t{0x9E3779B1} + ends.high; }
};
using Edges = tsl::robin_set<EdgeEnds, HashOfEnds>;

/// Goes back through a shot, and keeps the errors that flip one or two detectors.
class EdgeFinder {
 public:
  EdgeFinder(const circuit::Circuit& circuit, const circuit::Counts& shot)
      : earlier_detectors_(shot.detectors), tracer_(circuit.qubits, shot.detectors, shot.measurements) {}

  void undo(const Instruction& each) {
    const Sort sort = each.gate->sort;
    if (sort == Sort::kDetector) return tracer_.include(--earlier_detectors_, each);
    if (std::ranges::any_of(each.arguments, [](double chance) { return chance > 0; })) add_errors(each);
    tracer_.undo(each);
  }

  Edges take() && { return std::move(found_); }

 private:
  void add_errors(const Instruction& each) {
    const Sort sort = each.gate->sort;
    if (sort == Sort::kProductNoise) {
      flipped_.clear();
      for (const Target& target : each.targets) tracer_.add_flipped(target.index, target.pauli, flipped_);
      return add(flipped_);
    }
    if (sort != Sort::kNoise && !each.gate->measures()) return;
    int64_t measurement = tracer_.measurements();
    for_each_group_backwards(each, [&](std::span<const Target> group) {
      if (sort == Sort::kNoise) return add_channel(each, group);
      const auto held = tracer_.results().find(--measurement);
      if (held != tracer_.results().end()) add(held->second);
      // A herald is an edge by itself, and so is the error that it tells of.
      if (sort == Sort::kHeraldedNoise) add_channel(each, group);
    });
  }

  void add_channel(const Instruction& channel, std::span<const Target> group) {
    for (uint32_t paulis = 1; paulis < 1U << 2 * group.size(); paulis++) {
      const std::array<Pauli, 2> error{static_cast<Pauli>(paulis % 4), static_cast<Pauli>(paulis / 4)};
      if (chance_of(channel, error[0], error[1]) == 0) continue;
      flipped_.clear();
      for (size_t side = 0; side < group.size(); side++)
        tracer_.add_flipped(group[side].index, error[side], flipped_);
      add(flipped_);
    }
  }

  void add(const Parities& flipped) {
    if (flipped.size() == 1 || flipped.size() == 2) found_.insert({flipped.front(), flipped.back()});
  }

  uint32_t earlier_detectors_;
  circuit::BackTracer tracer_;
  Parities flipped_;
  Edges found_;
};

Edges edges_of(const Model& model, Round length) {
  Edges edges;
  for (Round round = 0; round < length; round++) {
    const uint32_t first = model.first_detector(round, length);
    const RoundKind& kind = model.kind(round, length);
    for (const Edge& edge : kind.edges) {
      const uint32_t from = first + edge.from;
      const uint32_t to = edge.far == Far::kBoundary    ? from
                          : edge.far == Far::kSameRound ? first + edge.to
                                                        : first + kind.detectors + edge.to;
      edges.insert({std::min(from, to), std::max(from, to)});
    }
  }
  return edges;
}

}  // namespace

bool has_same_edges(const circuit::Circuit& circuit, const Model& model, Round shot_length) {
  const circuit::Unrolled shot = unroll_shot(circuit, model, shot_length).instructions;
  EdgeFinder finder(circuit, shot.counts());
  for (const Instruction* each : std::views::reverse(shot.instructions())) finder.undo(*each);
  const Edges of_circuit = std::move(finder).take();
  const Edges of_model = edges_of(model, shot_length);
  // An error model may split an error of two detectors into two edges to the boundary.
  const auto is_in_model = [&](EdgeEnds ends) {
    return of_model.contains(ends) ||
           (of_model.contains({ends.low, ends.low}) && of_model.contains({ends.high, ends.high}));
  };
  return std::ranges::all_of(of_circuit, is_in_model) &&
         std::ranges::all_of(of_model, [&](EdgeEnds ends) { return of_circuit.contains(ends); });
}

}  // namespace seamgrid::device
