#include "noise/random.h"

#include "base/hash.h"

namespace seamgrid {

NoiseKey::NoiseKey(std::string_view text) {
  constexpr size_t kDigits = 16;
  const std::string digest = content_id(bytes_of(text));
  for (size_t i = 0; i < words_.size(); ++i) {
    words_[i] = std::stoull(digest.substr(i * kDigits, kDigits), nullptr, 16);
  }
}

NoiseKey NoiseKey::from(Round round) const {
  NoiseKey later = *this;
  for (const size_t i : {0, 2}) later.words_[i] += round * RoundRandom::kGolden;
  return later;
}

}  // namespace seamgrid
