#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "base/file.h"
#include "pool/shm/file_space.h"

namespace seamgrid::pool {

struct OrderPlace {
  uint64_t offset = 0;
  uint64_t size = 0;
};

/// The packed orders of a pool, in a sparse file in memory that its units share. Usual
/// orders lie in a mapped part, whose blocks are reused while they are warm. The rest lie past that, and
/// their memory is freed.
class OrderStore {
 public:
  /// For the pool.
  OrderStore();
  /// For a unit.
  explicit OrderStore(Fd file);

  const Fd& file() const { return file_; }

  OrderPlace add(ByteView bytes) { return add_joined({&bytes, 1}); }
  OrderPlace add_joined(std::span<const ByteView> parts);
  /// No unit may still use it.
  void release(const OrderPlace& place);
  /// Valid until the place is released.
  Blob read(const OrderPlace& place) const;

 private:
  static constexpr uint64_t kMappedBytes = uint64_t{128} << 20;
  /// Blocks are powers of two, up to this one.
  static constexpr int kLargestBlockBits = 21;

  /// Room in the mapped part, if there is any.
  std::optional<OrderPlace> reserve(uint64_t size);

  Fd file_;
  std::shared_ptr<uint8_t> mapping_;
  std::array<std::vector<uint64_t>, kLargestBlockBits + 1> free_blocks_;  ///< Offsets, by `block_bits`.
  uint64_t mapped_end_ = 0;
  FileSpace unmapped_{kMappedBytes};
};

}  // namespace seamgrid::pool
