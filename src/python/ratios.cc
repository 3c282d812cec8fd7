#include "model/ratios.h"

#include <nanobind/stl/pair.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include "python/bindings.h"
#include "python/gil.h"

namespace seamgrid {
namespace {

Model compile(uint64_t detectors, uint32_t observables,
              const std::vector<std::tuple<int64_t, int64_t, double, std::vector<uint32_t>,
                                           decltype(WeightedEdge::rivals)>>& edges) {
  UnitlessGraph graph{detectors, observables};
  for (const auto& [low, high, weight, flips, rivals] : edges)
    graph.edges.push_back({low, high, weight, flips, rivals});
  return compile_ratios(std::move(graph));
}

}  // namespace

void bind_ratios(nb::module_& module) { module.def("compile_ratios", &compile, WithoutGil()); }

}  // namespace seamgrid
