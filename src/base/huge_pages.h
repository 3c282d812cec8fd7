#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace seamgrid {

constexpr size_t kHugePage = size_t{2} << 20;
constexpr size_t huge_page_aligned(size_t size) { return (size + kHugePage - 1) / kHugePage * kHugePage; }

/// Zeroed memory that starts on a huge page, and only takes memory where it is touched.
std::shared_ptr<uint8_t[]> map_huge_pages(size_t size);

}  // namespace seamgrid
