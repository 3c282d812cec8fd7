#pragma once

// Messages between the units of one window are plain structs and arrays of them, end to end. All of a
// window's units run one build of the program.

#include <algorithm>
#include <cstring>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace seamgrid {

/// Has no padding, so that equal messages are equal bytes.
template <class T>
concept MessageItem = std::has_unique_object_representations_v<T>;

template <MessageItem T>
void put_all(Bytes& message, std::span<const T> items) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(items.data());
  message.insert(message.end(), bytes, bytes + items.size_bytes());
}

template <MessageItem T>
void put(Bytes& message, const T& item) {
  put_all(message, std::span(&item, 1));
}

class MessageReader {
 public:
  explicit MessageReader(ByteView message) : rest_(message) {}

  bool at_end() const { return rest_.empty(); }
  ByteView rest() const { return rest_; }

  template <MessageItem T>
  T get() {
    SG_CHECK(rest_.size() >= sizeof(T));
    T item;
    std::memcpy(&item, rest_.data(), sizeof(T));
    rest_ = rest_.subspan(sizeof(T));
    return item;
  }

  /// The next items, in place. The message must be aligned for them.
  template <MessageItem T>
  std::span<const T> view(size_t count) {
    SG_CHECK(count <= rest_.size() / sizeof(T));
    const std::span items(reinterpret_cast<const T*>(rest_.data()), count);
    rest_ = rest_.subspan(items.size_bytes());
    return items;
  }
  template <MessageItem T>
  std::span<const T> view_rest() {
    return view<T>(rest_.size() / sizeof(T));
  }

 private:
  ByteView rest_;
};

}  // namespace seamgrid
