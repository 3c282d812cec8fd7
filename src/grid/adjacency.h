#pragma once

#include <span>
#include <vector>

#include "decode/kernel.h"

namespace seamgrid {

/// A detector of a kind of round, numbered across all kinds. A site stands for the same place in every round
/// of its kind.
using Site = uint32_t;

/// What a model doesn't store: which kinds of round follow which, and the edges that end at a detector.
class Adjacency {
 public:
  explicit Adjacency(const Model& model);

  const Model& model() const { return model_; }
  uint32_t sites() const { return first_site_.back(); }
  Site site(uint32_t kind, DetectorIndex detector) const { return first_site_[kind] + detector; }
  /// The kinds that may come in the round after one of this kind.
  std::span<const uint32_t> kinds_after(uint32_t kind) const { return kinds_[kind].after; }

  /// The edges of a kind whose `to` is this detector, in the same round or the next as `far` says.
  std::span<const EdgeIndex> arriving(uint32_t kind, Far far, DetectorIndex to) const {
    const std::span<const uint32_t> first = kinds_[kind].first_arriving;
    const size_t list = list_of(far, to);
    if (list + 1 >= first.size()) return {};
    return std::span(kinds_[kind].arriving).subspan(first[list], first[list + 1] - first[list]);
  }

  /// Visits each site that the upper end of an edge of this kind may be.
  template <class Visit>
  void for_each_upper_end(uint32_t kind, const Edge& edge, Visit visit) const {
    if (edge.far == Far::kSameRound) visit(site(kind, edge.to));
    if (edge.far != Far::kNextRound) return;
    for (const uint32_t next : kinds_after(kind)) {
      if (edge.to < model_.kinds()[next].detectors) visit(site(next, edge.to));
    }
  }

  /// Visits the two ends of each edge between detectors.
  template <class Visit>
  void for_each_joined_pair(Visit visit) const {
    for (uint32_t kind = 0; kind < model_.kinds().size(); kind++) {
      for (const Edge& edge : model_.kinds()[kind].edges.first(model_.kinds()[kind].first_absent())) {
        for_each_upper_end(kind, edge, [&](Site upper) { visit(site(kind, edge.from), upper); });
      }
    }
  }

  /// Visits the lower end of each edge, with each site that the lower end of one of its backers may be.
  template <class Visit>
  void for_each_backed_pair(Visit visit) const {
    const std::span<const RoundKind> kinds = model_.kinds();
    for (uint32_t kind = 0; kind < kinds.size(); kind++) {
      const std::vector<std::vector<uint32_t>> around = kinds_around(kind);
      for (EdgeIndex e = 0; e < kinds[kind].first_absent(); e++) {
        for (const Backer& backer : kinds[kind].backers_of(e)) {
          for (const uint32_t other : around[backer.round_offset + model_.backer_reach()]) {
            if (backer.edge < kinds[other].edges.size())
              visit(site(kind, kinds[kind].edges[e].from), site(other, kinds[other].edges[backer.edge].from));
          }
        }
      }
    }
  }

 private:
  struct Kind {
    std::vector<uint32_t> after;
    std::vector<uint32_t> before;
    std::vector<uint32_t> first_arriving;  ///< By `list_of`.
    std::vector<EdgeIndex> arriving;
  };
  /// The kinds that may come in each round within the backers' reach, from the earliest.
  std::vector<std::vector<uint32_t>> kinds_around(uint32_t kind) const;
  static size_t list_of(Far far, DetectorIndex to) { return size_t{to} * 2 + (far == Far::kNextRound); }

  Model model_;
  std::vector<Site> first_site_{0};
  std::vector<Kind> kinds_;
};

}  // namespace seamgrid
