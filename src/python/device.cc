#include "device/device.h"

#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string_view.h>

#include "device/round_count.h"
#include "python/device.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

auto observable_bits(std::vector<uint64_t> Update::*words) {
  return [words](const Update& update, size_t count) {
    Bytes bits;
    append_bits(bits_of(update.*words), std::min(count, 64 * (update.*words).size()), bits);
    return to_array<bool>(std::move(bits));
  };
}

Place place_of(const DevicePosition& position) { return {position.shot, position.index}; }

std::optional<Update> read(DeviceStream& self, Seconds timeout) {
  std::optional<Update> update;
  wait_for(timeout, [&](Duration time) { return (update = self.read(time)) || self.finished(); });
  return update;
}

void save(DeviceStream& self, bool already_raising) {
  if (!already_raising) {
    const GilReleased released;
    return self.save();
  }
  wait_without_raising([&] { self.save_or_report(); });
}

void bind_stream(nb::module_& module) {
  nb::class_<DeviceOptions>(module, "DeviceOptions")
      .def(
          "__init__",
          [](DeviceOptions* self, Client* client, const StreamName& name,
             std::optional<std::string_view> rule, bool low_latency, bool refuses_ahead, bool is_same_program,
             bool drain) {
            new (self) DeviceOptions{client,
                                     name,
                                     rule ? std::optional(parse_rule(*rule)) : std::nullopt,
                                     low_latency,
                                     check_interrupt,
                                     refuses_ahead,
                                     is_same_program,
                                     drain};
          },
          nb::arg().none(), nb::arg(), nb::arg().none(), nb::arg(), nb::arg(), nb::arg(), nb::arg());
  nb::class_<Update>(module, "Update")
      .def_prop_ro("shot", [](const Update& self) { return self.extent.first.shot; })
      .def_prop_ro("round", [](const Update& self) { return self.extent.first.round_in_shot; })
      .def_prop_ro("rounds", [](const Update& self) { return self.extent.rounds; })
      .def_prop_ro("sealed", [](const Update& self) { return self.extent.sealed; })
      .def_ro("failed", &Update::failed)
      .def_prop_ro("completes_shot", &Update::completes_shot)
      .def("edges", [](const Update& self) { return to_array(self.detector_pairs()); })
      .def("outcomes",
           [](const Update& self) {
             nb::list all;
             for (const auto& [block, observable, value] : self.outcomes)
               all.append(nb::make_tuple(block, observable, value));
             return all;
           })
      .def("final", observable_bits(&Update::final))
      .def("observables", observable_bits(&Update::observables))
      .def("prediction", observable_bits(&Update::prediction));
  nb::class_<DeviceStream>(module, "DeviceStream")
      .def("position", [](const DeviceStream& self) { return place_of(self.position()); })
      .def("acknowledged", [](const DeviceStream& self) { return place_of(self.acknowledged()); })
      .def("read", &read, nb::arg().none())
      .def("finished", &DeviceStream::finished)
      .def("descriptor", &DeviceStream::descriptor)
      .def("confirm", [](DeviceStream& self, const nb::bytes& state) { self.confirm(view_of(state)); })
      .def("state", [](const DeviceStream& self) { return to_python(self.state()); })
      .def(
          "flush",
          [](DeviceStream& self, Seconds timeout) {
            return wait_for(timeout, [&](Duration time) { return self.flush(time); });
          },
          nb::arg().none())
      .def(
          "close",
          [](DeviceStream& self, Seconds timeout) {
            return wait_for(timeout, [&](Duration time) { return self.close(time); });
          },
          nb::arg().none())
      .def(
          "seal",
          [](DeviceStream& self, Seconds timeout) {
            return wait_for(timeout, [&](Duration time) { return self.seal(time); });
          },
          nb::arg().none())
      .def(
          "flush_cursor", [](DeviceStream& self) { self.flush_cursor(); }, WithoutGil())
      .def("flush_unless_stuck",
           [](DeviceStream& self) { save_unless_stuck([&] { return self.flush_unless_stuck(); }); })
      .def("save", &save, nb::arg("already_raising"));
}

/// Without the `circuit`, a perfect round can look just like a reset or a readout.
void check_models_length(Client* cluster, const StreamName& name, const Model& model,
                         const ShotLength& length, std::optional<std::string_view> circuit) {
  device::check_length_is_clear(cluster, name, model, length, [&] {
    if (circuit) return device::doubt_about_rounds(circuit::parse_circuit(*circuit, "the circuit"), model);
    return std::string("only its circuit can show which of a model's layers are rounds");
  });
}

}  // namespace

void bind_device(nb::module_& module) {
  bind_stream(module);
  bind_program(module);
  bind_soft_decoder(module);
  nb::class_<ShotLength>(module, "ShotLength")
      .def(nb::init<Round>())
      .def_ro("rounds", &ShotLength::rounds)
      .def_rw("trusts_model", &ShotLength::trusts_model)
      .def_static("in_model_rounds", &ShotLength::in_model_rounds, nb::arg(), nb::arg().none())
      .def_static("of_passes", &ShotLength::of_passes, WithoutGil());
  module.def("check_length_is_clear", &check_models_length, nb::arg().none(), nb::arg(), nb::arg(), nb::arg(),
             nb::arg().none(), WithoutGil());
  using Chances = nb::ndarray<const float, nb::c_contig, nb::device::cpu>;
  nb::class_<Device, DeviceStream>(module, "Device")
      .def(nb::init<std::string_view, const Model&, const DeviceOptions&, std::optional<ShotLength>,
                    std::optional<std::string_view>, bool>(),
           nb::arg(), nb::arg(), nb::arg(), nb::arg().none(), nb::arg().none(), nb::arg("keeps_windows"),
           WithoutGil())
      .def(
          "append",
          [](Device& self, const BitArray& bits, const std::optional<BitArray>& sweep_bits,
             const std::optional<Place>& at, bool ends_shot, bool blocks,
             const std::optional<Chances>& chances) {
            if (bits.ndim() > 1 && bits.size() != 0) self.check_row_width(bits.shape(bits.ndim() - 1));
            if (sweep_bits && sweep_bits->ndim() > 1 && sweep_bits->size() > self.sweep_bits() &&
                sweep_bits->shape(sweep_bits->ndim() - 1) != self.sweep_bits()) {
              throw Error("a row has {} sweep bits, but the circuit has {} for each shot",
                          sweep_bits->shape(sweep_bits->ndim() - 1), self.sweep_bits());
            }
            Measurements piece = piece_of(bits, sweep_bits, at);
            if (chances) piece.flip_probabilities = {chances->data(), chances->size()};
            return append_piece(piece, blocks, [&](Duration time) {
              return ends_shot ? self.end_shot(piece, time) : self.append_measurements(piece, time);
            });
          },
          nb::arg(), nb::arg().none(), nb::arg().none(), nb::arg(), nb::arg(), nb::arg().none());
}

}  // namespace seamgrid
