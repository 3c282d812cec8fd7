#pragma once

// Arrays end to end in one block of bytes, without pointers, so that processes can share a mapping of it.

#include "grid/message.h"

namespace seamgrid {

constexpr size_t kFlatAlignment = sizeof(uint64_t);

template <MessageItem T>
void put_array(Bytes& flat, const std::vector<T>& items) {
  put(flat, uint64_t{items.size()});
  put_all<T>(flat, items);
  flat.resize((flat.size() + kFlatAlignment - 1) / kFlatAlignment * kFlatAlignment);
}

/// Views the arrays in the order that they were put. The bytes must be aligned, and outlive the views.
class FlatReader {
 public:
  explicit FlatReader(ByteView flat) : rest_(flat) {}

  bool at_end() const { return rest_.empty(); }

  template <MessageItem T>
  std::span<const T> array() {
    const auto size = MessageReader(rest_).get<uint64_t>();
    const size_t bytes =
        sizeof size + (size * sizeof(T) + kFlatAlignment - 1) / kFlatAlignment * kFlatAlignment;
    SG_CHECK(bytes <= rest_.size());
    const std::span items(reinterpret_cast<const T*>(rest_.data() + sizeof size), size);
    rest_ = rest_.subspan(bytes);
    return items;
  }

 private:
  ByteView rest_;
};

}  // namespace seamgrid
