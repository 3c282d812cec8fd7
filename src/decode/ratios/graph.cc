#include "decode/ratios/graph.h"

#include <cmath>
#include <numeric>

#include "model/stored_form.h"

namespace seamgrid::ratios {

Arc arc_of(const RoundKind& kind, EdgeIndex index, uint32_t stored) {
  int shift = 0;
  const auto mantissa = static_cast<uint32_t>(std::frexp(ratio_of(stored), &shift) * kUnitLength);
  const Edge& edge = kind.edges[index];
  return {edge.far == Far::kBoundary ? kBoundary : edge.to, index, mantissa, static_cast<uint32_t>(shift)};
}

Bytes build_tables(const Model& model) {
  const RoundKind& kind = model.kinds()[0];
  const auto for_each_arc = [&](const auto& visit) {
    for (EdgeIndex index = 0; index < kind.edges.size(); index++) {
      if (kind.absent_weights[index] == 0) continue;
      const DetectorIndex from = kind.edges[index].from;
      const Arc arc = arc_of(kind, index, kind.absent_weights[index]);
      visit(from, arc);
      if (arc.to != kBoundary) visit(arc.to, Arc{from, index, arc.mantissa, arc.shift});
    }
  };
  std::vector<uint32_t> first_arc(kind.detectors + 1);
  for_each_arc([&](DetectorIndex from, const Arc&) { first_arc[from + 1]++; });
  std::partial_sum(first_arc.begin(), first_arc.end(), first_arc.begin());
  std::vector<Arc> arcs(first_arc.back());
  std::vector<uint32_t> next = first_arc;
  for_each_arc([&](DetectorIndex from, const Arc& arc) { arcs[next[from]++] = arc; });

  Bytes tables;
  for (const ByteView part : {raw_bytes(first_arc), raw_bytes(arcs)})
    tables.insert(tables.end(), part.begin(), part.end());
  return tables;
}

}  // namespace seamgrid::ratios
