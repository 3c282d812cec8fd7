#include "pool/shm/order_store.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "pool/shm/shared_file.h"

namespace seamgrid::pool {
namespace {

int block_bits(uint64_t size) { return std::bit_width(std::max<uint64_t>(size, 1024) - 1); }

}  // namespace

OrderStore::OrderStore()
    : file_(create_shared_file("seamgrid-orders", kMappedBytes)),
      mapping_(map_shared(file_, 0, kMappedBytes, PROT_READ | PROT_WRITE)) {}

OrderStore::OrderStore(Fd file)
    : file_(std::move(file)), mapping_(map_shared(file_, 0, kMappedBytes, PROT_READ | PROT_WRITE)) {}

std::optional<OrderPlace> OrderStore::reserve(uint64_t size) {
  const int bits = block_bits(size);
  if (bits > kLargestBlockBits) return std::nullopt;
  std::vector<uint64_t>& blocks = free_blocks_[bits];
  const uint64_t end = mapped_end_ + (uint64_t{1} << bits);
  if (blocks.empty() && end <= kMappedBytes) blocks.push_back(std::exchange(mapped_end_, end));
  if (blocks.empty()) return std::nullopt;
  const OrderPlace place{blocks.back(), size};
  blocks.pop_back();
  return place;
}

OrderPlace OrderStore::add_joined(std::span<const ByteView> parts) {
  uint64_t size = 0;
  for (const ByteView part : parts) size += part.size();
  if (const auto place = reserve(size)) {
    uint8_t* next = mapping_.get() + place->offset;
    for (const ByteView part : parts) next = std::copy(part.begin(), part.end(), next);
    return *place;
  }
  const OrderPlace place{unmapped_.take(page_aligned(size)), size};
  for (uint64_t next = place.offset; const ByteView part : parts) {
    write_shared(file_, next, part);
    next += part.size();
  }
  return place;
}

void OrderStore::release(const OrderPlace& place) {
  if (place.offset < kMappedBytes) return free_blocks_[block_bits(place.size)].push_back(place.offset);
  free_shared(file_, place.offset, page_aligned(place.size));
  unmapped_.give_back(place.offset, page_aligned(place.size));
}

Blob OrderStore::read(const OrderPlace& place) const {
  if (place.size == 0) return {};
  if (place.offset < kMappedBytes) return {nullptr, {mapping_.get() + place.offset, place.size}};
  const std::shared_ptr<uint8_t> mapping = map_shared(file_, place.offset, place.size, PROT_READ);
  return {mapping, {mapping.get(), place.size}};
}

}  // namespace seamgrid::pool
