#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "decode/kernel/tables.h"

namespace seamgrid::kernel {

template <class T>
ByteView bytes_of_items(std::span<const T> items) {
  return {reinterpret_cast<const uint8_t*>(items.data()), items.size_bytes()};
}

/// The tables' bytes while they are built. Equal arrays are stored once, so that they share the cache too.
class Arena {
 public:
  /// The bytes before it are for the `Tables`.
  static constexpr Offset kFirstOffset = 256;
  static_assert(sizeof(Tables) <= kFirstOffset);

  /// Throws `Error` if the tables grow past their limit.
  Offset add_bytes(ByteView bytes, size_t alignment);
  template <class T>
  Offset add(const std::vector<T>& items, size_t alignment = alignof(T)) {
    return add_bytes(bytes_of_items(std::span(items)), alignment);
  }
  template <class T>
  Offset add_one(const T& item, size_t bytes = sizeof(T)) {
    return add_bytes(bytes_of_items(std::span(&item, 1)).first(bytes), alignof(T));
  }

  Offset size() const { return bytes_.size(); }
  Bytes finish(const Tables& tables) &&;

 private:
  Bytes bytes_ = Bytes(kFirstOffset);
  std::unordered_map<uint64_t, Offset> by_hash_;
};

}  // namespace seamgrid::kernel
