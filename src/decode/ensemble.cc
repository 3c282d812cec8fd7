#include "decode/ensemble.h"

#include "decode/ensemble/spans.h"
#include "decode/ensemble/splicer.h"
#include "decode/ensemble/trials.h"
#include "decode/interruption.h"
#include "decode/segment_steps.h"
#include "model/revised.h"

namespace seamgrid {

using namespace ensemble;

struct Ensemble::State {
  /// The gap of a round that a region has had.
  static constexpr uint8_t kUsed = Spans::kHighestLimit + 1;

  /// The detectors of some rounds whose spans are at most `most`.
  struct Region {
    int64_t begin;
    int64_t end;
    int most;
  };

  std::array<Bytes, kPartCount> cells;  ///< The kernel's, after each part's last half-pass.
  RoundLists results;                   ///< Of the window's shots.

  // One slab.
  Slab slab;
  const Graph* graph = nullptr;
  RoundLists result;
  Bytes reaches;
  Spans spans;
  Bytes gaps;  ///< By round.

  // One region.
  std::vector<SlabEdge> freed;
  RoundLists scratch;
  RoundLists defects;
  Trials trials;
  Splicer splicer;

  /// `rounds` are the slab's in the kernel's batch.
  void refine(const kernel::BatchRound* rounds) {
    if (result.items.empty()) return;
    const Lattice& lattice = graph->lattice;
    if (!std::ranges::all_of(lattice.observables, &Lattice::Observable::has_loop)) find_slacks(rounds);
    for (uint32_t observable = 0; observable < lattice.observables.size(); observable++) {
      const Effort effort(lattice.observables[observable].distance);
      if (!find_gaps(lattice.observables[observable], effort)) continue;
      for (auto least = std::ranges::min_element(gaps); *least <= effort.gate;
           least = std::ranges::min_element(gaps)) {
        const int64_t middle = least - gaps.begin();
        Region region{middle, middle + 1, *least + effort.margin};
        while (region.begin > 0 && gaps[region.begin - 1] <= region.most) region.begin--;
        while (region.end < std::ssize(gaps) && gaps[region.end] <= region.most) region.end++;
        std::fill(gaps.begin() + region.begin, gaps.begin() + region.end, kUsed);
        retry(observable, effort, region);
      }
    }
  }

  void find_slacks(const kernel::BatchRound* rounds) {
    const Lattice& lattice = graph->lattice;
    spans.slacks = lattice.weights;
    reaches.assign(lattice.cells, 0);
    uint8_t* const slacks = spans.slacks.data();
    for (size_t r = 0; r < slab.rounds(); r++) {
      const RoundFacts& facts = *graph->facts[r];
      const uint32_t first_slot = lattice.first_slot(r);
      for (const EdgeIndex e : result[r]) {
        for (const auto [slot, weight] : facts.offers[e])
          slacks[first_slot + slot] = std::min(slacks[first_slot + slot], weight);
      }
      uint8_t* const own = &reaches[lattice.first_cell(r)];
      for (size_t part = 0; part < kPartCount; part++) {
        if (cells[part].empty()) continue;
        const uint8_t* const its =
            &cells[part][size_t{rounds[r].first_layer} * graph->model.kernel_tables().layer_size()];
        for (const auto [place, cell] : facts.places[part])
          own[cell] = std::max<int>(static_cast<int8_t>(its[place]), its[place] >> 3 & kMaxSleepingReach);
      }
    }
    SG_FOR_INSTRUCTION_SET(graph->model.instructions(), ensemble_sweeps)
    (lattice).take_reaches(lattice, reaches.data(), slacks);
  }

  /// Sets the spans and `gaps`, unless it finds that no round's is within the gate.
  bool find_gaps(const Lattice::Observable& observable, const Effort& effort) {
    const Lattice& lattice = graph->lattice;
    if (observable.has_loop) {
      spans.by_cell.assign(lattice.cells, 0);
      gaps.assign(slab.rounds(), 0);
      return true;
    }
    const InstructionSet instructions = graph->model.instructions();
    if (spans.least(lattice, observable, effort.gate, instructions) > effort.gate) return false;
    spans.find(lattice, observable, effort.gate + effort.margin, instructions);
    gaps.assign(slab.rounds(), kUsed);
    for (size_t r = 0; r < slab.rounds(); r++) {
      const uint8_t* const own = &spans.by_cell[lattice.first_cell(r)];
      uint8_t least = kUsed;
      for (const std::vector<RoundFacts::Place>& places : graph->facts[r]->places) {
        for (const RoundFacts::Place& place : places) least = std::min(least, own[place.cell]);
      }
      gaps[r] = least;
    }
    return true;
  }

