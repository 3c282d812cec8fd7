#include "model/dem/observable_sets.h"

#include <algorithm>

#include "base/error.h"
#include "model/limits.h"

namespace seamgrid {

void cancel_pairs(std::vector<uint32_t>& items) {
  if (items.size() < 2) return;
  std::sort(items.begin(), items.end());
  size_t kept = 0;
  for (const uint32_t item : items) {
    if (kept != 0 && items[kept - 1] == item) {
      kept--;
    } else {
      items[kept++] = item;
    }
  }
  items.resize(kept);
}

uint32_t ObservableSets::number(std::vector<uint32_t>& observables) {
  cancel_pairs(observables);
  return observables.empty() ? 0 : number_of_sorted(observables);
}

uint32_t ObservableSets::sum(uint32_t a, uint32_t b) {
  if (a == 0 || b == 0) return a + b;
  std::vector<uint32_t> both = sets_[a];
  both.insert(both.end(), sets_[b].begin(), sets_[b].end());
  return number(both);
}

uint32_t ObservableSets::number_of_sorted(const std::vector<uint32_t>& set) {
  const auto [entry, is_new] = numbers_.try_emplace(set, sets_.size());
  if (is_new) sets_.push_back(set);
  if (sets_.size() > kMaxObservableSets) {
    throw Error("errors flip more than {} different sets of observables, the limit", kMaxObservableSets);
  }
  return entry->second;
}

bool ObservableSets::sum_is(uint32_t a, uint32_t b, uint32_t total) const {
  if (a == 0 || b == 0 || total == 0) return (a ^ b) == total;
  std::vector<uint32_t> sum;
  std::ranges::set_symmetric_difference(sets_[a], sets_[b], std::back_inserter(sum));
  return sum == sets_[total];
}

std::vector<uint32_t> ObservableSets::sort() {
  std::vector<uint32_t> renumbered(sets_.size());
  uint32_t next = 0;
  for (auto& [set, number] : numbers_) {
    renumbered[number] = next;
    sets_[next] = set;
    number = next++;
  }
  return renumbered;
}

std::vector<uint64_t> ObservableSets::as_words(uint32_t observable_count) const {
  const size_t width = (observable_count + 63) / 64;
  std::vector<uint64_t> words(sets_.size() * width);
  for (size_t set = 0; set < sets_.size(); set++) {
    for (const uint32_t bit : sets_[set]) words[set * width + bit / 64] |= uint64_t{1} << bit % 64;
  }
  return words;
}

}  // namespace seamgrid
