#include "device/program/effects.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "circuit/channels.h"
#include "device/program/rival_choice.h"

namespace seamgrid::device {
namespace {

using circuit::Instruction;
using circuit::Parities;
using circuit::Pauli;
using circuit::Target;
using Sort = circuit::Gate::Sort;

struct Cause {
  double chance = -1;
  uint32_t use = 0;  ///< Its block's place in the shot.
  BlockBits bits{};
};

/// An edge's causes with one use and the same bits.
struct AlikeCauses {
  Cause likeliest;
  double sum = 0;
};

/// Of a block's correlated errors. An ELSE happens only if none before it in its chain does.
std::map<const Instruction*, double> product_chances(const ParsedBlock& block) {
  const circuit::Gate* const otherwise = circuit::find_gate("ELSE_CORRELATED_ERROR");
  std::map<const Instruction*, double> chances;
  double left = 1;
  for (const Instruction* const each : block.unrolled.instructions()) {
    if (each->gate->sort != Sort::kProductNoise) continue;
    if (each->gate != otherwise) left = 1;
    left -= chances[each] = left * each->arguments[0];
  }
  return chances;
}

/// The observables that a cause flips in each use of the path before this one, and then that use's bits.
std::map<uint32_t, BlockBits> flips_until(const Frames& frames, BlockPathView path, uint32_t use,
                                          Cause cause) {
  std::map<uint32_t, BlockBits> flips;
  for (; cause.use < use; cause.use++) {
    const BlockId block = path[cause.use];
    for (size_t bit = 0; bit < frames.own_observables(block).size(); bit++) {
      if (has_bit(cause.bits, bit)) flip_bit(flips[cause.use], bit);
    }
    cause.bits = frames.carry(block, path[cause.use + 1], cause.bits);
  }
  flips[use] = cause.bits;
  return flips;
}

/// Tries every Pauli at each place where one shot has noise, since Stim splits errors into such pieces.
class CauseFinder {
 public:
  CauseFinder(const CompiledCover& compiled, const Frames& frames, const Cover::Shot& shot,
              std::vector<Cause>& causes)
      : cover_(compiled.cover),
        errors_(compiled.errors.dem.mechanisms),
        graph_(compiled.errors.graph),
        frames_(frames),
        shot_(shot),
        first_detector_(cover_.layers.starts[shot.first_round]),
        detectors_(cover_.layers.starts[shot.first_round + cover_.order.rounds_in(shot.path)] -
                   first_detector_),
        tracer_(fresh_tracer()),
        causes_(causes) {}

  /// It adds, by edge, all the causes that other noise could choose among, and any that suits split errors
  /// best.
  void run(std::multimap<uint32_t, Cause>& rivals, std::map<uint32_t, Cause>& best) {
    alike_.resize(graph_.first_edge[first_detector_ + detectors_] - graph_.first_edge[first_detector_]);
    trace();
    for (uint32_t edge = graph_.first_edge[first_detector_]; const auto& all : std::exchange(alike_, {})) {
      for (const AlikeCauses& each : all) {
        if (all.size() > 1 && each.likeliest.bits != BlockBits{}) rivals.emplace(edge, each.likeliest);
      }
      causes_[edge] = choose_among(all);
      note_options(edge++, all);
    }
    // Stim may split an error into known edges and a *remainder*, which no Pauli gives alone.
    const std::vector<Split> splits = watch_splits([&](uint32_t edge) { return causes_[edge].chance < 0; });
    // One error's remainder may be another's known piece.
    while (std::ranges::count_if(splits, [&](const Split& split) { return explain_remainder(split); }) != 0)
      continue;
    choose_for_splits(best);
  }

  /// By use, as in `Effects`.
  std::span<const BlockBits> constants() const { return constants_; }

 private:
  /// An error that Stim has split.
  struct Split {
    Parities detectors;
    std::span<const uint32_t> edges;
    double chance;
  };

  circuit::BackTracer fresh_tracer() const { return {cover_.qubits, detectors_ + kMaxBlockBits, 0}; }

