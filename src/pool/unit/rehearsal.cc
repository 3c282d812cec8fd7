#include "pool/unit/rehearsal.h"

#include <random>
#include <utility>

#include "pool/planner.h"
#include "rounds/codec.h"

namespace seamgrid::pool {

Job rehearsal_job(const Model& model) {
  constexpr float kEdgesPerDefect = 0.6;
  const Segment segment = usual_segment(model);
  const Slab& window = segment.window;
  std::minstd_rand random(window.rounds());
  std::uniform_real_distribution<float> uniform;
  RoundLists defects;
  std::vector<uint8_t> here;
  std::vector<uint8_t> next;
  for (Round round = window.begin; round < window.end; round++) {
    const RoundKind& kind = model.kind(round, window.shot_length);
    here = std::exchange(next, {});
    here.resize(kind.detectors);
    if (round + 1 < window.end) next.resize(model.kind(round + 1, window.shot_length).detectors);
    for (DetectorIndex detector = 0; detector < kind.detectors; detector++) {
      const uint32_t edges = kind.first_edge[detector + 1] - kind.first_edge[detector];
      if (edges != 0 && uniform(random) < kEdgesPerDefect * kind.defect_chances[detector]) {
        const Edge& edge = kind.edges[kind.first_edge[detector] + random() % edges];
        here[detector] ^= 1;
        if (edge.far == Far::kSameRound) here[edge.to] ^= 1;
        if (edge.far == Far::kNextRound && edge.to < next.size()) next[edge.to] ^= 1;
      }
      if (here[detector] != 0) defects.items.push_back(detector);
    }
    defects.end_round();
  }
  Bytes code;
  encode_rounds(defects, code);
  return {.extent = {{segment.begin, 0, segment.begin},
                     static_cast<uint32_t>(segment.end - segment.begin),
                     window.shot_length},
          .input = {{window.begin, static_cast<uint32_t>(window.rounds()), 0, Blob(std::move(code))}},
          .input_end = window.end};
}

}  // namespace seamgrid::pool