  bool touches(const Region& region, int64_t round, const Edge& edge) const {
    bool is_near = false;
    for_each_end(round, edge, [&](int64_t r, DetectorIndex detector) {
      const uint32_t first_cell = graph->lattice.first_cell(r);
      is_near = is_near ||
                std::ranges::any_of(graph->facts[r]->nearby[detector], [&](const RoundFacts::Nearby& near) {
                  return spans.by_cell[first_cell + near.cell] <= region.most &&
                         r + near.round >= region.begin && r + near.round < region.end;
                });
    });
    return is_near;
  }

  /// Sets `freed`, and `defects` for the rounds from `begin` up to `end`.
  void free_edges(const Region& region, int64_t begin, int64_t end) {
    freed.clear();
    defects.clear();
    scratch.clear();
    scratch.end_round();
    for (int64_t r = begin; r < end; r++) {
      for (const EdgeIndex e : result[r]) {
        const Edge& edge = graph->kinds[r].edges[e];
        if ((r + 1 == end && edge.far == Far::kNextRound) || !touches(region, r, edge)) continue;
        freed.push_back({static_cast<uint32_t>(r), e});
        scratch.items.push_back(e);
      }
      scratch.end_round();
      append_toggled(graph->model.model(), slab.shot_length, slab.begin + r, fired_heralds(r),
                     scratch[r - begin], scratch[r - begin + 1], defects);
    }
  }

  std::vector<DetectorIndex> fired_heralds(int64_t round) const {
    std::vector<DetectorIndex> fired;
    for (const EdgeIndex e : result[round]) {
      const Edge& edge = graph->kinds[round].edges[e];
      if (edge.part != Part::kHeralds) break;
      fired.push_back(edge.from);
    }
    return fired;
  }

  void retry(uint32_t observable, const Effort& effort, const Region& region) {
    const int64_t begin = std::max<int64_t>(region.begin - kSpareRounds, 0);
    free_edges(region, begin, std::min(region.end + kSpareRounds, graph->kinds.rounds()));
    if (freed.empty()) return;
    splicer.start(*graph, observable, result, freed);
    trials.start(*graph, slab, begin, defects, splicer.known());
    for (int done = 0; done < effort.trials;) {
      allow_interruption(Pause::kInLongGrowth);
      for (int i = 0; i < kTrialsInTurn; i++, done++) splicer.add_trial(begin, trials.next());
      const std::optional<Cost> lead = splicer.take_stock();
      if (lead ? *lead > effort.sure_lead(done) : done == kTrialsWithoutRival) break;
    }
    toggle_in_result(splicer.finish());
  }

  void toggle_in_result(std::span<const SlabEdge> changes) {
    scratch.clear();
    std::vector<EdgeIndex> toggles;
    for (size_t r = 0, next = 0; r < result.rounds(); r++, scratch.end_round()) {
      toggles.clear();
      for (; next < changes.size() && changes[next].round == r; next++) toggles.push_back(changes[next].edge);
      std::ranges::set_symmetric_difference(result[r], toggles, std::back_inserter(scratch.items));
    }
    std::swap(result, scratch);
  }
};

Ensemble::Ensemble() : state_(std::make_unique<State>()) {}
Ensemble::~Ensemble() = default;

void Ensemble::observe(const HalfPass& pass, const kernel::State& state) {
  const bool has_defects = state.parts[index_of(pass.part)].defects.size != 0;
  state_->cells[index_of(pass.part)].assign(state.cells, state.cells + (has_defects ? state.positions() : 0));
}

RoundsView Ensemble::refine(const KernelModel& model, Kernel& kernel, size_t index, const Slab& window) {
  State& state = *state_;
  state.slab = window;
  if (window.shot_length != kEndless) state.slab.end = std::min(window.end, window.shot_length);
  state.results.clear();
  if (merges_dead_checks(model.model()) && model.bundles(state.slab)->outweigh_trials) {
    kernel.append_edges(index, window.begin, window.end, state.results);
    return state.results;
  }
  const std::shared_ptr<const Graph> graph = model.ensemble_graphs().find(model, state.slab);
  state.graph = graph.get();
  for (size_t first = 0; first < window.rounds(); first += state.slab.rounds()) {
    state.result.clear();
    kernel.append_edges(index, window.begin + first, state.slab.end + first, state.result);
    state.refine(&kernel.state().rounds[kernel.state().windows[index].first_round + first]);
    state.results.add_rounds(state.result);
  }
  return state.results;
}

}  // namespace seamgrid
