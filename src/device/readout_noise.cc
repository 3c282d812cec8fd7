#include "device/readout_noise.h"

#include <algorithm>
#include <ranges>

#include "circuit/channels.h"

namespace seamgrid::device {
namespace {

using circuit::Instruction;
using circuit::Pauli;
using circuit::Target;
using Sort = circuit::Gate::Sort;

/// Goes back through a shot.
class Scanner {
 public:
  Scanner(const circuit::Circuit& circuit, const circuit::Counts& shot)
      : detectors_(shot.detectors),
        tracer_(circuit.qubits, detectors_ + circuit.observables, shot.measurements),
        readouts_(circuit.qubits),
        found_(shot.measurements) {}

  void undo(const Instruction& each) {
    const Sort sort = each.gate->sort;
    if (sort == Sort::kDetector) return tracer_.include(--earlier_detectors_, each);
    if (sort == Sort::kObservable)
      return tracer_.include(detectors_ + static_cast<uint32_t>(each.arguments[0]), each);
    if (sort == Sort::kProductNoise) return try_product(each);
    int64_t measurement = tracer_.measurements();
    for_each_group_backwards(each, [&](std::span<const Target> group) {
      if (sort == Sort::kNoise) return try_channel(each, group);
      if (each.gate->measures()) add_result(--measurement, each);
      if (sort == Sort::kHeraldedNoise || sort == Sort::kPad) return;
      for (const Target& target : group) {
        if (!target.is_classical()) readouts_[target.index] = {};
      }
      if (each.gate->measures() && group.size() == 1 && found_[measurement].chance == 0)
        readouts_[group[0].index] = {&found_[measurement],
                                     static_cast<Pauli>(each.gate->basis | group[0].pauli)};
    });
    tracer_.undo(each);
  }

  std::vector<Misreading> take() && { return std::move(found_); }

 private:
  /// A qubit's next gate, if that measures it alone and has no noise.
  struct Readout {
    Misreading* result = nullptr;
    Pauli basis = 0;
  };

  void set_flipped(const circuit::Parities& parities, Misreading& result) const {
    const auto first_observable = std::ranges::lower_bound(parities, detectors_);
    result.detectors.assign(parities.begin(), first_observable);
    for (const uint32_t parity : std::span(first_observable, parities.end()))
      result.observables.push_back(parity - detectors_);
  }

  void add_result(int64_t measurement, const Instruction& each) {
    Misreading& result = found_[measurement];
    result.line = each.line;
    result.is_padding = each.gate->sort == Sort::kPad;
    if (const auto held = tracer_.results().find(measurement); held != tracer_.results().end())
      set_flipped(held->second, result);
    if (each.gate->sort != Sort::kHeraldedNoise && !each.arguments.empty()) result.chance = each.arguments[0];
  }

  /// Whether this error now has just the effect of a wrong result of the qubit's readout.
  bool misreads(uint32_t qubit, Pauli error) const {
    const auto [result, basis] = readouts_[qubit];
    if (result == nullptr || !circuit::anticommute(error, basis)) return false;
    circuit::Parities flipped;
    tracer_.add_flipped(qubit, error, flipped);
    Misreading effect;
    set_flipped(flipped, effect);
    return effect.detectors == result->detectors && effect.observables == result->observables;
  }

  void add_flip(uint32_t qubit, double chance) {
    if (chance == 0) return;
    Misreading& result = *readouts_[qubit].result;
    if (result.chance == 0) result.chance = chance;
    result.is_ambiguous |= chance > result.chance;
  }

  void try_product(const Instruction& error) {
    if (error.targets.size() == 1 && !error.arguments.empty() &&
        misreads(error.targets[0].index, error.targets[0].pauli))
      add_flip(error.targets[0].index, error.arguments[0]);
  }

  /// It is a flip if all its errors misread one qubit.
  void try_channel(const Instruction& channel, std::span<const Target> group) {
    for (size_t side = 0; side < group.size(); side++) {
      const uint32_t qubit = group[side].index;
      bool is_flip = readouts_[qubit].result != nullptr;
      double sum = 0;
      for (uint32_t paulis = 1; is_flip && paulis < 1U << 2 * group.size(); paulis++) {
        const std::array<Pauli, 2> error{static_cast<Pauli>(paulis % 4), static_cast<Pauli>(paulis / 4)};
        const double chance = chance_of(channel, error[0], error[1]);
        is_flip = chance == 0 || (error[1 - side] == 0 && misreads(qubit, error[side]));
        sum += chance;
      }
      if (is_flip) add_flip(qubit, sum);
    }
  }

  const uint32_t detectors_;  ///< The observables' parities follow theirs.
  uint32_t earlier_detectors_ = detectors_;
  circuit::BackTracer tracer_;
  std::vector<Readout> readouts_;  ///< By qubit.
  std::vector<Misreading> found_;
};

}  // namespace

std::vector<Misreading> find_misreadings(const circuit::Circuit& circuit, const circuit::Unrolled& shot) {
  Scanner scanner(circuit, shot.counts());
  for (const Instruction* each : std::views::reverse(shot.instructions())) scanner.undo(*each);
  return std::move(scanner).take();
}

}  // namespace seamgrid::device
