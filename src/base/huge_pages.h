#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace seamgrid {

/// Zeroed memory that starts on a huge page, and only takes memory where it is touched.
std::shared_ptr<uint8_t[]> map_huge_pages(size_t size);

}  // namespace seamgrid
