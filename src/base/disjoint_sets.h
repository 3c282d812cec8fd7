#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

namespace seamgrid {

/// Union-find over the numbers below a size. A set's root is its lowest member.
class DisjointSets {
 public:
  explicit DisjointSets(uint32_t size) : parents_(size) { std::iota(parents_.begin(), parents_.end(), 0); }

  void add() { parents_.push_back(parents_.size()); }

  uint32_t root(uint32_t member) {
    while (parents_[member] != member) member = parents_[member] = parents_[parents_[member]];
    return member;
  }

  /// Returns the root of the joined set.
  uint32_t join(uint32_t a, uint32_t b) {
    a = root(a);
    b = root(b);
    return parents_[std::max(a, b)] = std::min(a, b);
  }

 private:
  std::vector<uint32_t> parents_;
};

}  // namespace seamgrid
