#include "circuit/back_tracer.h"

#include <algorithm>

namespace seamgrid::circuit {

using Sort = Gate::Sort;

void toggle(Parities& set, uint32_t parity) {
  const auto at = std::ranges::lower_bound(set, parity);
  at != set.end() && *at == parity ? set.erase(at) : set.insert(at, parity);
}

void BackTracer::include(uint32_t parity, const Instruction& instruction) {
  for (const Target& target : instruction.targets) {
    if (target.sort == Target::Sort::kRecord) include(parity, measurements_ - target.index);
    if (target.sort == Target::Sort::kPauli) multiply(parity, {&target, 1}, 0);
  }
}

void BackTracer::multiply(uint32_t parity, uint32_t qubit, Pauli pauli) {
  std::vector<Factor>& factors = qubits_[qubit];
  auto at = std::ranges::lower_bound(factors, parity, {}, &Factor::parity);
  if (at == factors.end() || at->parity != parity) at = factors.insert(at, {parity, 0});
  traits_[parity].phase += product_phase(at->pauli, pauli);
  at->pauli ^= pauli;
  if (at->pauli == 0) factors.erase(at);
}

void BackTracer::multiply(uint32_t parity, std::span<const Target> product, Pauli basis) {
  for (const Target& target : product) {
    multiply(parity, target.index, target.pauli | basis);
    traits_[parity].phase += target.is_inverted ? 2 : 0;
  }
}

void BackTracer::add_flipped(uint32_t qubit, Pauli error, Parities& flipped) const {
  for (const auto [parity, pauli] : qubits_[qubit]) {
    if (anticommute(pauli, error)) toggle(flipped, parity);
  }
}

Parities BackTracer::anticommuting(std::span<const Target> product, Pauli basis) const {
  Parities found;
  for (const Target& target : product) add_flipped(target.index, target.pauli | basis, found);
  return found;
}

Parities BackTracer::take_result() {
  auto node = results_.extract(--measurements_);
  if (node.empty()) return {};
  for (const uint32_t parity : node.mapped()) traits_[parity].earliest = measurements_;
  return std::move(node.mapped());
}

void BackTracer::undo(const Instruction& instruction) {
  const Gate& gate = *instruction.gate;
  for_each_group_backwards(instruction, [&](std::span<const Target> group) {
    if (gate.sort == Sort::kUnitary) undo_unitary(gate, group);
    if (gate.sort == Sort::kReset || gate.sort == Sort::kMeasureAndReset)
      undo_reset(group[0].index, gate.basis);
    if (gate.sort == Sort::kMeasure || gate.sort == Sort::kMeasureAndReset)
      undo_measurement(group, gate.basis);
    if (gate.sort == Sort::kHeraldedNoise) take_result();
    if (gate.sort == Sort::kPad) {
      for (const uint32_t parity : take_result()) traits_[parity].phase += 2 * group[0].index;
    }
    if (gate.sort == Sort::kRotation) {
      for (const uint32_t parity : anticommuting(group, 0)) {
        multiply(parity, group, 0);
        traits_[parity].phase += gate.is_inverse ? 1 : 3;
      }
    }
  });
}

void BackTracer::undo_unitary(const Gate& gate, std::span<const Target> group) {
  if (gate.arity == 1) {
    for (auto& [parity, pauli] : qubits_[group[0].index]) {
      traits_[parity].phase += gate.images[pauli].phase;
      pauli = gate.images[pauli].first;
    }
    return;
  }
  for (const int control : {0, 1}) {
    if (group[control].is_classical())
      return undo_feedback(group[control], group[1 - control], gate.controlled_by(control));
  }
  std::array<std::span<const Factor>, 2> left{qubits_[group[0].index], qubits_[group[1].index]};
  const auto next = [&](int side) { return left[side].empty() ? UINT32_MAX : left[side][0].parity; };
  for (uint32_t parity = 0; (parity = std::min(next(0), next(1))) != UINT32_MAX;) {
    uint32_t given = 0;
    for (const int side : {0, 1}) {
      if (next(side) != parity) continue;
      given |= left[side][0].pauli << 2 * side;
      left[side] = left[side].subspan(1);
    }
    const Gate::Image& image = gate.images[given];
    traits_[parity].phase += image.phase;
    if (image.first != 0) scratch_[0].push_back({parity, image.first});
    if (image.second != 0) scratch_[1].push_back({parity, image.second});
  }
  for (const int side : {0, 1}) {
    qubits_[group[side].index].swap(scratch_[side]);
    scratch_[side].clear();
  }
}

void BackTracer::undo_feedback(const Target& control, const Target& qubit, Pauli pauli) {
  if (qubit.is_classical()) return;
  for (const uint32_t parity : anticommuting({&qubit, 1}, pauli)) {
    control.sort == Target::Sort::kRecord ? include(parity, measurements_ - control.index)
                                          : toggle(traits_[parity].sweep_bits, control.index);
  }
}

void BackTracer::undo_measurement(std::span<const Target> product, Pauli basis) {
  for (const uint32_t parity : anticommuting(product, basis)) traits_[parity].is_random = true;
  for (const uint32_t parity : take_result()) multiply(parity, product, basis);
}

void BackTracer::undo_reset(uint32_t qubit, Pauli basis) {
  for (const auto [parity, pauli] : qubits_[qubit]) {
    traits_[parity].is_random |= pauli != basis;
    traits_[parity].earliest = measurements_;
  }
  qubits_[qubit].clear();
}

void BackTracer::undo_start() {
  for (uint32_t qubit = 0; qubit < qubits_.size(); qubit++) undo_reset(qubit, kZ);
}

void BackTracer::forget_from(uint32_t parity) {
  for (std::vector<Factor>& factors : qubits_)
    factors.erase(std::ranges::lower_bound(factors, parity, {}, &Factor::parity), factors.end());
  for (auto& [measurement, held] : results_) held.erase(std::ranges::lower_bound(held, parity), held.end());
}

}  // namespace seamgrid::circuit
