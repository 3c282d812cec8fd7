#include "device/program/compiled.h"

#include <algorithm>

#include "device/program/windows.h"
#include "model/revised.h"

namespace seamgrid::device {

CompiledProgram::CompiledProgram(const CompiledCover& compiled)
    : cover(compiled.cover),
      model(revised_if_needed(
          compiled.model.with_windowing(default_windows(compiled)).steered(Steering::kWeightsAndSlot))),
      steps(model.folding().slots()),
      frames(cover) {
  for (const Cover::Shot& shot : cover.shots) add_steps(shot);
  for (size_t block = 0; block < cover.blocks.size(); block++) add_inclusions(block);
  if (observables > kMaxProgramObservables)
    throw Error("it has {} observables, and the limit is {}", observables, kMaxProgramObservables);
  effects = find_effects(compiled, frames);
  changes = find_changes(cover, frames, effects, effects);
  check_joins(model);
}

BlockId CompiledProgram::block_named(std::string_view name) const {
  const auto found = std::ranges::find(cover.order.names, name);
  if (found == cover.order.names.end()) throw Error("the program has no block \"{}\"", name);
  return found - cover.order.names.begin();
}

void CompiledProgram::add_steps(const Cover::Shot& shot) {
  circuit::Unrolled whole;
  std::vector<uint32_t> sizes;
  std::vector<uint64_t> starts;  // By use, in measurements.
  for (const BlockId block : shot.path) {
    const ParsedBlock& parsed = *cover.blocks[block];
    starts.push_back(whole.counts().measurements);
    whole.add(parsed.circuit.instructions);
    for (size_t round = 0; round + 1 < parsed.cuts.size(); round++)
      sizes.push_back(parsed.cuts[round + 1] - parsed.cuts[round]);
  }
  const std::vector<circuit::Detector> detectors = find_declarations(whole, cover.qubits).detectors;
  std::vector<Step> own = make_steps(detectors, sizes, {}, 0, whole.counts().measurements);
  for (uint32_t round = 0, first = 0; round < own.size(); first += sizes[round++]) {
    auto [context, first_use] = context_in(cover.order, cover.reach, shot.path, round);
    for (const circuit::Detector& detector : std::span(detectors).subspan(first, sizes[round])) {
      if (round >= cover.reach.before && detector.earliest <= starts[first_use])
        throw Error("among the blocks {}, a detector depends on what came {} or more rounds before it",
                    cover.order.describe(context.path), cover.reach.before);
    }
    if (!slots.try_emplace(std::move(context), shot.first_slot + round).second) continue;
    lookback = std::max(lookback, own[round].lookback);
    fingerprint = own[round].fingerprint(fingerprint);
    steps[shot.first_slot + round] = std::move(own[round]);
  }
}

void CompiledProgram::add_inclusions(BlockId block) {
  const ParsedBlock& parsed = *cover.blocks[block];
  const std::span<const uint32_t> own = frames.own_observables(block);
  observables = std::max(observables, parsed.circuit.observables);
  sweep_bits = std::max(sweep_bits, parsed.circuit.sweep_bits);
  Step whole{.measurements = static_cast<uint32_t>(parsed.circuit.counts.measurements)};
  uint32_t left = whole.measurements;
  for (const circuit::Instruction* instruction : parsed.unrolled.instructions()) {
    left -= instruction->counts.measurements;
    if (instruction->gate->sort != circuit::Gate::Sort::kObservable) continue;
    for (const circuit::Target& target : instruction->targets) {
      if (target.sort != circuit::Target::Sort::kRecord) continue;
      whole.inclusions.emplace_back(std::ranges::find(own, instruction->arguments[0]) - own.begin(),
                                    left + target.index);
      lookback = std::max(lookback + whole.measurements, left + target.index) - whole.measurements;
    }
  }
  fingerprint = whole.fingerprint(fingerprint);
  inclusions.push_back(std::move(whole.inclusions));
}

void CompiledProgram::check_joins(const Model& checked) const {
  if (const std::optional<BlockPath> path = cover.find_bad_join(checked)) {
    throw Error(
        "the graph of the blocks {} depends on blocks that came long before, as it does if a block exchanges "
        "X and Z. Give each state blocks of its own",
        cover.order.describe(*path));
  }
}

}  // namespace seamgrid::device
