#include "model/erasures.h"

#include "model/graph/weights.h"
#include "model/hubs.h"
#include "model/revised.h"

namespace seamgrid {
namespace {

/// Heralds that make no edge this likely are mostly false alarms. Their edges are then better left as
/// backers.
constexpr double kLeastTellingShare = 1. / 16;

bool has_telling_heralds(const Model& model, const WeightScale& scale) {
  if ((model.parts().present & bit_of(Part::kHeralds)) == 0) return false;
  const Round length = model.folding().slots() + model.folding().period;
  for (Round round = 0; round < length; round++) {
    for (const Backer& backer : model.kind(round, length).backers) {
      if (model.kind(round + backer.round_offset, length).edges[backer.edge].part == Part::kHeralds &&
          scale.share(backer.offer) >= kLeastTellingShare)
        return true;
    }
  }
  return false;
}

/// The usual start weights and offers take an edge's errors to exclude each other, which only rare ones do. A
/// lost qubit's edge is random whatever the other part's result is, so here nothing guides it.
Model with_random_edges_unguided(const Model& model, const ErasureFacts& facts) {
  const ByteView own = model.bytes().view();
  Bytes bytes(own.begin(), own.end());
  const auto in_copy = [&]<class Item>(const Item& item) -> Item& {
    return *reinterpret_cast<Item*>(&bytes[reinterpret_cast<const uint8_t*>(&item) - own.data()]);
  };
  for (size_t index = 0; index < model.kinds().size(); index++) {
    const RoundKind& kind = model.kinds()[index];
    for (const EdgeIndex edge : facts.random_edges[index]) {
      in_copy(kind.guided_weights[edge]).fill(kMinWeight);
      for (const Backer& backer : kind.backers_of(edge)) in_copy(backer).offer = kMaxWeight;
    }
  }
  return Model::trusted(Blob(std::move(bytes))).with_former(*model.former());
}

}  // namespace

Model with_erasures_if_needed(const Model& model, const ErasureFacts& facts) {
  if (has_dead_edges(model))
    return with_random_edges_unguided(under_erasure_version(model, facts.scale), facts);
  const bool needs_it =
      has_telling_heralds(model, WeightScale(facts.scale)) || (!model.is_matched() && has_hubs(model));
  return needs_it ? under_erasure_version(model) : model;
}

}  // namespace seamgrid
