#include <algorithm>
#include <cstdlib>
#include <map>

#include "model/limits.h"
#include "model/validate/checks.h"

namespace seamgrid::validation {
namespace {

bool is_weight(uint32_t weight) { return weight >= kMinWeight && weight <= kMaxWeight; }

void check_vertices(const RoundKind& kind) {
  require(kind.detector_of.size() == kind.detectors && kind.vertex_of.size() == kind.detectors &&
              kind.layers.size() == kind.detectors && indexes(kind.part_starts, kPartCount, kind.detectors),
          "a round's vertices are miscounted");
  for (VertexIndex vertex = 0; vertex < kind.detectors; vertex++) {
    const DetectorIndex detector = kind.detector_of[vertex];
    require(detector < kind.detectors && kind.vertex_of[detector] == vertex && kind.layers[detector] <= 1,
            "a round's vertices are misnumbered");
  }
}

void check_weights(const RoundKind& kind) {
  const size_t present = kind.guided_weights.size();
  require(present + kind.absent_weights.size() == kind.edges.size() &&
              indexes(kind.vertex_edges, kind.detectors, present),
          "a round's edges are miscounted");
  for (EdgeIndex index = 0; index < kind.edges.size(); index++) {
    const Weight weight = kind.edges[index].weight;
    require(index < present ? is_weight(weight) && std::ranges::all_of(kind.guided_weights[index], is_weight)
                            : weight == 0 && kind.absent_weights[index - present] != 1,
            "an edge's weight is out of range");
  }
  for (VertexIndex herald = 0; herald < kind.part_starts[1]; herald++) {
    require(kind.vertex_edges[herald + 1] == herald + 1 && kind.edges[herald].far == Far::kBoundary,
            "a herald has other edges than one to the boundary");
  }
}

/// `next` is null for the last round of a shot.
void check_ends(const RoundKind& kind, const RoundKind* next) {
  std::tuple<VertexIndex, Far, VertexIndex> before;
  for (EdgeIndex index = 0; index < kind.edges.size(); index++) {
    const Edge& edge = kind.edges[index];
    const bool is_absent = index >= kind.first_absent();
    const VertexIndex from = kind.vertex_of[edge.from];
    require(edge.part == kind.part_of(edge.from) &&
                (is_absent || (kind.vertex_edges[from] <= index && index < kind.vertex_edges[from + 1])),
            "an edge is listed under the wrong vertex");
    VertexIndex to = 0;
    if (edge.far != Far::kBoundary) {
      const RoundKind* far = edge.far == Far::kSameRound ? &kind : next;
      require(far != nullptr && edge.to < far->detectors, "an edge ends past the next round");
      require(is_absent || far->part_of(edge.to) == edge.part, "an edge joins two parts");
      to = far->vertex_of[edge.to];
    }
    const std::tuple place(from, edge.far, to);
    require((edge.far != Far::kSameRound || from < to) &&
                (index == 0 || index == kind.first_absent() || before < place),
            "edges are out of order");
    before = place;
  }
}

/// By round offset: how many edges that aren't absent a kind's backers need there.
using BackerNeeds = std::map<int32_t, EdgeIndex>;

BackerNeeds check_backers(const RoundKind& kind, uint32_t reach) {
  require(indexes(kind.first_backer, kind.first_absent(), kind.backers.size()), "backers are misnumbered");
  BackerNeeds needs;
  for (EdgeIndex edge = 0; edge < kind.first_absent(); edge++) {
    std::pair<int32_t, EdgeIndex> before(INT32_MIN, 0);
    for (const Backer& backer : kind.backers_of(edge)) {
      const std::pair<int32_t, EdgeIndex> place(+backer.round_offset, backer.edge);
      require(before < place && is_weight(backer.offer) && backer.edge != UINT32_MAX &&
                  static_cast<uint32_t>(std::abs(place.first)) <= reach,
              "a backer is out of order or range");
      EdgeIndex& needed = needs[place.first];
      needed = std::max(needed, backer.edge + 1);
      before = place;
    }
  }
  return needs;
}

/// Refuses a model that takes longer to check than any that the compiler makes.
class Budget {
 public:
  void spend(size_t steps) {
    require((spent_ += steps) <= 2 * uint64_t{kMaxPiecePairs}, "it is too intricate");
  }

 private:
  uint64_t spent_ = 0;
};

/// The head ends with enough of the body's rounds that any `backer_reach` + 1 successive rounds of any shot
/// also occur in the shot with two periods (model/graph/fold.h). So only that one is checked.
void check_backers_exist(const Model& model, std::span<const BackerNeeds> needs, Budget& budget) {
  const auto [head, period, tail] = model.folding();
  for (uint32_t back = 1; period != 0 && period + back <= model.backer_reach(); back++) {
    require(back <= head && model.slot_kinds()[head - back] == model.slot_kinds()[head - back + period],
            "its head is too short for its backers");
  }
  const Round length = model.folding().slots() + period;
  for (Round round = 0; round < length; round++) {
    const BackerNeeds& own = needs[model.kind_index(round, length)];
    budget.spend(own.size());
    for (const auto& [offset, edges] : own) {
      require(round + offset < length && edges <= model.kind(round + offset, length).first_absent(),
              "a backer is no edge of the shot");
    }
  }
}

}  // namespace

void check_version_2(const Model& model) {
  require(model.backer_reach() < model.folding().slots() + model.folding().period,
          "its backers reach too far");
  require((model.version() != kSteeredVersion && model.steering() == Steering::kNone) ||
              model.steering() == Steering::kWeights ||
              (model.steering() == Steering::kWeightsAndSlot && model.folding().period != 0 &&
               model.folding().tail == 0 && model.windowing().core != 0),
          "its rounds can't be steered so");
  std::vector<BackerNeeds> needs;
  PartSet present = 0;
  for (const RoundKind& kind : model.kinds()) {
    check_vertices(kind);
    check_weights(kind);
    for (const Rival& rival : kind.rivals) {
      const bool has_weight =
          rival.edge < kind.first_absent() && rival.weight >= kMinWeight && rival.weight <= kMaxWeight;
      require(rival.observables < model.observable_set_count() &&
                  (has_weight || model.version() == kRatiosWithRivalsVersion),
              "a rival is out of range");
    }
    needs.push_back(check_backers(kind, model.backer_reach()));
    for (size_t part = 0; part < kPartCount; part++)
      present |= kind.part_starts[part] < kind.part_starts[part + 1] ? 1U << part : 0;
  }
  const PartTraits& parts = model.parts();
  require(parts.present == present && ((parts.observed | parts.tangled) & ~present) == 0,
          "its parts are misdescribed");

  Budget budget;
  for (const auto& [earlier, later] : successive_kinds(model)) {
    budget.spend(model.kinds()[earlier].edges.size());
    check_ends(model.kinds()[earlier], &model.kinds()[later]);
  }
  check_ends(model.kinds()[model.slot_kinds().back()], nullptr);
  check_backers_exist(model, needs, budget);
}

}  // namespace seamgrid::validation
