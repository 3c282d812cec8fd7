#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>

#include <algorithm>

#include "base/error.h"
#include "model/compile.h"
#include "model/windowing.h"
#include "python/bindings.h"
#include "python/gil.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

uint64_t first_detector(const Model& model, Round round, Round shot_length) {
  if (!model.allows_length(shot_length) || (shot_length != kEndless && round > shot_length)) {
    throw Error("this model has no round {} in shots of {} rounds", round, shot_length);
  }
  return model.first_detector(round, shot_length);
}

auto edge_observables(const Model& model,
                      const nb::ndarray<const int64_t, nb::shape<-1, 2>, nb::c_contig>& edges,
                      Round shot_length) {
  first_detector(model, 0, shot_length);
  const std::span pairs(reinterpret_cast<const DetectorPair*>(edges.data()), edges.shape(0));
  Bytes flips;
  for (const Edge* edge : find_edges(model, shot_length, pairs)) {
    append_bits(bits_of(model.observables(edge->observables)), model.observable_count(), flips);
  }
  return to_array<uint8_t>(std::move(flips), {pairs.size(), model.observable_count()});
}

/// How many of its last detectors may be a graph's boundary nodes: they have no edges, and it has no times.
uint64_t last_bare_detectors(const Model& model) {
  const Round length = model.source_length();
  if (std::ranges::count(model.kind(length - 1, length).layers, 1) != 0) return 0;
  uint64_t used = 0;
  for (Round round = length - model.folding().slots(); round < length; round++) {
    const uint64_t own = model.first_detector(round, length);
    const uint64_t next = model.first_detector(round + 1, length);
    for (const Edge& edge : model.kind(round, length).edges)
      used = std::max({used, own + edge.from + 1, (edge.far == Far::kNextRound ? next : own) + edge.to + 1});
  }
  return used == 0 ? 0 : model.first_detector(length, length) - used;
}

nb::tuple compile_file_and_keep_text(const Path& path) {
  std::optional<GilReleased> released(std::in_place);
  const Blob text = read_dem_file(path);
  Model model = compile_model(text_of(text.view()), path.string());
  released.reset();
  return nb::make_tuple(std::move(model), to_python(text.view()));
}

Model with_windowing(const Model& model, std::optional<uint32_t> core, std::optional<uint32_t> buffer) {
  std::optional<GilReleased> released(std::in_place);
  Model changed = with_chosen_windows(model, {core, buffer});
  released.reset();
  const Round length = changed.allows_length(kEndless) ? kEndless : changed.source_length();
  const std::optional<std::string> doubt = doubt_about_windows(model, changed.windowing(), length);
  constexpr int kCallerOfWithWindow = 2;
  if (doubt && PyErr_WarnEx(PyExc_UserWarning, doubt->c_str(), kCallerOfWithWindow) != 0)
    throw nb::python_error();
  return changed;
}

}  // namespace

void bind_model(nb::module_& module) {
  module.def("compile_model", &compile_model, WithoutGil());
  module.def("compile_model_file", &compile_model_file, WithoutGil());
  module.def("compile_file_and_keep_text", &compile_file_and_keep_text);
  nb::class_<Model>(module, "Model")
      .def("__init__",
           [](Model* self, const nb::bytes& bytes) {
             const ByteView view = view_of(bytes);
             new (self) Model(Blob(Bytes(view.begin(), view.end())));
           })
      .def("to_bytes", [](const Model& model) { return to_python(model.bytes().view()); })
      .def_prop_ro("source_length", &Model::source_length)
      .def_prop_ro("observable_count", &Model::observable_count)
      .def_prop_ro("tail", [](const Model& model) { return model.folding().tail; })
      .def_prop_ro("core", [](const Model& model) { return model.windowing().core; })
      .def_prop_ro("buffer", [](const Model& model) { return model.windowing().buffer; })
      .def("allows_length", &Model::allows_length)
      .def("first_detector", &first_detector)
      .def("last_bare_detectors", &last_bare_detectors)
      .def("edge_observables", &edge_observables)
      .def("with_former", &Model::with_former)
      .def("with_windowing", &with_windowing, nb::arg().none(), nb::arg().none());
}

}  // namespace seamgrid
