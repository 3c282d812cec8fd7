#include "device/program/cover.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "model/limits.h"
#include "rounds/steering.h"

namespace seamgrid::device {
namespace {

using Sort = circuit::Gate::Sort;

constexpr size_t kTimeAxis = kMaxAxes - 1;
/// Stim takes about a minute for so many.
constexpr uint64_t kMaxCoverDetectors = 1 << 20;
constexpr uint32_t kMaxBackerReach = 8;
constexpr uint32_t kWiderMargin = 2;

Cover parse_blocks(std::span<const Block> blocks, Cuts where) {
  if (blocks.empty() || blocks.size() > kMaxBlocks)
    throw Error("it has {} blocks, but needs 1 to {}", blocks.size(), kMaxBlocks);
  Cover cover;
  std::vector<std::string>& names = cover.order.names;
  for (const Block& block : blocks) {
    if (std::ranges::count(names, block.name) != 0) throw Error("two blocks are named \"{}\"", block.name);
    names.push_back(block.name);
    cover.blocks.push_back(std::make_shared<ParsedBlock>(block.name, block.circuit, where));
    cover.qubits = std::max(cover.qubits, cover.blocks.back()->circuit.qubits);
  }
  for (const Block& block : blocks) {
    std::set<char8_t> next;
    for (const std::string& name : block.next) {
      const auto found = std::ranges::find(names, name);
      if (found == names.end()) throw Error("there is no block \"{}\" to follow \"{}\"", name, block.name);
      next.insert(found - names.begin());
    }
    cover.order.next.emplace_back(next.begin(), next.end());
  }
  return cover;
}

/// Plans the shots for the blocks' present cuts. A round's graph may depend on `margin` more rounds each way.
void lay_out(Cover& cover, uint32_t backer_reach, uint32_t margin) {
  cover.order.rounds.clear();
  for (const auto& block : cover.blocks) cover.order.rounds.push_back(block->cuts.size() - 1);
  cover.order.check();
  // A kind of round names edges of its backers' rounds, whose numbers depend on the rounds beside those.
  const uint32_t gap = SteeringCode::neighbours_before(backer_reach);
  cover.reach = {gap + backer_reach + 1 + margin,
                 SteeringCode::neighbours_after(backer_reach) + backer_reach + 1 + margin};
  cover.shots.clear();
  cover.layers = {.starts = {0}, .time_axis = kTimeAxis};
  for (BlockPath& path : plan_cover(cover.order, cover.reach)) {
    const uint32_t first_round = cover.layers.rounds();
    for (const BlockId block : path) {
      const uint32_t first = cover.layers.starts.back();
      for (const uint32_t cut : std::span(cover.blocks[block]->cuts).subspan(1))
        cover.layers.starts.push_back(first + cut);
      if (cover.layers.starts.back() <= kMaxCoverDetectors) continue;
      throw Error(
          "it takes over {} detectors, the limit, to show every way in which its blocks meet. Let a long "
          "block be a short one that repeats, and give the shortest ones more rounds or fewer followers",
          kMaxCoverDetectors);
    }
    cover.shots.push_back(
        {std::move(path), first_round, static_cast<uint32_t>(first_round + gap * (cover.shots.size() + 1))});
  }
}

/// Joins rounds of the blocks until no edge skips one. Returns whether it joined any.
bool join_skipped_rounds(Cover& cover, const Graph& graph) {
  std::vector<uint32_t> reach{0};  // By cut: the first cut that no edge from before it crosses.
  for (uint32_t detector = 0; detector < graph.detectors(); detector++) {
    reach.push_back(reach.back());
    for (const GraphEdge& edge : graph.edges_from(detector, detector + 1))
      reach.back() = std::max(reach.back(), edge.high + 1);
  }
  bool has_joined = false;
  uint32_t first = 0;
  for (const Cover::Shot& shot : cover.shots) {
    for (const BlockId block : shot.path) {
      std::vector<uint32_t>& cuts = cover.blocks[block]->cuts;
      for (size_t round = 0; round + 1 < cuts.size();) {
        if (reach[first + cuts[round]] <= first + cuts[round + 1]) {
          round++;
          continue;
        }
        if (cuts.size() == 2)
          throw Error(
              "an error flips detectors before and after block \"{}\". Make it a part of its neighbour",
              cover.order.names[block]);
        cuts.erase(cuts.begin() + std::min(round + 1, cuts.size() - 2));
        has_joined = true;
      }
      first += cuts.back();
    }
  }
  return has_joined;
}

std::vector<uint32_t> find_twins(const Cover& cover) {
  std::vector<uint32_t> twins;
  std::map<BlockId, uint32_t> first_detectors;
  for (const Cover::Shot& shot : cover.shots) {
    for (const BlockId block : shot.path) {
      const uint32_t first = first_detectors.try_emplace(block, twins.size()).first->second;
      for (uint32_t own = 0; own < cover.blocks[block]->cuts.back(); own++) twins.push_back(first + own);
    }
  }
  return twins;
}

CompiledCover compile_with_margin(std::span<const Block> blocks, Cuts where, uint32_t margin,
                                  const ErrorModelOf& error_model_of) {
  Cover cover = parse_blocks(blocks, where);
  // Most programs take one turn. Each other leaves fewer rounds, or a longer reach, or adds the twins. Those
  // come only where they are needed, so that stored programs keep their models.
  bool has_twins = false;
  for (uint32_t backer_reach = 1; backer_reach <= kMaxBackerReach;) {
    lay_out(cover, backer_reach, margin);
    CoverErrors errors = find_errors(cover, error_model_of);
    if (join_skipped_rounds(cover, errors.graph)) continue;
    if (has_twins) cover.twins = find_twins(cover);
    Kinds kinds =
        find_kinds(errors.dem, ObservableSets(), errors.graph, cover.layers, Edition::kCurrent, cover.twins);
    if (std::exchange(backer_reach, kinds.traits.backer_reach) < kinds.traits.backer_reach) continue;
    cover.is_split = kinds.is_split;
    Model model = model_of(cover, std::move(kinds));
    if (!std::exchange(has_twins, true) && cover.find_bad_join(model)) continue;
    return {std::move(cover), std::move(errors), std::move(model)};
  }
  throw Error("the pieces of an error lie over {} rounds apart, the limit", kMaxBackerReach);
}

}  // namespace

Model model_of(const Cover& cover, Kinds kinds) {
  const uint32_t empty = kinds.distinct.size();
  kinds.distinct.push_back(
      {.part_starts = std::vector<VertexIndex>(kPartCount + 1), .vertex_edges = {0}, .first_backer = {0}});
  kinds.traits.parts.observed = kinds.traits.parts.present;  // A later block may measure either basis.
  ModelParts parts{.traits = kinds.traits, .kinds = std::move(kinds.distinct)};
  for (const Cover::Shot& shot : cover.shots) {
    parts.slot_kinds.resize(shot.first_slot, empty);
    std::ranges::copy_n(&kinds.of_round[shot.first_round], cover.order.rounds_in(shot.path),
                        std::back_inserter(parts.slot_kinds));
  }
  // Its period is one more empty round, so that every round of every length has some kind, even off a route.
  const uint32_t head = parts.slot_kinds.size() + cover.shots[0].first_slot;
  parts.slot_kinds.resize(head + 1, empty);
  parts.header = {.folding = {head, 1, 0}, .source_length = head + 1};
  return Model::trusted(store_model(parts));
}

ParsedBlock::ParsedBlock(const std::string& name, std::string_view text, Cuts where)
    : circuit(circuit::parse_circuit(text, fmt::format("block \"{}\"", name))), text_for_stim(text) {
  unrolled.add(circuit.instructions);
  uint32_t detectors = 0;
  bool starts_round = true;
  std::set<std::pair<const circuit::Gate*, std::vector<uint32_t>>> measured;
  const auto is_repeat = [&](const circuit::Instruction& measurement) {
    if (measurement.gate->sort == Sort::kHeraldedNoise || measurement.gate->sort == Sort::kPad) return false;
    std::vector<uint32_t> qubits;
    qubits.reserve(measurement.targets.size());
    for (const circuit::Target& target : measurement.targets)
      qubits.push_back(4 * target.index + target.pauli);
    if (measured.emplace(measurement.gate, qubits).second) return false;
    measured = {{measurement.gate, qubits}};
    return true;
  };
  for (const circuit::Instruction* instruction : unrolled.instructions()) {
    if (instruction->counts.measurements != 0)
      starts_round |= where == Cuts::kAfterMeasurements || is_repeat(*instruction);
    if (instruction->gate->sort == Sort::kObservable) text_for_stim[instruction->offset] = '#';
    if (instruction->gate->sort != Sort::kDetector) continue;
    if (std::exchange(starts_round, false)) cuts.push_back(detectors);
    detectors++;
  }
  cuts.push_back(detectors);
  if (text.starts_with(circuit::kByteOrderMark)) text_for_stim.erase(0, circuit::kByteOrderMark.size());
}

std::vector<Cover::Place> Cover::places() const {
  std::vector<Place> all;
  for (const Shot& shot : shots) {
    for (uint32_t use = 0, round = 0; use < shot.path.size(); use++) {
      for (uint32_t own = 0; own < order.rounds[shot.path[use]]; own++)
        all.push_back({&shot, use, round++, own});
    }
  }
  return all;
}

uint32_t Cover::number_of(const Edge& edge, const Place& at, const Graph& graph) const {
  const uint32_t* const starts = &layers.starts[at.shot->first_round + at.round];
  const uint32_t from = starts[0] + edge.from;
  const uint32_t to =
      edge.far == Far::kBoundary ? kNoDetector : starts[edge.far == Far::kNextRound ? 1 : 0] + edge.to;
  return graph.edge_between(std::min(from, to), std::max(from, to));
}

std::optional<BlockPath> Cover::find_bad_join(const Model& model) const {
  std::map<Context, uint32_t> slots;
  for (const Place& at : places())
    slots.try_emplace(context_in(order, reach, at.shot->path, at.round).first, at.slot());
  const SteeringCode code(model);
  for (const Context& both : all_contexts(order, {reach.before, reach.after + 1})) {
    if (both.round + 1 == order.rounds_in(both.path)) continue;
    const auto slot = [&](uint32_t round) {
      return slots.at(context_in(order, reach, both.path, round).first);
    };
    if (!code.may_follow(slot(both.round), slot(both.round + 1))) return both.path;
  }
  return std::nullopt;
}

CoverErrors find_errors(const Cover& cover, const ErrorModelOf& error_model_of) {
  FlatDem all;
  for (const Cover::Shot& shot : cover.shots) {
    std::string text;
    for (const BlockId block : shot.path) text += cover.blocks[block]->text_for_stim + '\n';
    FlatDem own = unroll(parse_dem(error_model_of(text)), UINT64_MAX, StillLoops::kMerged);
    const uint32_t end = cover.layers.starts[shot.first_round + cover.order.rounds_in(shot.path)];
    if (own.detectors != end - all.detectors)
      throw Error("the error model of a circuit with {} detectors has {}", end - all.detectors,
                  own.detectors);
    if (all.mechanisms.pieces.size() + own.mechanisms.pieces.size() > kMaxUnrolledTargets)
      throw Error("its errors have over {} pieces, the limit", kMaxUnrolledTargets);
    for (const Mechanism& error : own.mechanisms.all) {
      all.mechanisms.all.push_back(
          {error.probability, static_cast<uint32_t>(all.mechanisms.pieces.size()), error.piece_count, 0});
      for (const Piece& piece : own.mechanisms.pieces_of(error))
        all.mechanisms.pieces.push_back({piece.low + all.detectors,
                                         piece.high == kNoDetector ? kNoDetector : piece.high + all.detectors,
                                         0});
    }
    all.coordinates.insert(all.coordinates.end(), own.coordinates.begin(), own.coordinates.end());
    all.coordinates.resize(all.detectors = end, {NAN, NAN, NAN, NAN, NAN, NAN});
  }
  // A detector's last coordinate is taken for time, and its round takes that one's place.
  for (uint32_t round = 0, detector = 0; detector < all.detectors; detector++) {
    Coordinates& place = all.coordinates[detector];
    const auto last =
        std::find_if_not(place.rbegin(), place.rend(), [](double at) { return std::isnan(at); });
    if (last != place.rend()) *last = NAN;
    place[kTimeAxis] = round += detector == cover.layers.starts[round + 1] ? 1 : 0;
  }
  Graph graph = merge_edges(all);
  return {std::move(all), std::move(graph)};
}

bool depends_on_cuts(std::span<const Block> blocks) {
  return std::ranges::any_of(blocks, [](const Block& block) {
    return ParsedBlock(block.name, block.circuit).cuts !=
           ParsedBlock(block.name, block.circuit, Cuts::kAfterRepeats).cuts;
  });
}

CompiledCover compile_cover(std::span<const Block> blocks, Cuts where, const ErrorModelOf& error_model_of) {
  CompiledCover usual = compile_with_margin(blocks, where, 0, error_model_of);
  if (!usual.cover.find_bad_join(usual.model)) return usual;
  // How Stim splits an error can depend on rounds that the error doesn't touch.
  try {
    CompiledCover wider = compile_with_margin(blocks, where, kWiderMargin, error_model_of);
    if (!wider.cover.find_bad_join(wider.model)) return wider;
  } catch (const Error&) {  // Not the limit that this passed, but the bad join is the one to mend.
  }
  return usual;
}

}  // namespace seamgrid::device
