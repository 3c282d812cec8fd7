#pragma once

#include <cstring>

#include "base/bytes.h"

namespace seamgrid {

/// It takes one allocation, for the bytes and their count of owners.
inline Blob copy_to_blob(ByteView view) {
  if (view.empty()) return {};
  auto bytes = std::make_shared_for_overwrite<uint8_t[]>(view.size());
  uint8_t* const start = bytes.get();
  std::memcpy(start, view.data(), view.size());  // GCC 12 makes `ranges::copy` go byte by byte here.
  return Blob(std::move(bytes), {start, view.size()});
}

}  // namespace seamgrid
