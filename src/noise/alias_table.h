#pragma once

#include <span>
#include <vector>

#include "base/fields.h"
#include "noise/random.h"

namespace seamgrid {

/// Draws from any discrete distribution in constant time, without a branch (Walker's alias method).
///
/// A random word's top `bits` pick a column. Column i gives outcome i if the rest of the word is below its
/// threshold, and otherwise its alias.
class AliasTable {
 public:
  AliasTable() = default;
  /// Outcome i has a chance in proportion to `weights[i]`. Their sum must be above 0. There are at least
  /// 2^`least_bits` columns.
  explicit AliasTable(std::span<const double> weights, uint32_t least_bits = 1);

  /// A copy of what `draw` reads, which a loop can keep in registers.
  struct View {
    const uint64_t* columns;
    uint32_t bits;

    uint32_t draw(uint64_t random) const {
      const uint64_t own = random >> (64 - bits);
      const uint64_t column = columns[own];
      const uint64_t alias_mask = (uint64_t{1} << bits) - 1;
      // Told that it is a toss-up, the compiler makes no branch.
      const bool is_own =
          __builtin_expect_with_probability((random << bits | alias_mask) < column, true, 0.5);
      return is_own ? own : column & alias_mask;
    }
  };
  View view() const { return {columns_.data(), bits_}; }
  uint32_t draw(uint64_t random) const { return view().draw(random); }

  /// What `draw` reads, for prefetching.
  ByteView bytes() const {
    return {reinterpret_cast<const uint8_t*>(columns_.data()), columns_.size() * sizeof(uint64_t)};
  }

  SG_FIELDS(columns_, bits_)

 private:
  /// The threshold as a fraction of 2^64, with the alias in place of its low `bits_`.
  std::vector<uint64_t> columns_;
  uint32_t bits_ = 0;
};

/// Draws counts from a Poisson distribution in constant time.
class PoissonTable {
 public:
  PoissonTable() = default;
  explicit PoissonTable(double mean);

  uint32_t draw(uint64_t random) const { return least_ + above_least_.draw(random); }

  ByteView bytes() const { return above_least_.bytes(); }

  SG_FIELDS(least_, above_least_)

 private:
  uint32_t least_ = 0;  ///< Counts outside the table are less likely than 2^-64 together.
  AliasTable above_least_;
};

/// A chance as a fraction of 2^64, to compare with random words.
uint64_t chance_threshold(double chance);

}  // namespace seamgrid
