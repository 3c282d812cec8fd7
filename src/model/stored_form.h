#pragma once

// A model's bytes are a `ModelHeader` and then arrays. Each array is a 64-bit count and its items, padded
// with zeros to 8 bytes. All is little-endian. The arrays are one `ModelTraits`, each slot's kind, each
// slot's first detector and their total, the observable sets, and then the arrays of each `RoundKind` in its
// order. If any kind has rivals, those of each kind follow all the other arrays.
//
// In version 3, `absent_weights` holds the ratios of model/ratios.h.
//
// Version 1 is still read. It has no `ModelTraits`, and a kind's arrays are `edges`, `first_edge`,
// `likely_edges`, `first_partner`, `partners`, `points` and `defect_chances`.

#include <array>
#include <vector>

#include "model/model.h"

namespace seamgrid {

constexpr std::array<char, 8> kModelMagic{'S', 'G', 'M', 'O', 'D', 'E', 'L', '\0'};

/// See model/revised.h.
struct RevisedTraits {
  uint8_t is_matched = 0;
  uint8_t shifts_offers =
      0;                     ///< Under kErasureVersion, which has no shifts, it holds the `scale_of_bundles`.
  uint8_t narrow_cores = 0;  ///< In a core, if the windows are widened.
};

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
  uint8_t has_one_length = 0;           ///< 1 if only `source_length` is allowed, though rounds repeat.
  RevisedTraits revised;                ///< Read only if the model `is_revised`.
  Steering steering = Steering::kNone;  ///< Read only from kSteeredVersion on.
};

struct ModelTraits {
  PartTraits parts;
  uint8_t padding = 0;
  uint32_t backer_reach = 0;
};

/// A `RoundKind` that owns its arrays.
struct KindArrays {
  std::vector<Edge> edges;
  std::vector<EdgeIndex> likely_edges;
  std::vector<Point> points;
  std::vector<float> defect_chances;
  std::vector<DetectorIndex> detector_of;
  std::vector<VertexIndex> vertex_of;
  std::vector<VertexIndex> part_starts;
  std::vector<uint8_t> layers;
  std::vector<EdgeIndex> vertex_edges;
  std::vector<GuidedWeights> guided_weights;
  std::vector<uint32_t> first_backer;
  std::vector<Backer> backers;
  std::vector<uint32_t> absent_weights;
  std::vector<Rival> rivals;

  uint32_t detectors() const { return detector_of.size(); }
};

/// Visits the arrays of a `RoundKind` or a `KindArrays` in their stored order, but for the rivals.
template <class Kind, class Visit>
void for_each_array(Kind& kind, const Visit& visit) {
  visit(kind.edges);
  visit(kind.likely_edges);
  visit(kind.points);
  visit(kind.defect_chances);
  visit(kind.detector_of);
  visit(kind.vertex_of);
  visit(kind.part_starts);
  visit(kind.layers);
  visit(kind.vertex_edges);
  visit(kind.guided_weights);
  visit(kind.first_backer);
  visit(kind.backers);
  visit(kind.absent_weights);
}

struct ModelParts {
  ModelHeader header;
  ModelTraits traits;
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
