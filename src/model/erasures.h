#pragma once

// What kErasureVersion adds for slow and lossy links, and for dead checks (docs/rule.md,
// journal/decisions/slow-lossy-links.md). Only a model that needs it gets that version, so all others keep
// their ids and their edges.

#include <algorithm>

#include "model/model.h"

namespace seamgrid {

/// An edge is *heralded* if a herald that backs it has fired. It is then no backer itself, since the herald
/// explains it. It is also *erased* if that herald offers it this much or less, and then joins its ends
/// before anything pairs.
constexpr Weight kErasedOffer = 6;

/// What the compiler knows of a model, and its arrays don't show.
struct ErasureFacts {
  uint64_t scale = 1;                                ///< Of its weights.
  std::vector<std::vector<EdgeIndex>> random_edges;  ///< As in `Kinds`.
};

/// Such a model gets kErasureVersion, with itself as its `former`. Any other is returned as it is.
Model with_erasures_if_needed(const Model& model, const ErasureFacts& facts);

inline bool hubs_pair(const Model& model) { return model.version() == kErasureVersion; }
inline bool has_erasures(const Model& model) {
  return model.version() == kErasureVersion && (model.parts().present & bit_of(Part::kHeralds)) != 0;
}

/// What a backer offers in a half-pass. `its_kind` is that of the backer's round. Among erasures it only
/// backs while it isn't heralded, so it is a rarer event than its weight says, and better evidence by the
/// same amount.
inline Weight offer_of(const Model& model, const Backer& backer, const RoundKind& its_kind) {
  if (!has_erasures(model) || backer.edge >= its_kind.first_absent()) return backer.offer;
  const int rarer =
      its_kind.start_weight(backer.edge, bit_of(Part::kHeralds)) - its_kind.edges[backer.edge].weight;
  return std::max<int>(backer.offer - std::max(rarer, 0), kMinWeight);
}

/// Whether a herald that fired offers `most` or less to an edge, which is not absent, of this round and kind.
/// `has_fired(round, edge)` says whether that is the edge of a herald that fired. Its round may be outside
/// the slab.
bool is_heralded(const RoundKind& kind, int64_t round, EdgeIndex edge, const auto& has_fired,
                 Weight most = kMaxWeight) {
  return std::ranges::any_of(kind.backers_of(edge), [&](const Backer& backer) {
    return backer.offer <= most && has_fired(round + backer.round_offset, backer.edge);
  });
}

/// The most rounds between an edge and a defect that directly changes its weight, or whether its ends may
/// pair.
inline uint32_t guidance_reach(const Model& model) {
  return has_erasures(model) ? 2 * model.backer_reach() + 1 : model.backer_reach();
}

}  // namespace seamgrid
