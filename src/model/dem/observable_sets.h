#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace seamgrid {

/// Sorts `items` and removes equal ones in pairs.
void cancel_pairs(std::vector<uint32_t>& items);

/// Numbers the distinct sets of observables. Set 0 is empty.
class ObservableSets {
 public:
  ObservableSets() { number_of_sorted({}); }

  /// The number of the set that `observables` flip together. Throws `Error` if there are too many sets.
  uint32_t number(std::vector<uint32_t>& observables);
  /// The number of the set that two sets flip together.
  uint32_t sum(uint32_t a, uint32_t b);
  /// Whether `sum(a, b)` is `total`.
  bool sum_is(uint32_t a, uint32_t b, uint32_t total) const;

  uint32_t size() const { return sets_.size(); }
  /// Renumbers the sets in lexicographic order, and returns the new number of each old one.
  std::vector<uint32_t> sort();
  /// Each set as (observable_count + 63) / 64 words of bits.
  std::vector<uint64_t> as_words(uint32_t observable_count) const;

 private:
  uint32_t number_of_sorted(const std::vector<uint32_t>& set);

  std::vector<std::vector<uint32_t>> sets_;
  std::map<std::vector<uint32_t>, uint32_t> numbers_;  ///< The inverse of `sets_`.
};

}  // namespace seamgrid