  void trace() {
    uint32_t detector = detectors_;
    for (use_ = shot_.path.size(); use_-- != 0;) {
      const BlockId block = shot_.path[use_];
      product_chances_ = product_chances(*cover_.blocks[block]);
      frames_.trace(*cover_.blocks[block], block, detectors_, tracer_, [&](const Instruction& instruction) {
        if (instruction.gate->sort == Sort::kDetector) tracer_.include(--detector, instruction);
        if (!instruction.arguments.empty()) try_errors(instruction);
      });
    }
  }

  /// The likeliest cause of those whose flips are likeliest in sum. The latest use comes first.
  Cause choose_among(std::span<const AlikeCauses> all) const {
    if (all.size() <= 1) return all.empty() ? Cause{} : all[0].likeliest;
    const auto flips_of = [&](const AlikeCauses& each) {
      return flips_until(frames_, shot_.path, all[0].likeliest.use, each.likeliest);
    };
    std::map<std::map<uint32_t, BlockBits>, double> sums;
    for (const AlikeCauses& each : all) sums[flips_of(each)] += each.sum;
    const auto rank = [&](const AlikeCauses& each) {
      return std::pair(sums[flips_of(each)], each.likeliest.chance);
    };
    return std::ranges::max_element(all, {}, rank)->likeliest;
  }

  Parities detectors_of(std::span<const uint32_t> edges) const {
    Parities found;
    for (const uint32_t edge : edges) {
      for (const uint32_t end : {graph_.edges[edge].low, graph_.edges[edge].high}) {
        if (end != kNoDetector) circuit::toggle(found, end - first_detector_);
      }
    }
    return found;
  }

  /// The errors that have such a piece. It traces again, watching them and their pieces.
  std::vector<Split> watch_splits(const std::function<bool(uint32_t)>& is_wanted) {
    const uint32_t first = graph_.first_edge[first_detector_];
    const uint32_t end = graph_.first_edge[first_detector_ + detectors_];
    std::vector<Split> splits;
    if (std::ranges::none_of(std::views::iota(first, end), is_wanted)) return splits;
    for (const Mechanism& error : errors_.all) {
      const auto edges = std::span(graph_.edge_of_piece).subspan(error.first_piece, error.piece_count);
      if (std::ranges::any_of(edges, [&](uint32_t edge) { return edge < first || edge >= end; }) ||
          std::ranges::none_of(edges, is_wanted))
        continue;
      splits.push_back({detectors_of(edges), edges, error.probability});
      watched_.try_emplace(splits.back().detectors);
      for (const uint32_t& edge : edges) watched_.try_emplace(detectors_of({&edge, 1}));
    }
    tracer_ = fresh_tracer();
    if (!splits.empty()) trace();
    return splits;
  }

  /// The observables whose sums over this shot aren't random.
  Observables find_determined() const {
    circuit::BackTracer tracer(cover_.qubits, kMaxProgramObservables, 0);
    for (const BlockId block : std::views::reverse(shot_.path)) {
      for (const Instruction* const each :
           std::views::reverse(cover_.blocks[block]->unrolled.instructions())) {
        if (each->gate->sort == Sort::kObservable)
          tracer.include(static_cast<uint32_t>(each->arguments[0]), *each);
        tracer.undo(*each);
      }
    }
    tracer.undo_start();
    Observables found;
    for (size_t k = 0; k < found.size(); k++) found[k] = !tracer.traits(k).is_random;
    return found;
  }

  /// Which of those it flips. Causes that differ only in random outcomes are equally right.
  Observables sums_flipped_by(const Cause& cause) {
    const auto [known, is_new] = flips_.try_emplace({cause.use, cause.bits});
    if (!is_new) return known->second;
    if (!determined_) determined_ = find_determined();
    for (const auto& [use, bits] : flips_until(frames_, shot_.path, shot_.path.size() - 1, cause)) {
      for (size_t bit = 0; const uint32_t k : frames_.own_observables(shot_.path[use])) {
        if (has_bit(bits, bit++)) known->second.flip(k);
      }
    }
    return known->second &= *determined_;
  }

