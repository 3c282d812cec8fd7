#pragma once

#include <algorithm>
#include <array>

#include "base/bytes.h"

namespace seamgrid {

/// Fetches tables into the cache a few lines at a time, during the work before they are needed. A unit's next
/// parcel nearly always has another model, whose tables then come from memory.
class Prefetcher {
 public:
  /// Forgets what is left. From now on it takes tables that have at most `most_bytes`: the lines of a larger
  /// one would mostly go unused.
  void start(size_t most_bytes) {
    most_bytes_ = most_bytes;
    size_ = next_ = 0;
  }

  /// In the order of need.
  void add(ByteView table) {
    const auto is_same = [&](const ByteView& other) { return other.data() == table.data(); };
    if (size_ < tables_.size() && table.size() <= most_bytes_ &&
        std::none_of(tables_.begin(), tables_.begin() + size_, is_same))
      tables_[size_++] = table;
  }

  void step() {
    constexpr size_t kLine = 64;
    constexpr size_t kLines = 12;
    if (next_ == size_) return;
    ByteView& table = tables_[next_];
    const auto first = reinterpret_cast<uintptr_t>(table.data());
#pragma GCC unroll 16
    for (size_t i = 0; i < kLines;
         i++)  // NOLINTNEXTLINE(performance-no-int-to-ptr): it may pass the table's end.
      __builtin_prefetch(reinterpret_cast<const void*>(first + i * kLine), 0, 2);
    table = table.subspan(std::min(table.size(), kLines * kLine));
    next_ += table.empty() ? 1 : 0;
  }

 private:
  std::array<ByteView, 32> tables_;
  size_t size_ = 0;
  size_t next_ = 0;  ///< Invariant: next_ <= size_.
  size_t most_bytes_ = 0;
};

}  // namespace seamgrid
