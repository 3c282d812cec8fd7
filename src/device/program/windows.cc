#include "device/program/windows.h"

#include <algorithm>
#include <cmath>

#include "model/windowing.h"
#include "model/windows/overlap.h"

namespace seamgrid::device {
namespace {

/// A program waits for its outcomes, so its core is far shorter than a memory's. See
/// journal/decisions/programs.md.
constexpr uint32_t kCoreInBuffers = 1;

}  // namespace

Windowing default_windows(const CompiledCover& compiled) {
  const Cover& cover = compiled.cover;
  if (!can_be_windowed(compiled.model))
    throw Error(
        "it can't be decoded in windows, since no errors lead from some detector to the boundary within its "
        "round. Has every block noise?");
  // The rounds of all blocks, each with its slowest fading and the rounds that may follow it.
  struct Stage {
    double fading = INFINITY;
    std::vector<size_t> next;
  };
  std::vector<size_t> firsts{0};
  for (const uint32_t rounds : cover.order.rounds) firsts.push_back(firsts.back() + rounds);
  std::vector<Stage> stages(firsts.back());
  std::map<uint32_t, Fading> by_kind;
  double logical_cost = 0;
  size_t last = 0;
  for (const Cover::Place& at : cover.places()) {
    const auto [known, is_new] = by_kind.try_emplace(compiled.model.kind_index(at.slot(), kEndless));
    if (is_new) {
      const PeriodErrors errors(compiled.errors.dem.mechanisms, cover.layers,
                                {at.shot->first_round + at.round, 1});
      known->second = find_fading(errors.seen_by([](uint32_t) { return true; }));
    }
    logical_cost = std::max(logical_cost, known->second.logical_cost);
    const size_t own = firsts[at.block()] + at.round_in_block;
    stages[own].fading = std::min(stages[own].fading, known->second.in_a_round);
    if (at.round != 0 && std::ranges::count(stages[last].next, own) == 0) stages[last].next.push_back(own);
    last = own;
  }

  std::vector<double> faded(stages.size());  // By stage: the least over `overlap` rounds from it.
  uint32_t overlap = 0;
  for (; std::ranges::min(faded) < logical_cost; overlap++) {
    if (overlap >= kNoDefaultWindows.buffer) return kNoDefaultWindows;
    std::vector<double> further;
    for (const Stage& stage : stages) {
      double least = overlap == 0 ? 0 : INFINITY;
      for (const size_t next : stage.next) least = std::min(least, faded[next]);
      further.push_back(stage.fading + least);
    }
    faded = std::move(further);
  }
  const uint32_t buffer = (3 * overlap + 4) / 5 + 1;  // As in docs/models.md.
  return {kCoreInBuffers * buffer, buffer};
}

}  // namespace seamgrid::device