  void note_options(uint32_t edge, std::span<const AlikeCauses> all) {
    if (all.size() <= 1) return;
    std::vector<AlikeCauses> options{{causes_[edge]}};
    const auto flips = [&](const AlikeCauses& each) { return sums_flipped_by(each.likeliest); };
    for (const AlikeCauses& each : all) {
      auto same = std::ranges::find(options, flips(each), flips);
      if (same == options.end()) same = options.insert(same, {each.likeliest});
      same->sum += each.sum;
    }
    if (options.size() > 1) options_[edge] = std::move(options);
  }

  /// Chooses again for the edges that have options, now with the errors that they are pieces of.
  void choose_for_splits(std::map<uint32_t, Cause>& best) {
    if (options_.empty()) return;
    const uint32_t first = options_.begin()->first;
    std::vector<PiecedError> errors;
    const auto add = [&](double chance, const Cause& whole, std::span<const uint32_t> edges) {
      PiecedError error{chance, sums_flipped_by(whole)};
      for (const uint32_t edge : edges) {
        if (options_.contains(edge)) {
          error.pieces.push_back({edge - first});
          for (const AlikeCauses& each : options_[edge])
            error.pieces.back().flips.push_back(sums_flipped_by(each.likeliest));
        } else {
          error.flips ^= sums_flipped_by(causes_[edge]);
        }
      }
      errors.push_back(std::move(error));
    };
    for (const auto& [edge, options] : options_) {
      for (const AlikeCauses& each : options) add(each.sum, each.likeliest, {&edge, 1});
    }
    for (const Split& split : watch_splits([&](uint32_t edge) { return options_.contains(edge); })) {
      const std::map<uint32_t, Cause>& by_use = watched_.at(split.detectors);
      if (split.edges.size() == 1 || by_use.empty()) continue;
      const auto chance = [](const auto& each) { return each.second.chance; };
      add(split.chance, std::ranges::max_element(by_use, {}, chance)->second, split.edges);
    }
    const std::vector<uint32_t> chosen = choose_options(options_.rbegin()->first + 1 - first, errors);
    for (const auto& [edge, options] : options_) best[edge] = options[chosen[edge - first]].likeliest;
  }

  /// What a watched edge flips of one use's bits, if it flips no earlier use's observable.
  std::optional<BlockBits> bits_in(uint32_t use, uint32_t edge) const {
    for (const auto& [at, cause] : std::views::reverse(watched_.at(detectors_of({&edge, 1})))) {
      if (cause.bits == BlockBits{}) return cause.bits;
      if (at > use) continue;
      if (const auto flips = flips_until(frames_, shot_.path, use, cause); flips.size() == 1)
        return flips.at(use);
    }
    return std::nullopt;
  }

  /// Gives the remainder the bits of its whole error, less those of the other pieces, if those are known.
  bool explain_remainder(const Split& split) {
    const auto remainder =
        std::ranges::find_if(split.edges, [&](uint32_t edge) { return causes_[edge].chance < 0; });
    if (remainder == split.edges.end()) return false;
    for (auto [use, whole] : watched_.at(split.detectors)) {
      const auto take_off = [&, &cause = whole](uint32_t edge) {
        const std::optional<BlockBits> bits = edge == *remainder ? BlockBits{} : bits_in(cause.use, edge);
        if (bits) add_bits(cause.bits, *bits);
        return bits.has_value();
      };
      if (!std::ranges::all_of(split.edges, take_off)) continue;
      causes_[*remainder] = watched_.at(detectors_of({&*remainder, 1}))[use] = whole;
      return true;
    }
    return false;
  }

  void try_errors(const Instruction& instruction) {
    const Sort sort = instruction.gate->sort;
    const int64_t first_result =
        tracer_.measurements() - static_cast<int64_t>(instruction.counts.measurements);
    for (auto result = tracer_.results().lower_bound(first_result); result != tracer_.results().end();
         ++result)
      offer(result->second, instruction.arguments[0]);
    if (sort == Sort::kProductNoise) try_product(instruction);
    if (sort != Sort::kNoise && sort != Sort::kHeraldedNoise) return;
    for_each_group_backwards(instruction, [&](std::span<const Target> group) {
      for (uint32_t paulis = 1; paulis < 1U << 2 * group.size(); paulis++) {
        flipped_.clear();
        tracer_.add_flipped(group.front().index, paulis % 4, flipped_);
        tracer_.add_flipped(group.back().index, paulis / 4, flipped_);
        offer(flipped_, chance_of(instruction, paulis % 4, paulis / 4));
      }
    });
  }

