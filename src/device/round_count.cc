#include "device/round_count.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "device/shot_steps.h"

namespace seamgrid::device {
namespace {

using circuit::Counts;
using circuit::Instruction;
using Sort = circuit::Gate::Sort;

bool has_a_chance(const Instruction& instruction) {
  return std::ranges::any_of(instruction.arguments, [](double chance) { return chance > 0; });
}

/// How often a circuit measures each product of Paulis.
class Census {
 public:
  struct Product {
    size_t qubits = 0;
    size_t first_result = 0;  ///< Only for comparing two products.
    uint64_t times = 0;
    bool is_in_a_detector = false;
    /// For each place that measures it: the targets of noise since the one before, or since the start.
    std::vector<uint64_t> noise_before;
    uint64_t noise_so_far = 0;     ///< Their sum.
    size_t places_with_flips = 0;  ///< At which the result has a chance of its own to be wrong.

    /// Only the noise before the first may differ, as the preparation's does. So none is a perfect round
    /// among noisy ones.
    bool has_even_noise() const {
      const auto later = std::span(noise_before).subspan(1);
      const auto is_even = [&](uint64_t noise) {
        return noise == later[0] && (noise == 0 || noise_before[0] != 0);
      };
      return places_with_flips % noise_before.size() == 0 && std::ranges::all_of(later, is_even);
    }
  };

  explicit Census(const circuit::Circuit& circuit) { walk(circuit.instructions, 1); }

  /// Leaves out such results as those of teleported gates.
  std::vector<Product> in_detectors() const {
    std::vector<Product> found;
    for (const auto& [paulis, product] : products_) {
      if (product.is_in_a_detector) found.push_back(product);
    }
    return found;
  }
  bool has_coordinates() const { return has_coordinates_; }
  bool has_noise() const {
    return noise_ != 0 || std::ranges::any_of(
                              products_, [](const auto& each) { return each.second.places_with_flips != 0; });
  }

 private:
  using Paulis = std::vector<std::pair<uint32_t, circuit::Pauli>>;

  /// Visits each loop's body once, and counts it for all its passes.
  void walk(std::span<const Instruction> instructions, uint64_t times) {
    for (const Instruction& each : instructions) {
      const Sort sort = each.gate->sort;
      if (sort == Sort::kRepeat) {
        walk(each.body, std::min<__uint128_t>(__uint128_t{times} * each.passes, Counts::kMany));
      } else if (sort == Sort::kMeasure || sort == Sort::kMeasureAndReset) {
        measure(each, times);
      } else if (sort == Sort::kDetector) {
        declare(each);
      } else {
        results_.resize(results_.size() + each.counts.measurements);
        if (sort == Sort::kNoise || sort == Sort::kHeraldedNoise || sort == Sort::kProductNoise)
          noise_ += has_a_chance(each) ? each.targets.size() : 0;
      }
    }
  }

  void measure(const Instruction& instruction, uint64_t times) {
    results_.resize(results_.size() + instruction.counts.measurements);
    size_t result = results_.size();
    for_each_group_backwards(instruction, [&](std::span<const circuit::Target> targets) {
      Paulis paulis;
      for (const auto& target : targets)
        paulis.emplace_back(target.index, target.pauli | instruction.gate->basis);
      std::ranges::sort(paulis);
      Product& product = products_.try_emplace(paulis, Product{paulis.size(), --result}).first->second;
      product.times = std::min(product.times + times, Counts::kMany);
      product.noise_before.push_back(noise_ - std::exchange(product.noise_so_far, noise_));
      product.places_with_flips += has_a_chance(instruction);
      results_[result] = &product;
    });
  }

  void declare(const Instruction& detector) {
    has_coordinates_ |= !detector.arguments.empty();
    for (const circuit::Target& target : detector.targets) {
      if (target.index > results_.size()) continue;
      if (Product* const product = results_[results_.size() - target.index]) product->is_in_a_detector = true;
    }
  }

  std::map<Paulis, Product> products_;
  std::vector<Product*> results_;  ///< Null for heralds and padding.
  uint64_t noise_ = 0;             ///< Its targets so far.
  bool has_coordinates_ = false;
};

std::string doubt_about_times(const Model& model) {
  const Round own = model.source_length();
  if (std::ranges::count(model.kind(own - 1, own).layers, 1) != 0) return {};
  return fmt::format("the model's {} rounds are not the steps of a coordinate of the detectors", own);
}

}  // namespace

std::string doubt_about_rounds(const circuit::Circuit& circuit, const Model& model) {
  const Round own = model.source_length();
  const auto [head, period, tail] = model.folding();
  if (const uint64_t in_pass = detectors_in_pass(circuit); in_pass != 0 && period != 0) {
    const uint64_t in_period = model.first_detector(head + period, own) - model.first_detector(head, own);
    if (in_period != period * in_pass) {
      return fmt::format("each of the model's {} rounds holds {:g} passes of the loop", own,
                         static_cast<double>(in_period) / period / static_cast<double>(in_pass));
    }
  }

  const Census census(circuit);
  const std::vector<Census::Product> products = census.in_detectors();
  std::optional<size_t> first_round_end;
  for (const Census::Product& each : products) {
    if (each.times == own) first_round_end = std::max(first_round_end.value_or(0), each.first_result);
  }
  for (const Census::Product& each : products) {
    const bool is_readout = each.times == 1 && each.qubits == 1 && each.first_result > first_round_end;
    if (each.times != own && !is_readout) {
      return fmt::format("the model has {} rounds, but the circuit measures one of its checks {}", own,
                         each.times == 1 ? "once" : fmt::format("{} times", each.times));
    }
    if (!each.has_even_noise())
      return fmt::format("some of the model's {} rounds lack noise that the others have", own);
  }
  if (!first_round_end) return fmt::format("the model has {} rounds, but the circuit repeats no check", own);
  if (!census.has_noise()) return "the circuit has no noise to show whether one of its rounds is perfect";
  return census.has_coordinates() ? doubt_about_times(model) : "";
}

}  // namespace seamgrid::device
