#include "decode/kernel/buffer.h"

#include <cstring>

namespace seamgrid::kernel {

void RawBuffer::grow(size_t items, size_t item_bytes, bool keeps_items) {
  // Most lists are short, and a store over two pages takes twenty cycles. So each starts in the first half of
  // a page, on a line that depends on which buffer it is, lest all compete for the same sets of the cache.
  constexpr size_t kPage = 4096;
  constexpr size_t kLine = 64;
  const size_t line = reinterpret_cast<uintptr_t>(this) / sizeof *this * 5 % (kPage / kLine / 2);
  const size_t capacity = items + items / 4;
  if (!keeps_items) *this = {};
  auto memory = std::make_unique_for_overwrite<uint8_t[]>(capacity * item_bytes + kPage + line * kLine);
  uint8_t* const start = memory.get() + -reinterpret_cast<uintptr_t>(memory.get()) % kPage + line * kLine;
  if (bytes_ != 0) std::memcpy(start, data_, bytes_);
  memory_ = std::move(memory);
  data_ = start;
  capacity_ = capacity;
  bytes_ = capacity * item_bytes;
}

}  // namespace seamgrid::kernel
