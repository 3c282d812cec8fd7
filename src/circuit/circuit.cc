#include "circuit/circuit.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <string>

#include "base/error.h"
#include "base/printable.h"
#include "model/limits.h"

namespace seamgrid::circuit {
namespace {

using Sort = Gate::Sort;

char to_capital(char letter) { return letter >= 'a' && letter <= 'z' ? letter - 'a' + 'A' : letter; }

class Parser {
 public:
  explicit Parser(std::string_view text) : size_(text.size()), rest_(text) { take(kByteOrderMark); }

  Circuit parse() {
    parse_block(circuit_.instructions, circuit_.counts, 0);
    return std::move(circuit_);
  }
  uint32_t line() const { return line_; }

 private:
  [[noreturn]] void expected(std::string_view what) const {
    const std::string_view found = rest_.substr(0, std::min<size_t>(rest_.find_first_of("\r\n"), 20));
    throw Error("expected {}, but found \"{}\"", what, printable(found));
  }

  /// `word` is in capitals, and the text in any case.
  bool take(std::string_view word) {
    if (!std::ranges::equal(rest_.substr(0, word.size()), word, {}, to_capital)) return false;
    rest_.remove_prefix(word.size());
    return true;
  }
  void require(std::string_view word) {
    if (!take(word)) expected(fmt::format("'{}'", word));
  }
  void skip_to(size_t place) { rest_.remove_prefix(std::min(place, rest_.size())); }
  /// Skips blanks and a comment.
  bool at_end_of_line() {
    skip_to(rest_.find_first_not_of(" \t\r"));
    if (rest_.starts_with('#')) skip_to(rest_.find('\n'));
    return rest_.empty() || rest_[0] == '\n';
  }

  template <class Number>
  Number number(std::string_view what) {
    Number value{};
    const auto [end, failure] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), value);
    if (failure != std::errc() || !std::isfinite(static_cast<double>(value))) expected(what);
    skip_to(end - rest_.data());
    return value;
  }

  void parse_block(std::vector<Instruction>& block, Counts& counts, uint32_t depth) {
    if (depth > kMaxRepeatDepth) throw Error("loops are nested more than {} deep", kMaxRepeatDepth);
    while (true) {
      for (; at_end_of_line() && take("\n"); line_++) continue;
      if (depth == 0 ? rest_.empty() : take("}")) return;
      if (rest_.empty()) expected("'}'");
      const uint32_t offset = size_ - rest_.size();
      Instruction instruction{.gate = &parse_name(), .counts = {.size = 1}, .line = line_, .offset = offset};
      if (instruction.gate->sort == Sort::kRepeat) {
        at_end_of_line();
        instruction.passes = number<uint64_t>("a count of passes");
        if (instruction.passes == 0) throw Error("a loop needs one pass or more");
        at_end_of_line();
        require("{");
        parse_block(instruction.body, instruction.counts, depth + 1);
      } else {
        parse_arguments(instruction.arguments);
        parse_targets(instruction.targets);
        check_and_count(instruction);
      }
      counts.add(instruction.counts, instruction.passes);
      if (instruction.gate->sort != Sort::kIgnored) block.push_back(std::move(instruction));
    }
  }

  const Gate& parse_name() {
    std::string name(rest_.substr(0, std::min<size_t>(rest_.find_first_of(" \t\r\n#(["), 32)));
    std::ranges::transform(name, name.begin(), to_capital);
    const Gate* const gate = find_gate(name);
    if (gate == nullptr) expected("an instruction of a Stim circuit");
    skip_to(name.size());
    if (take("[")) {
      skip_to(rest_.find_first_of("]\n"));
      require("]");
    }
    return *gate;
  }

  void parse_arguments(std::vector<double>& arguments) {
    if (!take("(")) return;
    for (at_end_of_line(); !take(")"); at_end_of_line()) {
      if (!arguments.empty()) require(",");
      at_end_of_line();
      take("+");
      arguments.push_back(number<double>("a number"));
    }
  }

  void parse_targets(std::vector<Target>& targets) {
    while (!at_end_of_line()) {
      if (!targets.empty() && !targets.back().joins_next && take("*")) {
        targets.back().joins_next = true;
        continue;
      }
      Target& target = targets.emplace_back();
      if (take("REC[-")) {
        target.sort = Target::Sort::kRecord;
      } else if (take("SWEEP[")) {
        target.sort = Target::Sort::kSweepBit;
      } else {
        target.is_inverted = take("!");
        target.pauli = take("X") ? kX : take("Y") ? kY : take("Z") ? kZ : 0;
        if (target.pauli != 0) target.sort = Target::Sort::kPauli;
      }
      target.index = number<uint32_t>("a target");
      if (target.index > kMaxIndex || (target.sort == Target::Sort::kRecord && target.index == 0))
        throw Error("a target's number, {}, is out of range", target.index);
      if (target.is_classical()) require("]");
    }
    if (!targets.empty() && targets.back().joins_next) expected("a target after '*'");
  }

