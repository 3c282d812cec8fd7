#pragma once

// A model's bytes are a `ModelHeader` and then arrays. Each array is a 64-bit count and its items, padded
// with zeros to 8 bytes. All is little-endian. The arrays are each slot's kind, each slot's first detector
// and their total, the observable sets, and then the seven arrays of each `RoundKind` in its order.

#include <array>
#include <vector>

#include "model/model.h"

namespace seamgrid {

constexpr std::array<char, 8> kModelMagic{'S', 'G', 'M', 'O', 'D', 'E', 'L', '\0'};
constexpr uint32_t kModelVersion = 1;

struct ModelHeader {
  std::array<char, 8> magic = kModelMagic;
  uint32_t version = kModelVersion;
  Folding folding;
  Windowing windowing;
  Round source_length = 0;
  uint32_t observable_count = 0;
  uint32_t observable_set_count = 1;
  uint32_t constant_observables = 0;
  uint32_t kind_count = 0;
  uint32_t has_one_length = 0;  ///< 1 if only `source_length` is allowed, though rounds repeat.
  uint32_t padding = 0;
};

/// A `RoundKind` that owns its arrays.
struct KindArrays {
  std::vector<Edge> edges;
  std::vector<EdgeIndex> first_edge;
  std::vector<EdgeIndex> likely_edges;
  std::vector<uint32_t> first_partner;
  std::vector<Partner> partners;
  std::vector<Point> points;
  std::vector<float> defect_chances;

  uint32_t detectors() const { return first_edge.size() - 1; }
};

struct ModelParts {
  ModelHeader header;
  std::vector<uint32_t> slot_kinds;
  std::vector<uint64_t> observable_sets;
  std::vector<KindArrays> kinds;
};

Blob store_model(const ModelParts& parts);

/// The bytes of items that have no padding of the compiler's.
template <class T>
ByteView raw_bytes(const std::vector<T>& items) {
  return {reinterpret_cast<const uint8_t*>(items.data()), items.size() * sizeof(T)};
}

}  // namespace seamgrid
