#include "python/streams.h"

#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/string.h>

#include "python/device.h"

namespace seamgrid {

void save_unless_stuck(const std::function<std::optional<Refusal>()>& flush) {
  std::optional<GilReleased> released(std::in_place);
  const std::optional<Refusal> refusal = flush();
  released.reset();
  if (!refusal) return;
  const std::string message = fmt::format(
      "this call's rounds were taken, but those from {} on aren't saved: they have been refused for {} s "
      "({}). "
      "Don't repeat the call. Make room by reading, flush, and go on from `position`",
      refusal->first_round, to_seconds(StreamHandle::kSaveTimeout), refusal->bound);
  PyErr_SetString(PyExc_TimeoutError, message.c_str());
  throw nb::python_error();
}

void save_streams(const std::vector<std::shared_ptr<StreamHandle>>& streams, bool already_raising) {
  const auto report_all = [&] {
    for (const auto& stream : streams) stream->save_or_report();
  };
  if (already_raising) return wait_without_raising(report_all);
  const GilReleased released;
  try {
    for (const auto& stream : streams) stream->save();
  } catch (...) {
    report_all();  // The exception names one stream at most.
    throw;
  }
}

void bind_streams(nb::module_& module) {
  nb::class_<StreamName>(module, "StreamName").def(nb::init<std::string, std::string>());
  nb::class_<Client>(module, "Client")
      .def("__init__",
           [](Client* self, const Path& file) {
             new (self) Client(file, {.check_interrupt = check_interrupt});
           })
      .def(
          "delete_stream", [](Client& self, const StreamName& name) { self.delete_stream(name); },
          WithoutGil())
      .def("has_stream", &Client::has_stream, WithoutGil())
      .def(
          "save", [](Client& self, bool already_raising) { save_streams(self.handles(), already_raising); },
          nb::arg("already_raising"));
  module.def("save_all_streams", [] { wait_without_raising(save_all_streams); });
  // An audit hook. One in Python would let Ctrl-C strike within every audited operation.
  module.def("save_before_exec", [](const char* event, nb::handle /*arguments*/) {
    if (std::string_view(event) == "os.exec") wait_without_raising(save_all_streams);
  });
  bind_producer(module);
  bind_consumer(module);
  bind_device(module);
}

}  // namespace seamgrid
