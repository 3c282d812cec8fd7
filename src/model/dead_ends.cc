#include "model/dead_ends.h"

#include <algorithm>
#include <cstring>

#include "model/hubs.h"
#include "model/revised.h"

namespace seamgrid {
namespace {

/// A model serves shots of any length, so it can't count them all. More gained nothing.
constexpr uint32_t kPooledRounds = 8;

/// Lowers weights in a copy of a model's bytes.
class Lowerer {
 public:
  explicit Lowerer(const Model& model) : old_(model.bytes().view()), bytes_(old_.begin(), old_.end()) {}

  /// `weight` lies in the model. kMaxWeight stands for an edge that needs a herald, and stays.
  template <class Number>
  void lower(const Number& weight, uint32_t by) {
    if (weight == kMaxWeight) return;
    const Number lowered = weight - std::min<uint32_t>(by, weight - kMinWeight);
    std::memcpy(&bytes_[reinterpret_cast<const uint8_t*>(&weight) - old_.data()], &lowered, sizeof lowered);
  }
  Model finish() && { return Model::trusted(Blob(std::move(bytes_))); }

 private:
  const ByteView old_;
  Bytes bytes_;
};

}  // namespace

Model with_pooled_dead_ends(const Model& model, const WeightScale& scale) {
  if (!matches_by_costs(model)) return model;
  Lowerer lowerer(model);
  for (const auto& [start, onwards] : find_free_paths(model, kPooledRounds)) {
    const RoundKind& kind = model.kinds()[start.kind];
    const VertexIndex vertex = kind.vertex_of[start.detector];
    const EdgeIndex first = kind.vertex_edges[vertex];
    if (kind.edges[first].far != Far::kBoundary) continue;
    const uint32_t by = scale.gain_along(onwards, kPooledRounds);
    lowerer.lower(kind.edges[first].weight, by);
    for (const Weight& weight : kind.guided_weights[first]) lowerer.lower(weight, by);
    for (const Rival& rival : std::ranges::equal_range(kind.rivals, first, {}, &Rival::edge))
      lowerer.lower(rival.weight, by);
  }
  return std::move(lowerer).finish().with_former(*model.former());
}

}  // namespace seamgrid
