#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "model/model.h"

namespace seamgrid {

/// 256 bits that fix all of one stream's noise.
class NoiseKey {
 public:
  /// Different texts give unrelated keys.
  explicit NoiseKey(std::string_view text);

  /// The key whose round 0 is that round of this one.
  NoiseKey from(Round round) const;
  const std::array<uint64_t, 4>& words() const { return words_; }

 private:
  std::array<uint64_t, 4> words_{};
};

/// The random words of one round: SplitMix64, whose words can be had in any order, and so many at once. Its
/// one cycle of 2^64 would let rounds of a long sweep run into each other's words, so each round also has a
/// salt.
struct RoundRandom {
  /// 2^64 over the golden ratio.
  static constexpr uint64_t kGolden = 0x9e3779b97f4a7c15;

  RoundRandom() = default;
  RoundRandom(const NoiseKey& key, Round round)
      : seed(mix(key.words()[0] + round * kGolden, key.words()[1])),
        salt(mix(key.words()[2] + round * kGolden, key.words()[3])) {}

  uint64_t word(uint64_t index) const { return mix(seed + index * kGolden, salt); }

  /// A bijection that scatters every input bit over the output. choose_avx512.cc has it for vectors.
  static constexpr uint64_t mix(uint64_t value, uint64_t salt = 0) {
    value = (value ^ (value >> 30)) * kMultipliers[0];
    value = (value ^ (value >> 27) ^ salt) * kMultipliers[1];
    return value ^ (value >> 31);
  }
  static constexpr std::array<uint64_t, 2> kMultipliers{0xbf58476d1ce4e5b9, 0x94d049bb133111eb};

  uint64_t seed = 0;
  uint64_t salt = 0;
};

/// `random`, read as a fraction, times `count`: a uniform choice below `count`, and the fraction left over.
struct Scaled {
  Scaled(uint64_t random, uint64_t count)
      : choice((static_cast<__uint128_t>(random) * count) >> 64), fraction(random * count) {}
  uint64_t choice;
  uint64_t fraction;
};

}  // namespace seamgrid
