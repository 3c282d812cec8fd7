#pragma once

#include "sweep/splitting/chains.h"
#include "sweep/splitting/fault_sizes.h"

namespace seamgrid::splitting {

/// What the decoder believes of an edge, and what the noise does to it.
struct ShotEdge {
  std::array<uint32_t, 2> ends;
  std::span<const uint64_t> observables;
  double rate = 0;           ///< Of the faults that have it as a piece, and aren't fatal.
  double heralded_rate = 0;  ///< Of those of them that also fire a herald.
  Fault likeliest{};
  Weight weight = 0;  ///< 0 if it is absent, or only the noise has it.
};

/// The decoder's graph of a whole shot, and the edges that the noise adds within its components.
class ShotGraph {
 public:
  /// `space` must outlive it.
  ShotGraph(const FaultSpace& space, const FaultSizes& sizes);

  const FaultSpace& space() const { return space_; }
  uint32_t boundary() const { return space_.first_detector.back(); }
  const std::vector<ShotEdge>& edges() const { return edges_; }
  /// The first detector that edges join it to, without the boundary.
  uint32_t component_of(uint32_t detector) const { return components_[detector]; }
  /// Both are places in `edges`.
  void for_each_backer(const std::function<void(size_t edge, size_t backer, Weight offer)>& visit) const;

 private:
  void add_edge(const ShotEdge& edge);
  void find_components();
  void add_noise(Fault fault);
  void add_piece(Fault fault, std::array<uint32_t, 2> ends, bool is_whole);

  const FaultSpace& space_;
  std::vector<ShotEdge> edges_;
  std::vector<size_t> first_edge_;  ///< By round.
  // By detector.
  std::vector<std::vector<uint32_t>> around_;
  std::vector<Part> parts_;
  std::vector<uint32_t> components_;
};

}  // namespace seamgrid::splitting
