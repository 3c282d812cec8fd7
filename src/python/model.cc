#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>

#include "base/error.h"
#include "model/compile.h"
#include "model/windowing.h"
#include "python/bindings.h"

namespace seamgrid {
namespace {

uint64_t first_detector(const Model& model, Round round, Round shot_length) {
  if (!model.allows_length(shot_length) || (shot_length != kEndless && round > shot_length)) {
    throw Error("this model has no round {} in shots of {} rounds", round, shot_length);
  }
  return model.first_detector(round, shot_length);
}

}  // namespace

void bind_model(nb::module_& module) {
  module.def("compile_model", &compile_model, WithoutGil());
  module.def("compile_model_file", &compile_model_file, WithoutGil());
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
      .def(
          "with_windowing",
          [](const Model& model, std::optional<uint32_t> core, std::optional<uint32_t> buffer) {
            return with_chosen_windows(model, {core, buffer});
          },
          nb::arg().none(), nb::arg().none(), WithoutGil());
}

}  // namespace seamgrid
