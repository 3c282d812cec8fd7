#pragma once

// The extension module `seamgrid._core`. It is a thin layer: python/seamgrid has the interface that users
// see, and _core.pyi there the types of this one.

#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>

#include <vector>

#include "base/bytes.h"
#include "offline/detector_pairs.h"
#include "python/gil.h"

namespace seamgrid {

namespace nb = nanobind;

void bind_model(nb::module_& module);
void bind_grouped_errors(nb::module_& module);
void bind_ratios(nb::module_& module);
void bind_engine(nb::module_& module);
void bind_rates(nb::module_& module);
void bind_streams(nb::module_& module);

using WithoutGil = nb::call_guard<GilReleased>;

/// Rows of bytes, each of which is one bit or eight.
using ByteRows = nb::ndarray<const uint8_t, nb::ndim<2>, nb::c_contig, nb::device::cpu>;

/// Gives the rows of an array as packed bits.
class BitRows {
 public:
  enum class Packing : uint8_t { kOneBitAByte, kEightBitsAByte };

  /// Throws `Error` unless each row has `bits` bits. `rows` must outlive it.
  BitRows(const ByteRows& rows, Packing packing, uint64_t bits)
      : BitRows(rows.data(), rows.shape(0), rows.shape(1), packing, bits) {}
  BitRows(const uint8_t* data, size_t rows, size_t width, Packing packing, uint64_t bits);

  size_t size() const { return rows_; }
  /// A view of the array or of `scratch`. Throws `Error` for a byte that is no bit.
  ByteView row(size_t index, Bytes& scratch) const;

 private:
  const uint8_t* data_;
  size_t rows_;
  size_t width_;
  Packing packing_;
};

/// Unpacks the first `count` bits to a byte each.
void append_bits(ByteView bits, size_t count, Bytes& out);

/// An array that owns the items, seen as numbers of another type.
template <class Number, class Item>
nb::ndarray<nb::numpy, Number> to_array(std::vector<Item> items, std::initializer_list<size_t> shape) {
  auto* owned = new std::vector<Item>(std::move(items));
  const nb::capsule owner(owned,
                          [](void* vector) noexcept { delete static_cast<std::vector<Item>*>(vector); });
  return {owned->data(), shape, owner};
}

template <class Number, class Item>
nb::ndarray<nb::numpy, Number> to_array(std::vector<Item> items) {
  const size_t size = items.size();
  return to_array<Number>(std::move(items), {size});
}

using PairArray = nb::ndarray<nb::numpy, int64_t>;
inline PairArray to_array(std::vector<DetectorPair> pairs) {
  const size_t size = pairs.size();
  return to_array<int64_t>(std::move(pairs), {size, 2});
}

inline nb::bytes to_python(ByteView bytes) { return nb::bytes(bytes.data(), bytes.size()); }
inline ByteView view_of(const nb::bytes& bytes) { return bytes_of({bytes.c_str(), bytes.size()}); }

}  // namespace seamgrid
