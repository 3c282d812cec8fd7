#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "circuit/gates.h"

namespace seamgrid::circuit {

constexpr uint32_t kMaxIndex =
    (1 << 24) - 1;  ///< Of a qubit or a sweep bit, and the furthest `rec`, as in Stim.
/// Of what is unrolled, in targets and instructions.
constexpr uint64_t kMaxUnrolledSize = 1 << 26;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

struct Target {
  enum class Sort : uint8_t { kQubit, kPauli, kRecord, kSweepBit };
  uint32_t index = 0;  ///< A record's counts back from the latest, which is 1.
  Sort sort = Sort::kQubit;
  Pauli pauli = 0;
  bool is_inverted = false;
  bool joins_next = false;  ///< By a `*`.

  bool operator==(const Target&) const = default;
  bool is_classical() const { return sort == Sort::kRecord || sort == Sort::kSweepBit; }
};

/// What some instructions come to, unrolled. Each saturates at `kMany`.
struct Counts {
  static constexpr uint64_t kMany = uint64_t{1} << 62;
  uint64_t measurements = 0;
  uint64_t detectors = 0;
  uint64_t size = 0;

  void add(const Counts& more, uint64_t times = 1);
};

struct Instruction {
  const Gate* gate = nullptr;
  std::vector<double> arguments;
  std::vector<Target> targets;
  uint64_t passes = 1;            ///< Of a loop,
  std::vector<Instruction> body;  ///< and what it repeats.
  Counts counts;                  ///< Of one pass.
  uint32_t line = 0;
  uint32_t offset = 0;  ///< In the text.
};

/// Calls `visit` with each run of targets that go together, from the last to the first.
template <class Visit>
void for_each_group_backwards(const Instruction& instruction, const Visit& visit) {
  const std::span<const Target> targets = instruction.targets;
  for (size_t end = targets.size(), begin = 0; end != 0; end = begin) {
    begin = end - std::max<size_t>(instruction.gate->arity, 1);
    while (begin != 0 && targets[begin - 1].joins_next) begin--;
    visit(targets.subspan(begin, end - begin));
  }
}

/// A Stim circuit, with its loops.
struct Circuit {
  std::vector<Instruction> instructions;
  Counts counts;
  uint32_t qubits = 0;
  uint32_t observables = 0;
  uint32_t sweep_bits = 0;
};

/// Throws `Error`, naming `source_name`, the line and the cause.
Circuit parse_circuit(std::string_view text, std::string_view source_name);

/// Instructions in their order of running, without loops. They stay their circuits'.
class Unrolled {
 public:
  /// Throws `Error` past `kMaxUnrolledSize`.
  void add(std::span<const Instruction> instructions, uint64_t passes = 1);

  std::span<const Instruction* const> instructions() const { return instructions_; }
  const Counts& counts() const { return counts_; }

 private:
  void unroll(std::span<const Instruction> instructions, uint64_t passes);

  std::vector<const Instruction*> instructions_;
  Counts counts_;
};

}  // namespace seamgrid::circuit
