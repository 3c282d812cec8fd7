#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/vector.h>

#include "base/parallel.h"
#include "python/bindings.h"
#include "sweep/metadata.h"
#include "sweep/results/error_rate.h"
#include "sweep/results/point.h"
#include "sweep/results/stored_results.h"

namespace seamgrid {
namespace {

nb::bytes python_bytes(const std::string& text) { return nb::bytes(text.data(), text.size()); }

}  // namespace

void bind_rates(nb::module_& module) {
  nb::class_<Estimate>(module, "Estimate")
      .def_ro("value", &Estimate::value)
      .def_ro("low", &Estimate::low)
      .def_ro("high", &Estimate::high);
  nb::class_<ErrorRate>(module, "ErrorRate")
      .def_prop_ro("flag", [](const ErrorRate& rate) { return flag_name(rate.flag); })
      .def_ro("per_shot", &ErrorRate::per_shot)
      .def_ro("per_round", &ErrorRate::per_round)
      .def_ro("per_round_if_independent", &ErrorRate::per_round_if_independent)
      .def_ro("has_only_a_range_per_round", &ErrorRate::has_only_a_range_per_round);
  module.def(
      "error_rate",
      [](uint64_t shots, uint64_t errors, std::vector<uint64_t> observable_errors,
         std::optional<Round> rounds, uint32_t observables) {
        return error_rate(
            {.shots = shots, .errors = errors, .observable_errors = std::move(observable_errors)}, rounds,
            observables);
      },
      nb::arg(), nb::arg(), nb::arg(), nb::arg().none(), nb::arg());
  module.def(
      "split_rate",
      [](uint64_t runs, double sum, double norm, std::optional<Round> rounds, uint32_t observables) {
        return split_rate({.runs = runs, .sum = sum, .norm = norm}, rounds, observables);
      },
      nb::arg(), nb::arg(), nb::arg(), nb::arg().none(), nb::arg());
  module.def("check_metadata", [](const std::string& metadata) {
    check_metadata(nlohmann::json::parse(metadata), /*of_built_in_circuit=*/false);
  });
  module.def("strong_id", [](const std::string& experiment, const std::string& metadata) {
    return strong_id_of(experiment, nlohmann::json::parse(metadata));
  });
  module.def("deciding_version", [](const std::string& rule, const Model& model) {
    return deciding_version(parse_rule(rule), model);
  });
  module.def("read_listing", [](const nb::bytes& directory) {
    const Listing listing = read_listing(std::string(directory.c_str(), directory.size()));
    return nb::make_tuple(python_bytes(listing.whole), python_bytes(listing.left_out));
  });
  module.def("read_rows", [](const nb::bytes& content) {
    const StatsTable table = parse_stats({content.c_str(), content.size()});
    nb::list rows;
    for (const StatsRow& row : table.rows)
      rows.append(nb::make_tuple(row.line_number, python_bytes(row.line())));
    return nb::make_tuple(rows, python_bytes(first_few(table.damage)));
  });
  module.def("usable_cores", &usable_cores);
  module.def("usable_memory", &usable_memory);
}

}  // namespace seamgrid
