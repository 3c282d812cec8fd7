#include "device/program.h"

#include <nanobind/stl/function.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/string_view.h>
#include <nanobind/stl/vector.h>

#include "python/device.h"

namespace seamgrid {

void bind_program(nb::module_& module) {
  nb::class_<Block>(module, "Block").def(nb::init<std::string, std::string, std::vector<std::string>>());
  nb::class_<Program>(module, "Program")
      .def(nb::init<const std::vector<Block>&, const ErrorModelOf&>(), WithoutGil())
      .def("model", [](const Program& self) { return self.model(); })
      .def("model_to_run", [](const Program& self) { return self.model_to_run(); })
      .def("with_windows_of",
           [](const Program& self, const Model& model) { return self.with_windowing(model.windowing()); })
      .def(
          "with_noise",
          [](const Program& self, const std::vector<Block>& blocks, const ErrorModelOf& error_model_of) {
            return self.with_noise(blocks, error_model_of);
          },
          WithoutGil())
      .def_prop_ro("observable_count", &Program::observable_count)
      .def_prop_ro("held_back", &Program::held_back);
  nb::class_<ProgramRun, DeviceStream>(module, "ProgramRun")
      .def(nb::init<const Program&, const DeviceOptions&>(), WithoutGil())
      .def("set_noise", &ProgramRun::set_noise, WithoutGil())
      .def("program", &ProgramRun::program)
      .def("outcome", &ProgramRun::outcome)
      .def(
          "append",
          [](ProgramRun& self, std::string_view block, const BitArray& bits,
             const std::optional<BitArray>& sweep_bits, const std::optional<Place>& at, bool blocks) {
            const Measurements piece = piece_of(bits, sweep_bits, at);
            return append_piece(piece, blocks,
                                [&](Duration time) { return self.append(block, piece, time); });
          },
          nb::arg(), nb::arg(), nb::arg().none(), nb::arg().none(), nb::arg());
}

}  // namespace seamgrid
