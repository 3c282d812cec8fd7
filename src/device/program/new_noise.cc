#include "device/program/new_noise.h"

#include <algorithm>
#include <map>

#include "base/hash.h"
#include "base/pack.h"
#include "model/hubs.h"
#include "rounds/named_model.h"
#include "rounds/steering.h"

namespace seamgrid::device {
namespace {

using Sort = circuit::Gate::Sort;

/// Each target with its gate, since noise decides which instructions Stim joins.
auto without_noise(const ParsedBlock& block) {
  std::vector<std::tuple<const circuit::Gate*, double, circuit::Target>> all;
  for (const circuit::Instruction* instruction : block.unrolled.instructions()) {
    const Sort sort = instruction->gate->sort;
    if (sort == Sort::kNoise || sort == Sort::kProductNoise) continue;
    if (sort == Sort::kDetector || sort == Sort::kObservable)
      all.emplace_back(instruction->gate, sort == Sort::kObservable ? instruction->arguments[0] : 0,
                       circuit::Target{});
    for (const circuit::Target& target : instruction->targets) all.emplace_back(instruction->gate, 0, target);
  }
  return all;
}

/// Whether no outcome that is final by the first can change by the second.
bool waits_long_enough(const Effects& first, const Effects& now) {
  return std::ranges::equal(first.last_rounds, now.last_rounds, [](const auto& awaited, const auto& needed) {
    return std::ranges::equal(awaited, needed, std::greater_equal());
  });
}

Model model_with(const CompiledProgram& program, const Kinds& kinds) {
  return model_of(program.cover, kinds)
      .with_windowing(program.model.windowing())
      .steered(Steering::kWeightsAndSlot);
}

/// How Stim splits an error can depend on rounds beyond the cover's reach, and so can weights. This gives
/// each round the kind of the first one that it must be like.
Kinds evened_out(const CompiledProgram& program, Kinds kinds) {
  const Cover& cover = program.cover;
  const uint32_t backer_reach = program.model.backer_reach();
  const Reach of_kind{cover.reach.before - SteeringCode::neighbours_before(backer_reach),
                      cover.reach.after - SteeringCode::neighbours_after(backer_reach)};
  std::map<std::pair<Context, uint32_t>, uint32_t> firsts;
  std::map<uint32_t, uint32_t> new_numbers;
  const std::vector<KindArrays> all = std::exchange(kinds.distinct, {});
  for (const Cover::Place& at : cover.places()) {
    uint32_t& kind = kinds.of_round[at.shot->first_round + at.round];
    const Context context = context_in(cover.order, of_kind, at.shot->path, at.round).first;
    const uint32_t first =
        firsts.try_emplace({context, program.model.kind_index(at.slot(), kEndless)}, kind).first->second;
    const auto [numbered, is_new] = new_numbers.try_emplace(first, kinds.distinct.size());
    if (is_new) kinds.distinct.push_back(all[first]);
    kind = numbered->second;
  }
  return kinds;
}

}  // namespace

DeadChecks find_dead_checks(const Cover& cover, const Model& model) {
  DeadChecks hashes(cover.blocks.size());
  for (const Cover::Place& at : cover.places()) {
    const RoundKind& kind = model.kind(at.slot(), kEndless);
    uint64_t& hash = hashes[at.block()];
    for (EdgeIndex edge = 0; edge < kind.first_absent(); edge++) {
      if (kind.edges[edge].weight <= kNearlyFree) hash = checksum(pack(std::tuple(at.slot(), edge)), hash);
    }
  }
  return hashes;
}

NewNoise find_new_noise(const CompiledProgram& program, std::vector<std::shared_ptr<ParsedBlock>> blocks,
                        const ErrorModelOf& error_model_of) {
  Cover cover = program.cover;
  for (size_t block = 0; block < blocks.size(); block++) {
    if (without_noise(*blocks[block]) != without_noise(*cover.blocks[block]))
      throw Error("the new block \"{}\" differs from the program's in more than its noise",
                  cover.order.names[block]);
  }
  cover.blocks = blocks;
  CoverErrors errors = find_errors(cover, error_model_of);
  const Graph& graph = errors.graph;
  size_t edges = 0;
  bool has_all = true;
  for (const Cover::Place& at : cover.places()) {
    for (const Edge& edge : program.model.kind(at.slot(), kEndless).edges) {
      has_all &= cover.number_of(edge, at, graph) != Graph::kNoEdge;
      edges++;
    }
  }
  if (has_all && edges == graph.edges.size()) {
    const auto kinds_with = [&](const std::vector<bool>& is_split) {
      return find_kinds(errors.dem, ObservableSets(), graph, cover.layers, Edition::kCurrent, cover.twins,
                        is_split);
    };
    Kinds kinds = kinds_with({});
    Model model = model_with(program, kinds);
    // Which edges are split depends on the noise, and a run can't change that.
    if (!has_same_edges(program.model, model))
      model = model_with(program, kinds = kinds_with(cover.is_split));
    if (has_same_edges(program.model, model)) {
      if (cover.find_bad_join(model)) model = model_with(program, evened_out(program, kinds));
      program.check_joins(model);
      const Effects effects = find_effects({cover, std::move(errors), model}, program.frames);
      if (effects.constants != program.effects.constants)
        throw Error(
            "the new noise takes an error that flips no detector across 0.5. Give that a block of its own");
      auto changes = find_changes(cover, program.frames, program.effects, effects);
      if (std::ranges::all_of(changes, std::ranges::empty) || waits_long_enough(program.effects, effects))
        return {std::move(blocks), model, std::move(changes), find_dead_checks(cover, model)};
    }
  }
  throw Error(
      "the new noise has other edges than the program. Give both some of every kind of noise, at 1e-9 or "
      "more");
}

}  // namespace seamgrid::device