  void try_product(const Instruction& error) {
    for (const Pauli part : {circuit::kX, circuit::kZ, circuit::kY}) {
      Parities whole;
      for (const Target& target : error.targets) {
        flipped_.clear();
        for (Parities* flipped : {&flipped_, &whole})
          tracer_.add_flipped(target.index, target.pauli & part, *flipped);
        offer(flipped_, 0);
      }
      offer(whole, product_chances_.at(&error) / (part == circuit::kY ? 1 : 2), part == circuit::kY);
    }
  }

  /// Unless it `is_whole`, it is only a part of an error that has an offer of its own.
  void offer(const Parities& flipped, double chance, bool is_whole = true) {
    const size_t ends = std::ranges::lower_bound(flipped, detectors_) - flipped.begin();
    if (ends == 0 ? chance <= 0.5 : ends > 2 && watched_.empty()) return;
    Cause cause{chance, use_};
    for (const uint32_t parity : std::span(flipped).subspan(ends)) flip_bit(cause.bits, parity - detectors_);
    if (!watched_.empty()) {
      const auto found = watched_.find({flipped.begin(), flipped.begin() + static_cast<ptrdiff_t>(ends)});
      if (found != watched_.end() && chance > found->second[use_].chance) found->second[use_] = cause;
      return;
    }
    if (ends == 0) return add_bits(constants_[use_], cause.bits);
    const uint32_t edge = graph_.edge_between(first_detector_ + flipped[0],
                                              ends == 1 ? kNoDetector : first_detector_ + flipped[1]);
    if (edge == Graph::kNoEdge) return;
    std::vector<AlikeCauses>& all = alike_[edge - graph_.first_edge[first_detector_]];
    auto same = std::ranges::find_if(all, [&](const AlikeCauses& each) {
      return each.likeliest.use == use_ && each.likeliest.bits == cause.bits;
    });
    if (same == all.end()) same = all.insert(same, {cause});
    same->likeliest.chance = std::max(same->likeliest.chance, chance);
    same->sum += is_whole ? chance : 0;
  }

  const Cover& cover_;
  const Mechanisms& errors_;
  const Graph& graph_;
  const Frames& frames_;
  const Cover::Shot& shot_;
  const uint32_t first_detector_;
  const uint32_t detectors_;
  circuit::BackTracer tracer_;
  std::vector<Cause>& causes_;                             ///< By edge of the graph.
  std::vector<std::vector<AlikeCauses>> alike_;            ///< By edge of the shot, in the first trace.
  std::map<Parities, std::map<uint32_t, Cause>> watched_;  ///< By some detectors of the shot, and by use.
  /// By edge whose causes differ in their flips: one for each, and first that of `choose_among`.
  std::map<uint32_t, std::vector<AlikeCauses>> options_;
  std::optional<Observables> determined_;
  std::map<std::pair<uint32_t, BlockBits>, Observables> flips_;  ///< By a cause's use and bits.
  std::vector<BlockBits> constants_ = std::vector<BlockBits>(shot_.path.size());
  uint32_t use_ = 0;
  std::map<const Instruction*, double> product_chances_;  ///< In that use's block.
  Parities flipped_;
};

class EffectTable {
 public:
  EffectTable(const CompiledCover& compiled, const Frames& frames)
      : order_(compiled.cover.order), frames_(frames) {
    effects_.of_edges.resize(compiled.model.folding().slots());
    effects_.best_of_edges = effects_.of_edges;
    for (size_t block = 0; block < order_.next.size(); block++)
      effects_.last_rounds.emplace_back(frames.own_observables(block).size());
  }

  /// For the next edge of a slot.
  void add(const Cover::Place& at, const Cause& alone, const Cause& best) {
    const auto place_of = [&](const Cause& cause) -> uint32_t {
      if (cause.bits == BlockBits{}) return 0;
      const Effect effect{at.use - cause.use, cause.bits};
      const auto [known, is_new] = places_.try_emplace(effect, effects_.distinct.size());
      if (is_new) effects_.distinct.push_back(effect);
      return known->second;
    };
    effects_.of_edges[at.slot()].push_back(place_of(alone));
    effects_.best_of_edges[at.slot()].push_back(place_of(best));
  }

