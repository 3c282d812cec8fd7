#include "model/graph/fold.h"

#include <algorithm>
#include <map>

namespace seamgrid {
namespace {

constexpr uint32_t kMaxSoughtPeriod = 64;

/// Rounds `begin` up to `end` repeat with `period`. What is left over from whole periods goes to the tail.
/// Nothing unless two periods remain.
std::optional<Folding> fold_run(const RoundContents& rounds, uint32_t begin, uint32_t end, uint32_t period) {
  const uint32_t head = begin + std::max(rounds.reach, period) - period;
  if (head + 2 * period > end) return std::nullopt;
  return Folding{head, period, static_cast<uint32_t>(rounds.contents.size() - end + (end - head) % period)};
}

}  // namespace

std::optional<SteadyRounds> find_steady_rounds(const ShortenedLoop& loop, const Layers& layers) {
  // Once a cut falls where an earlier one did in its pass, the cuts repeat. A round's backers also depend on
  // the rounds beside it, so the first round between the two is left out, and the two after them must be
  // steady as well. The last round never is: it holds two layers.
  const std::vector<uint32_t>& starts = layers.starts;
  std::map<uint32_t, uint32_t> round_by_phase;
  for (uint32_t round = 0; round + 2 < layers.rounds() && starts[round + 2] <= loop.steady_end; round++) {
    if (starts[round] < loop.steady_begin) continue;
    const auto [entry, is_new] = round_by_phase.try_emplace(starts[round] % loop.shift, round);
    const uint32_t earlier = entry->second;
    const uint32_t span = starts[round] - starts[earlier];
    if (!is_new && starts[round + 1] - starts[earlier + 1] == span &&
        starts[round + 2] - starts[earlier + 2] == span) {
      return SteadyRounds{earlier + 1, round - earlier, span / loop.shift};
    }
  }
  return std::nullopt;
}

std::optional<Folding> fold_around(const RoundContents& rounds, const SteadyRounds& steady) {
  const std::vector<uint64_t>& contents = rounds.contents;
  // The two parts may trade places in each pass, as in a honeycomb code. Then the period is several passes.
  for (uint32_t period = 1;
       steady.begin + period <= contents.size() && period <= kMaxSoughtPeriod * steady.count;
       period += period < steady.count ? 1 : steady.count) {
    if (period < steady.count && steady.count % period != 0) continue;
    uint32_t begin = steady.begin;
    uint32_t end = steady.begin + period;
    while (begin > 0 && contents[begin - 1] == contents[begin - 1 + period]) begin--;
    while (end < contents.size() && contents[end] == contents[end - period]) end++;
    if (end < steady.begin + steady.count) continue;
    if (const auto folding = fold_run(rounds, begin, end, period)) return folding;
  }
  return std::nullopt;
}

Folding fold_anywhere(const RoundContents& rounds) {
  const std::vector<uint64_t>& contents = rounds.contents;
  Folding best{.head = static_cast<uint32_t>(contents.size())};
  for (uint32_t period = 1; period <= kMaxSoughtPeriod; period++) {
    uint32_t begin = 0;
    for (uint32_t end = period; end <= contents.size(); end++) {
      if (end < contents.size() && contents[end] == contents[end - period]) continue;
      const std::optional<Folding> folding = fold_run(rounds, begin, end, period);
      // A period must occur where junctions can, or folding would change which rounds decide the windows.
      const bool has_inner_period =
          std::max(begin, 2U) + period <= std::min<size_t>(end, contents.size() - 1);
      if (folding && has_inner_period && folding->slots() < best.slots()) best = *folding;
      begin = end + 1 - period;
    }
  }
  return best;
}

bool folds_better_elsewhere(const RoundContents& rounds, const Folding& folding, Round shot_length) {
  // Another run lies in the head or the tail, but for less than the two periods.
  if (shot_length > 2 * (Round{folding.slots()} + kMaxSoughtPeriod)) return false;
  RoundContents whole{.reach = rounds.reach};
  for (Round round = 0; round < shot_length; round++) {
    const uint32_t slot = folding.slot(round, shot_length);
    const bool is_tail = slot >= folding.head + folding.period;
    whole.contents.push_back(
        rounds.contents[is_tail ? rounds.contents.size() - (folding.slots() - slot) : slot]);
  }
  const Folding best = fold_anywhere(whole);
  return best.period != 0 && best.slots() <= folding.slots() && best != folding;
}

}  // namespace seamgrid