  static bool suits(const Gate& gate, const Target& target, size_t place) {
    if (gate.arity == 0) return target.sort == Target::Sort::kPauli;
    if (target.joins_next) return false;
    if (gate.sort == Sort::kObservable && target.sort == Target::Sort::kPauli) return true;
    if (gate.sort == Sort::kObservable || gate.sort == Sort::kDetector)
      return target.sort == Target::Sort::kRecord;
    if (target.is_classical()) return gate.controlled_by(place % 2) != 0;
    return target.sort == Target::Sort::kQubit && (gate.measures() || !target.is_inverted) &&
           (gate.sort != Sort::kPad || target.index <= 1);
  }

  void check_and_count(Instruction& instruction) {
    const Gate& gate = *instruction.gate;
    const std::vector<Target>& targets = instruction.targets;
    for (size_t place = 0; place < targets.size(); place++) {
      const Target& target = targets[place];
      if (!suits(gate, target, place)) throw Error("the instruction can't take its target {}", place + 1);
      if (target.sort == Target::Sort::kRecord) continue;
      uint32_t& count = target.is_classical() ? circuit_.sweep_bits : circuit_.qubits;
      count = std::max(count, target.index + 1);
    }
    if (gate.arity == 2 && targets.size() % 2 != 0) throw Error("the instruction takes pairs of targets");
    for_each_group_backwards(instruction, [&](std::span<const Target> group) {
      if (gate.arity == 2 && group[0].index == group[1].index && !group[0].is_classical() &&
          !group[1].is_classical())
        throw Error("qubit {} is paired with itself", group[0].index);
      instruction.counts.measurements += gate.measures() ? 1 : 0;
    });
    instruction.counts.detectors = gate.sort == Sort::kDetector ? 1 : 0;
    instruction.counts.size += targets.size();
    const auto is_chance = [](double value) { return value >= 0 && value <= 1; };
    if ((gate.measures() || gate.sort == Sort::kNoise || gate.sort == Sort::kProductNoise) &&
        !std::ranges::all_of(instruction.arguments, is_chance))
      throw Error("a probability must be from 0 to 1");
    if (gate.sort != Sort::kObservable) return;
    const double index = instruction.arguments.size() == 1 ? instruction.arguments[0] : -1;
    if (index < 0 || index >= kMaxObservables || index != std::floor(index))
      throw Error("an observable needs one whole number below {}", kMaxObservables);
    circuit_.observables = std::max(circuit_.observables, static_cast<uint32_t>(index) + 1);
  }

  const size_t size_;
  std::string_view rest_;
  uint32_t line_ = 1;
  Circuit circuit_;
};

}  // namespace

void Counts::add(const Counts& more, uint64_t times) {
  for (const auto field : {&Counts::measurements, &Counts::detectors, &Counts::size})
    this->*field = std::min<__uint128_t>(this->*field + __uint128_t{more.*field} * times, kMany);
}

Circuit parse_circuit(std::string_view text, std::string_view source_name) {
  if (text.size() > kMaxDemBytes)
    throw Error("{}: it has over {} bytes, the limit", source_name, kMaxDemBytes);
  Parser parser(text);
  try {
    return parser.parse();
  } catch (const Error& error) {
    throw Error("{}: line {}: {}", source_name, parser.line(), error.what());
  }
}

void Unrolled::add(std::span<const Instruction> instructions, uint64_t passes) {
  counts_.add({.size = 1}, passes);
  for (const Instruction& instruction : instructions) {
    Counts whole;
    whole.add(instruction.counts, instruction.passes);
    counts_.add(whole, passes);
  }
  if (counts_.size > kMaxUnrolledSize)
    throw Error("over {} targets would have to be unrolled, which is the limit", kMaxUnrolledSize);
  unroll(instructions, passes);
}

void Unrolled::unroll(std::span<const Instruction> instructions, uint64_t passes) {
  for (uint64_t pass = 0; pass < passes; pass++) {
    for (const Instruction& each : instructions)
      each.gate->sort == Sort::kRepeat ? unroll(each.body, each.passes) : instructions_.push_back(&each);
  }
}

}  // namespace seamgrid::circuit
