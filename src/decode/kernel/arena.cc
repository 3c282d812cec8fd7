#include "decode/kernel/arena.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/hash.h"

namespace seamgrid::kernel {

Offset Arena::add_bytes(ByteView bytes, size_t alignment) {
  constexpr size_t kMaxBytes = (size_t{1} << 31) - 4096;  // Gathers take signed offsets.
  Offset& known = by_hash_[checksum(bytes, alignment)];
  if (known != 0 && known % alignment == 0 && known + bytes.size() <= bytes_.size() &&
      std::equal(bytes.begin(), bytes.end(), bytes_.begin() + known)) {
    return known;
  }
  const size_t start = (bytes_.size() + alignment - 1) / alignment * alignment;
  if (start + bytes.size() > kMaxBytes)
    throw Error("the model is too large: the decoder's tables would take over 2 GiB");
  bytes_.resize(start);
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  return known = start;
}

Bytes Arena::finish(const Tables& tables) && {
  constexpr size_t kSlack = 64;  // For a wide load of the last item.
  bytes_.resize(bytes_.size() + kSlack);
  std::memcpy(bytes_.data(), &tables, sizeof tables);
  return std::move(bytes_);
}

}  // namespace seamgrid::kernel
