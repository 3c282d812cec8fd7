#include "device/readout_noise.h"

#include <optional>
#include <utility>

#include "model/probability.h"

namespace seamgrid::device {
namespace {

using circuit::Instruction;
using Sort = circuit::Gate::Sort;

bool is_noise(Sort sort) {
  return sort == Sort::kNoise || sort == Sort::kHeraldedNoise || sort == Sort::kProductNoise;
}
bool acts_on_qubits(Sort sort) {
  return sort != Sort::kIgnored && sort != Sort::kPad && sort != Sort::kObservable;
}

class Scanner {
 public:
  explicit Scanner(uint32_t qubits) : qubits_(qubits) {}

  void add(const Instruction& each) {
    const circuit::Gate& gate = *each.gate;
    const double argument = each.arguments.empty() ? 0 : each.arguments[0];
    size_t measurement = chances_.size();
    chances_.resize(measurement + each.counts.measurements, is_noise(gate.sort) ? 0 : argument);
    if (!acts_on_qubits(gate.sort)) return;
    for (const circuit::Target& target : each.targets) {
      if (target.is_classical()) continue;
      Qubit& qubit = qubits_.at(target.index);
      if (is_noise(gate.sort)) {
        if (gate.basis != 0) qubit.errors[gate.basis] = argument;
        continue;
      }
      if (gate.sort == Sort::kReset) settle(qubit);
      const Qubit before = std::exchange(qubit, {});
      if (!gate.measures() || gate.arity != 1 || argument != 0) continue;
      qubit.measurement = measurement++;
      for (const circuit::Pauli error : {circuit::kX, circuit::kY, circuit::kZ})
        qubit.flip = either(qubit.flip, error == gate.basis ? 0 : before.errors[error]);
      if (gate.sort == Sort::kMeasureAndReset) settle(qubit);
    }
  }

  std::vector<double> finish() && {
    for (Qubit& qubit : qubits_) settle(qubit);
    return std::move(chances_);
  }

 private:
  struct Qubit {
    std::array<double, 4> errors{};  ///< By Pauli: the last since its last gate.
    size_t measurement = 0;          ///< If that gate was one,
    double flip = 0;                 ///< and the chance that such errors flipped it.
  };

  void settle(Qubit& qubit) {
    if (qubit.flip != 0)
      chances_[qubit.measurement] = either(chances_[qubit.measurement], std::exchange(qubit.flip, 0));
  }

  std::vector<Qubit> qubits_;
  std::vector<double> chances_;
};

}  // namespace

ReadoutNoise::ReadoutNoise(const circuit::Circuit& circuit, size_t loop_place) {
  circuit::Unrolled shot;
  for (size_t place = 0; const Instruction& each : circuit.instructions) {
    if (place++ != loop_place) {
      shot.add({&each, 1});
      continue;
    }
    in_pass_ = each.counts.measurements;
    before_middle_ = shot.counts().measurements + in_pass_;
    shot.add(each.body, 3);
  }
  Scanner scanner(circuit.qubits);
  for (const Instruction* each : shot.instructions()) scanner.add(*each);
  chances_ = std::move(scanner).finish();
}

uint64_t ReadoutNoise::place_of(uint64_t measurement, uint64_t in_shot) const {
  if (in_pass_ == 0 || measurement < before_middle_) return measurement;
  const uint64_t later = in_shot - measurement;
  return later <= chances_.size() - before_middle_ - in_pass_
             ? chances_.size() - later
             : before_middle_ + (measurement - before_middle_) % in_pass_;
}

}  // namespace seamgrid::device
