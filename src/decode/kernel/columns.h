#pragma once

// The kernel's scratch memory.

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <tuple>

namespace seamgrid::kernel {

/// Zeroed memory that starts on a cache line. A large block is on huge pages, and only takes memory where
/// it is touched.
class Block {
 public:
  Block() = default;
  explicit Block(size_t size);

  uint8_t* data() const { return data_; }

 private:
  struct Release {
    size_t mapped;  ///< 0 for the heap.
    void operator()(void* start) const;
  };
  std::unique_ptr<void, Release> owner_;
  uint8_t* data_ = nullptr;
};

/// Parallel arrays. `Pointers` is a struct with a pointer to each, and a `tie()` of them all. Hot loops copy
/// it, so that the compiler knows that no store moves an array.
template <class Pointers>
class Columns : public Pointers {
 public:
  /// Vector code may read and write this many entries past those reserved.
  static constexpr uint32_t kSlack = 128;

  uint32_t size = 0;  ///< The entries that `reserve` keeps.

  /// Entries that were never written are 0.
  void reserve(size_t entries) {
    if (entries >= capacity_) [[unlikely]] {
      grow(entries);
    }
  }
  void reserve_more(size_t entries) { reserve(size + entries); }

 private:
  [[gnu::noinline]] void grow(size_t entries) {
    capacity_ = std::max(entries + 1, capacity_ + capacity_ / 2);
    // An odd number of cache lines keeps the arrays from sharing cache sets.
    const size_t length = (capacity_ + kSlack + 63) / 64 * 64;
    const auto bytes_of = [&](auto* array) { return (length * sizeof(*array)) | 64; };
    Block block(std::apply([&](auto*... arrays) { return (bytes_of(arrays) + ...); }, this->tie()));
    uint8_t* next = block.data();
    const auto move = [&]<class T>(T*& array) {
      if (size != 0) std::memcpy(next, array, size * sizeof(T));
      array = reinterpret_cast<T*>(next);
      next += bytes_of(array);
    };
    std::apply([&](auto*&... arrays) { (move(arrays), ...); }, this->tie());
    block_ = std::move(block);
  }

  size_t capacity_ = 0;
  Block block_;
};

template <class T>
struct OneColumn {
  T* at = nullptr;
  auto tie() { return std::tie(at); }
};
template <class T>
using Column = Columns<OneColumn<T>>;

}  // namespace seamgrid::kernel
