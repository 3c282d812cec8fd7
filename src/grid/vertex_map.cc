#include "grid/vertex_map.h"

namespace seamgrid {

struct VertexMap::Spares {
  static constexpr size_t kMaxEntries = size_t{4} << 20;
  std::vector<Array> arrays;  ///< All zero.
  size_t entries = 0;
};

VertexMap::Spares& VertexMap::spares() {
  thread_local Spares spares;
  return spares;
}

VertexMap::VertexMap(const SlabGraph& graph) : graph_(graph), rounds_(graph.slab().rounds()) {}

VertexMap::~VertexMap() {
  for (uint32_t* entry : written_) *entry = 0;
  Spares& spare = spares();
  for (; !arrays_.empty() && spare.entries < Spares::kMaxEntries; arrays_.pop_back()) {
    spare.entries += arrays_.back().size();
    spare.arrays.push_back(std::move(arrays_.back()));
  }
}

void VertexMap::add_round(uint32_t round) {
  Array& array = arrays_.emplace_back();
  if (Spares& spare = spares(); !spare.arrays.empty()) {
    array = std::move(spare.arrays.back());
    spare.arrays.pop_back();
    spare.entries -= array.size();
  }
  if (const size_t size = graph_.kind(round).detectors; array.size() < size) array.resize(size);
  rounds_[round] = array.data();
}

}  // namespace seamgrid
