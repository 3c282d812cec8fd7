#include "circuit/detectors.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid::circuit {

Declarations find_declarations(const Unrolled& shot, uint32_t qubits) {
  Declarations found{.detectors = std::vector<Detector>(shot.counts().detectors)};
  std::vector<uint32_t> lines(found.detectors.size());
  BackTracer tracer(qubits, found.detectors.size(), shot.counts().measurements);
  uint32_t number = found.detectors.size();
  for (auto next = shot.instructions().rbegin(); next != shot.instructions().rend(); ++next) {
    const Instruction& instruction = **next;
    const auto measured = static_cast<uint32_t>(tracer.measurements());
    const Gate::Sort sort = instruction.gate->sort;
    if (sort == Gate::Sort::kDetector) {
      tracer.include(--number, instruction);
      found.detectors[number].declared = measured;
      lines[number] = instruction.line;
    }
    for (const Target& target : instruction.targets) {
      if (target.sort != Target::Sort::kRecord) continue;
      if (target.index > measured)
        throw Error("line {}: rec[-{}] is before the first measurement", instruction.line, target.index);
      if (sort == Gate::Sort::kDetector)
        toggle(found.detectors[number].measurements, measured - target.index);
      if (sort == Gate::Sort::kObservable)
        found.inclusions.push_back(
            {static_cast<uint32_t>(instruction.arguments[0]), measured - target.index, measured});
    }
    tracer.undo(instruction);
  }
  tracer.undo_start();
  std::ranges::reverse(found.inclusions);
  for (Detector& detector : found.detectors) {
    const BackTracer::Traits& traits = tracer.traits(number);
    if (traits.is_random) throw Error("line {}: the detector is random, even without noise", lines[number]);
    detector.sweep_bits = traits.sweep_bits;
    detector.is_negated = traits.is_negated();
    detector.earliest = std::min<int64_t>(traits.earliest, detector.declared);
    number++;
  }
  return found;
}

}  // namespace seamgrid::circuit
