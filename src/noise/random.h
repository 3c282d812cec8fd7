#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "model/model.h"

namespace seamgrid {

/// 256 bits that fix all of one stream's noise.
class NoiseKey {
 public:
  /// Different texts give unrelated keys.
  explicit NoiseKey(std::string_view text);

  const std::array<uint64_t, 4>& words() const { return words_; }

 private:
  std::array<uint64_t, 4> words_{};
};

/// The random numbers of one round: xoshiro256++, seeded from the key and the round's number. With 256 bits
/// of state, no two rounds of any sweep run into each other's numbers, as they would with 64.
class RoundRandom {
 public:
  RoundRandom(const NoiseKey& key, Round round) {
    for (size_t i = 0; i < state_.size(); ++i) state_[i] = mix(key.words()[i] + round * 0x9e3779b97f4a7c15);
  }

  uint64_t next() {
    auto& [a, b, c, d] = state_;
    const uint64_t result = std::rotl(a + d, 23) + a;
    const uint64_t shifted = b << 17;
    c ^= a;
    d ^= b;
    b ^= c;
    a ^= d;
    c ^= shifted;
    d = std::rotl(d, 45);
    return result;
  }

  /// A bijection that scatters every input bit over the output (SplitMix64's).
  static constexpr uint64_t mix(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

 private:
  std::array<uint64_t, 4> state_{};
};

/// `random`, read as a fraction, times `count`: a uniform choice below `count`, and the fraction left over.
struct Scaled {
  Scaled(uint64_t random, uint64_t count)
      : choice((static_cast<__uint128_t>(random) * count) >> 64), fraction(random * count) {}
  uint64_t choice;
  uint64_t fraction;
};

}  // namespace seamgrid