  /// Makes the outcomes that an error flips wait for its edge. `path` runs from the error's block to the
  /// edge's, and `round` from its start.
  void await(BlockPathView path, uint32_t round, BlockBits carried) {
    for (size_t use = 0; use < path.size(); round -= order_.rounds[path[use++]]) {
      if (use != 0) carried = frames_.carry(path[use - 1], path[use], carried);
      std::vector<uint32_t>& last = effects_.last_rounds[path[use]];
      for (size_t bit = 0; bit < last.size(); bit++)
        last[bit] = std::max(last[bit], has_bit(carried, bit) ? round : 0);
    }
  }

  Effects take() { return std::move(effects_); }

 private:
  const BlockGraph& order_;
  const Frames& frames_;
  Effects effects_;
  std::map<Effect, uint32_t> places_;
};

}  // namespace

Effects find_effects(const CompiledCover& compiled, const Frames& frames) {
  const Cover& cover = compiled.cover;
  std::vector<Cause> causes(compiled.errors.graph.edges.size());
  std::multimap<uint32_t, Cause> rivals;
  std::map<uint32_t, Cause> best;
  std::map<BlockId, BlockBits> constants;
  for (const Cover::Shot& shot : cover.shots) {
    CauseFinder finder(compiled, frames, shot, causes);
    finder.run(rivals, best);
    for (size_t use = 0; const BlockBits& bits : finder.constants()) {
      const BlockId block = shot.path[use++];
      if (constants.try_emplace(block, bits).first->second == bits) continue;
      throw Error(
          "block \"{}\" has an error above 0.5 that only some of its uses can detect. Write it as a gate and "
          "an error below 0.5",
          cover.order.names[block]);
    }
  }
  EffectTable table(compiled, frames);
  for (const Cover::Place& at : cover.places()) {
    const BlockPathView path = at.shot->path;
    const auto [context, first_use] = context_in(cover.order, cover.reach, path, at.round);
    for (const Edge& edge : compiled.model.kind(at.slot(), kEndless).edges) {
      const uint32_t number = cover.number_of(edge, at, compiled.errors.graph);
      const Cause& cause = causes[number];
      if (cause.chance < 0 || cause.use < first_use) {
        throw Error(
            "among the blocks {}, an error is split into a piece that no Pauli nearby gives. "
            "Join the blocks that its detectors lie in",
            cover.order.describe(context.path));
      }
      table.add(at, cause, best.contains(number) && best[number].use >= first_use ? best[number] : cause);
      rivals.emplace(number, cause);
      while (const auto node = rivals.extract(number)) {
        const Cause& each = node.mapped();
        if (each.use < first_use) continue;
        const uint32_t round =
            context.round - cover.order.rounds_in(path.substr(first_use, each.use - first_use));
        table.await(path.substr(each.use, at.use + 1 - each.use), round, each.bits);
      }
    }
  }
  Effects effects = table.take();
  effects.constants.resize(cover.blocks.size());
  for (const auto& [block, bits] : constants) effects.constants[block] = bits;
  return effects;
}

std::vector<std::vector<EdgeChange>> find_changes(const Cover& cover, const Frames& frames,
                                                  const Effects& first, const Effects& now) {
  std::vector<std::vector<EdgeChange>> changes(first.of_edges.size());
  for (const Cover::Place& at : cover.places()) {
    const auto flips_of = [&](const Effect& effect) {
      return flips_until(frames, at.shot->path, at.use,
                         {.use = static_cast<uint32_t>(at.use - effect.back), .bits = effect.bits});
    };
    for (EdgeIndex edge = 0; edge < first.of_edges[at.slot()].size(); edge++) {
      const Effect& was = first.distinct[first.of_edges[at.slot()][edge]];
      const Effect& is = now.distinct[now.best_of_edges[at.slot()][edge]];
      if (is != was && flips_of(is) != flips_of(was))
        changes[at.slot()].push_back({edge, {is.bits.begin(), is.bits.end()}, is.back});
    }
  }
  return changes;
}

}  // namespace seamgrid::device
