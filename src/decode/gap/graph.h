#pragma once

#include <map>
#include <vector>

#include "base/lanes/target.h"
#include "decode/kernel_model.h"

namespace seamgrid {

/// Gaps are found on whole shots, of up to this many detectors and rounds.
constexpr uint64_t kMaxGapDetectors = 1 << 20;

/// Throws `Error`, naming the limit, unless such shots can have gaps.
void check_has_gaps(const Model& model, Round shot_length);

/// One shot's graph, unrolled for the search of docs/gap.md. Immutable, and shared by threads. It has only
/// the parts in which an edge or a rival flips an observable.
///
/// Vertex 0 is the boundary. Each part's vertices follow, in the kernel's positions, so that its cells give
/// their reaches. A vertex has a *row* of sixteen edges, or several in a run. A *slot* is 16 * row + lane.
struct GapGraph {
  /// Throws as `check_has_gaps` does.
  GapGraph(KernelModel kernel_model, Rule rule, Round shot_length);
  GapGraph(const GapGraph&) = delete;
  GapGraph& operator=(const GapGraph&) = delete;

  /// The weight of a lane without an edge.
  static constexpr Weight kNoEdge = 255;
  /// An *offer* is slot << kOfferShift | the most that it weighs.
  static constexpr uint32_t kOfferShift = 7;
  static_assert(kMaxWeight < 1 << kOfferShift);

  /// The step of an edge to the boundary.
  static constexpr uint32_t kToBoundary = 1U << 31;

  /// What a row shares with its like in other places and rounds, so that a lattice's fit in the first cache.
  struct alignas(32) Stencil {
    std::array<uint32_t, kLanes> steps{};  ///< From the vertex to each edge's other end.
    std::array<Weight, kLanes> weights{};  ///< Before any offer.
    uint32_t flips = 0;                    ///< Add an observable, for an index into `flipping_lanes`.
    bool goes_on = false;                  ///< Whether the next row is the same vertex's.
    auto operator<=>(const Stencil&) const = default;
  };
  /// While edge e of a round is in the result, offers `first[e]` up to `first[e + 1]` hold. Their slots count
  /// from the round's `first_row`, and wrap around. Two vectors of padding follow the last. Among erasures, a
  /// heralded edge backs no other, and goes by e plus the number of its round's edges.
  struct Offers {
    std::vector<uint32_t> first;
    std::vector<uint32_t> offers;
  };
  struct ShotRound {
    const Offers* offers = nullptr;
    uint32_t first_row = 0;
  };
  /// Each cycle that flips an observable leaves the boundary by one of these rows, or has one of these
  /// vertices.
  struct Starts {
    std::vector<uint32_t> boundary_rows;
    std::vector<uint32_t> vertices;  ///< Empty for a planar code.
    bool has_cycle = false;
  };

  const KernelModel kernel_model;
  const Rule rule;
  const Round shot_length;

  uint32_t positions = 0;                           ///< Of each part.
  std::array<uint32_t, kPartCount> first_vertex{};  ///< By part, or 0 if the graph lacks it.
  std::vector<uint32_t> first_row;                  ///< By vertex. Row 0 has no edges.
  std::vector<uint32_t> stencil_of;                 ///< By row.
  std::vector<Stencil> stencils;
  std::vector<uint16_t> flipping_lanes;  ///< A bit for each.
  std::vector<ShotRound> rounds;
  std::vector<Starts> starts;  ///< By observable.
  /// The rivals of heralds' edges, which have no vertices.
  struct HeraldRival {
    uint32_t round;
    Rival rival;
  };
  std::vector<HeraldRival> herald_rivals;
  /// By the kinds of the rounds nearby, so that nearly all rounds share one.
  std::map<std::vector<uint32_t>, Offers> offers;
};

}  // namespace seamgrid
