#pragma once

#include <vector>

#include "grid/slab_graph.h"

namespace seamgrid {

/// A number for each vertex of a window, 0 at first. Its cost follows the vertices that are set: a round gets
/// its array when first written, and the thread's next map reuses the arrays.
class VertexMap {
 public:
  explicit VertexMap(const SlabGraph& graph);
  ~VertexMap();
  VertexMap(const VertexMap&) = delete;
  VertexMap& operator=(const VertexMap&) = delete;

  /// 0 for the boundary too.
  uint32_t operator[](SlabVertex vertex) const {
    const uint32_t* round = vertex.round < rounds_.size() ? rounds_[vertex.round] : nullptr;
    return round != nullptr ? round[vertex.detector] : 0;
  }

  void set(SlabVertex vertex, uint32_t value) {
    if (rounds_[vertex.round] == nullptr) add_round(vertex.round);
    *written_.emplace_back(rounds_[vertex.round] + vertex.detector) = value;
  }

 private:
  using Array = std::vector<uint32_t>;
  struct Spares;
  static Spares& spares();
  void add_round(uint32_t round);

  const SlabGraph& graph_;
  std::vector<uint32_t*> rounds_;
  std::vector<Array> arrays_;
  std::vector<uint32_t*> written_;
};

}  // namespace seamgrid
