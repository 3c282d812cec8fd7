#pragma once

// A dead check's detectors are in effect one, so the edges that join it to the same neighbour, or to the
// boundary, are parallel. A matching would weigh only one of them. Here they are a *bundle*, which has their
// summed chance, as an edge and as a backer (docs/rule.md, journal/decisions/dead-checks.md). The graph stays
// as it is: a bundle's weight goes to one of its edges, which free edges lead to.

#include <memory>
#include <mutex>
#include <vector>

#include "decode/rule.h"

namespace seamgrid {

/// Those of one slab, of a model that `merges_dead_checks`.
struct Bundles {
  Bundles(const Model& model, const Slab& slab);

  /// What stands for a bundle.
  struct Lead {
    SlabEdge edge;
    Part part;
    Weight unguided;
    GuidedWeights guided;

    Weight start_weight(PartSet guides) const {
      return guides == 0 ? unguided : guided[guided_index(guides)];
    }
  };
  struct Offer {
    uint32_t lead;  ///< In `leads`.
    Weight weight;
  };
  /// An edge whose offers the model doesn't have, or not all.
  struct Backer {
    SlabEdge edge;
    Part part;
    bool replaces_own;     ///< Whether the model's offers of it no longer count.
    uint32_t first_offer;  ///< The edges of a bundle share theirs.
    uint32_t end_offer;
  };

  /// Calls `lower(edge, weight)` with each weight that the bundles add to the model's in a half-pass.
  /// `guides(backer)` says whether that edge is in a guide's result, and isn't heralded.
  void for_each_offer(const HalfPass& pass, const auto& guides, const auto& lower) const {
    for (const Lead& lead : leads) {
      if (lead.part == pass.part) lower(lead.edge, lead.start_weight(pass.guides));
    }
    for (const Backer& backer : backers) {
      if ((pass.guides & bit_of(backer.part)) == 0 || !guides(backer)) continue;
      for (uint32_t i = backer.first_offer; i < backer.end_offer; i++) {
        if (leads[offers[i].lead].part == pass.part) lower(leads[offers[i].lead].edge, offers[i].weight);
      }
    }
  }

  std::vector<Lead> leads;
  std::vector<Backer> backers;
  std::vector<Offer> offers;
  /// The trials of `ensemble` know no bundles. Unless correlations make up for that, they add
  /// errors.
  bool outweigh_trials = false;
};

/// In a batch of the kernel's.
struct PlacedBundles {
  std::shared_ptr<const Bundles> bundles;
  size_t first_round;
};

/// The latest slabs' bundles, for one model. Threads may share it.
class BundleCache {
 public:
  std::shared_ptr<const Bundles> find(const Model& model, const Slab& slab);

 private:
  std::mutex mutex_;
  std::vector<std::pair<std::vector<uint32_t>, std::shared_ptr<const Bundles>>>
      latest_;  ///< By their rounds' kinds.
};

}  // namespace seamgrid
