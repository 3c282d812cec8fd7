#pragma once

#include <span>
#include <vector>

#include "base/fields.h"
#include "noise/random.h"

namespace seamgrid {

/// Draws from any discrete distribution in constant time, without a branch (Walker's alias method).
class AliasTable {
 public:
  AliasTable() = default;
  /// Outcome i has a chance in proportion to `weights[i]`. Their sum must be above 0.
  explicit AliasTable(std::span<const double> weights);

  uint32_t draw(uint64_t random) const {
    const Scaled scaled(random, thresholds_.size());
    const uint32_t own = scaled.choice;
    const uint32_t use_alias = -static_cast<uint32_t>(scaled.fraction >= thresholds_[own]);
    return own ^ ((own ^ aliases_[own]) & use_alias);
  }

  SG_FIELDS(thresholds_, aliases_)

 private:
  /// Column i gives outcome i with a chance of thresholds_[i] / 2^64, and otherwise aliases_[i].
  std::vector<uint64_t> thresholds_;
  std::vector<uint32_t> aliases_;
};

/// Draws counts from a Poisson distribution in constant time.
class PoissonTable {
 public:
  PoissonTable() = default;
  explicit PoissonTable(double mean);

  uint32_t draw(uint64_t random) const { return least_ + above_least_.draw(random); }

  SG_FIELDS(least_, above_least_)

 private:
  uint32_t least_ = 0;  ///< Counts outside the table are less likely than 2^-64 together.
  AliasTable above_least_;
};

/// A chance as a fraction of 2^64, to compare with random words.
uint64_t chance_threshold(double chance);

}  // namespace seamgrid
