#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>

namespace seamgrid::kernel {

/// The untyped part of `Buffer`.
class RawBuffer {
 protected:
  void grow(size_t items, size_t item_bytes, bool keeps_items);

  void* data_ = nullptr;
  size_t capacity_ = 0;

 private:
  std::unique_ptr<uint8_t[]> memory_;
  size_t bytes_ = 0;
};

/// Scratch memory that only grows. New items hold anything, and their pages stay untouched until they are
/// used.
template <class T>
class Buffer : RawBuffer {
 public:
  /// Vector code may read and write this many items past the room that it asked for.
  static constexpr size_t kSlack = 128;

  bool has_room(size_t items) const { return items + kSlack <= capacity_; }
  /// It keeps the items so far.
  T* room(size_t items) {
    if (!has_room(items)) [[unlikely]]
      grow(items + kSlack, sizeof(T), true);
    return data();
  }
  /// It may lose them, and so needn't hold the old memory and the new at once.
  T* fresh_room(size_t items) {
    if (!has_room(items)) [[unlikely]]
      grow(items + kSlack, sizeof(T), false);
    return data();
  }
  /// The same, but each item is then 0 or one that was stored earlier.
  T* zeroed_room(size_t items) {
    if (!has_room(items)) [[unlikely]] {
      fresh_room(items);
      std::fill_n(data(), capacity_, T{});
    }
    return data();
  }
  T* data() const { return static_cast<T*>(data_); }
  T& operator[](size_t i) const { return data()[i]; }
};

using Column = Buffer<uint32_t>;

/// Gives room to columns that always have the same.
template <class... Columns>
void reserve_together(size_t items, Column& first, Columns&... others) {
  if (first.has_room(items)) [[likely]]
    return;
  first.room(items);
  (others.room(items), ...);
}

}  // namespace seamgrid::kernel
