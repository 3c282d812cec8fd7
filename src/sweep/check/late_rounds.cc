#include "sweep/check/late_rounds.h"

#include <algorithm>

#include "base/error.h"

namespace seamgrid {
namespace {

using Spell = LateRounds::Spell;

Spell joined(const Spell& one, const Spell& other) {
  return {std::min(one.first, other.first), std::max(one.end, other.end), one.rounds + other.rounds};
}

/// How little is known of when its rounds came.
double vagueness(const Spell& spell) { return static_cast<double>(spell.rounds) * (spell.end - spell.first); }

}  // namespace

LateRounds::LateRounds(std::vector<Spell> spells) : spells_(std::move(spells)) {
  const auto is_empty = [](const Spell& spell) { return spell.first >= spell.end || spell.rounds == 0; };
  const auto overlap = [](const Spell& one, const Spell& next) { return one.end > next.first; };
  if (spells_.size() > kMostSpells || std::ranges::any_of(spells_, is_empty) ||
      std::ranges::adjacent_find(spells_, overlap) != spells_.end())
    throw Error("a stream's late rounds are malformed");
}

void LateRounds::add(Duration arrived, Duration lag, uint64_t rounds) {
  if (lag <= kLate || rounds == 0) return;
  const auto tick = static_cast<uint32_t>(std::clamp<int64_t>(arrived / kTick, 0, UINT32_MAX - 1));
  insert({tick, tick + 1, rounds});
}

void LateRounds::add(const LateRounds& other) {
  for (const Spell& spell : other.spells_) insert(spell);
}

void LateRounds::insert(Spell spell) {
  const auto from = std::ranges::upper_bound(spells_, spell.first, {}, &Spell::end);
  const auto to = std::ranges::lower_bound(spells_, spell.end, {}, &Spell::first);
  for (auto overlapping = from; overlapping != to; ++overlapping) spell = joined(spell, *overlapping);
  spells_.insert(spells_.erase(from, to), spell);
  coarsen(kMostSpells);
}

void LateRounds::coarsen(size_t most) {
  const auto cost = [&](size_t at) {
    return vagueness(joined(spells_[at], spells_[at + 1])) - vagueness(spells_[at]) -
           vagueness(spells_[at + 1]);
  };
  while (spells_.size() > most) {
    size_t best = 0;
    for (size_t at = 1; at + 1 < spells_.size(); ++at) {
      if (cost(at) < cost(best)) best = at;
    }
    spells_[best] = joined(spells_[best], spells_[best + 1]);
    spells_.erase(spells_.begin() + static_cast<ptrdiff_t>(best) + 1);
  }
}

}  // namespace seamgrid
