#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace seamgrid::kernel {

/// The untyped part of `Buffer`.
class RawBuffer {
 protected:
  void grow(size_t items, size_t item_bytes);

  void* data_ = nullptr;
  size_t capacity_ = 0;

 private:
  std::unique_ptr<uint8_t[]> memory_;
  size_t bytes_ = 0;
};

/// Scratch memory that only grows, and keeps its items when it does. New items are 0.
template <class T>
class Buffer : RawBuffer {
 public:
  /// Vector code may read and write this many items past the room that it asked for.
  static constexpr size_t kSlack = 128;

  bool has_room(size_t items) const { return items + kSlack <= capacity_; }
  T* room(size_t items) {
    if (!has_room(items)) [[unlikely]]
      grow(items + kSlack, sizeof(T));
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
