#include "device/device.h"

#include "decode/kernel.h"
#include "device/circuit_converter.h"
#include "device/circuit_interpreter.h"
#include "device/round_count.h"
#include "device/same_edges.h"

namespace seamgrid {
namespace {

using device::CircuitConverter;

/// Its errors name the circuit.
auto for_the_circuit(const auto& make) {
  try {
    return make();
  } catch (const Error& error) {
    throw Error("the circuit: {}", error.what());
  }
}

std::unique_ptr<device::Core> make_core(std::string_view text, const Model& model,
                                        const DeviceOptions& options, ShotLength wanted,
                                        std::optional<std::string_view> soft_dem, bool keeps_windows) {
  const circuit::Circuit circuit = circuit::parse_circuit(text, "the circuit");
  Round length = wanted.rounds;
  const auto moves_recs = for_the_circuit([&] { return device::lengths_that_move_recs(circuit, model); });
  // An earlier release took such lengths. Its streams can be read, sealed and closed.
  std::string refusal;
  try {
    if (moves_recs(length)) for_the_circuit([&] { return device::ShotSteps(circuit, model, length); });
  } catch (const Error& error) {
    refusal = error.what();
    device::refuse_unless_stored(options.cluster, options.stream, model, length, refusal);
    length = model.source_length();
  }
  std::string flaw;
  const auto open = [&](const Model& decoded, device::ShotSteps steps,
                        std::unique_ptr<device::SoftTape> soft) {
    for_the_circuit([&] { check_fits_kernel(decoded, length); });
    device::check_length_is_clear(options.cluster, options.stream, model, wanted, [&]() -> std::string {
      std::string doubt = device::doubt_about_rounds(circuit, model);
      if (!doubt.empty() || wanted.trusts_model) return doubt;
      const Round compared = steps.sampled() != 0 ? steps.sampled() : model.source_length();
      if (device::has_same_edges(circuit, model, compared)) return {};
      return "the model has other edges than the circuit's noise gives, which can hide a perfect round";
    });
    const bool has_choices = soft && soft->readout().has_choices();
    auto converter = std::make_unique<CircuitConverter>(std::move(steps), model, length, std::move(soft));
    converter->refuse_all(refusal);
    converter->refuse_more(flaw);
    return std::make_unique<device::Core>(decoded, options, std::move(converter),
                                          device::make_circuit_interpreter(model, moves_recs, has_choices));
  };
  if (!soft_dem)
    return open(model, for_the_circuit([&] { return device::ShotSteps(circuit, model, length); }), nullptr);

  const auto readout =
      for_the_circuit([&] { return device::SoftReadout(circuit, *soft_dem, model, length); });
  const Model steered = readout.steer(model, options.rule.value_or(kDefaultRule), keeps_windows);
  const auto open_soft = [&] {
    return open(steered, readout.steps(), std::make_unique<device::SoftTape>(readout));
  };
  const std::optional<std::string>& found = readout.flaw();
  if (!found) return open_soft();
  // An earlier release may have stored a stream of such a circuit. So may another circuit with the same
  // model, whose device is still running. Only the caller knows which.
  flaw = "the circuit: " + *found;
  if (options.cluster == nullptr || !options.cluster->has_stream(options.stream)) throw Error("{}", flaw);
  if (!options.drain) {
    throw Error(
        "{}. If an earlier release stored the stream with it, open it with `drain` to read, seal and close "
        "it",
        flaw);
  }
  try {
    return open_soft();
  } catch (const Unavailable&) {
    throw;
  } catch (const Error& error) {
    throw Error("{} ({})", flaw, error.what());
  }
}

}  // namespace

Device::Device(std::string_view circuit, const Model& model, const DeviceOptions& options,
               std::optional<ShotLength> rounds_per_shot, std::optional<std::string_view> soft_dem,
               bool keeps_windows)
    : DeviceStream(make_core(circuit, model, options, rounds_per_shot.value_or(ShotLength::of(model)),
                             soft_dem, keeps_windows)) {
  if (!soft_dem) return;
  const bool has_choices = core_->with_converter<CircuitConverter>([&](auto& converter) {
    converter.soft()->suit(this->model(), keeps_windows);
    return converter.soft()->readout().has_choices();
  });
  // A plain consumer learns that from the cursor, so it is saved before any round.
  if (has_choices) {
    confirm(state());
    flush_cursor(kNoTimeout);
  }
}

std::optional<Refusal> Device::append_measurements(const Measurements& piece, Duration timeout) {
  return core_->append<CircuitConverter>(
      piece.at, timeout, [&](auto& converter, auto& outbox) { converter.append(piece, outbox); });
}

std::optional<Refusal> Device::end_shot(const Measurements& rest, Duration timeout) {
  return core_->append<CircuitConverter>(
      rest.at, timeout, [&](auto& converter, auto& outbox) { converter.end_shot(rest, outbox); });
}

uint32_t Device::sweep_bits() const {
  return core_->with_converter<CircuitConverter>([](auto& converter) { return converter.sweep_bits(); });
}

void Device::check_row_width(uint64_t width) const {
  core_->with_converter<CircuitConverter>([&](auto& converter) { converter.check_row_width(width); });
}

}  // namespace seamgrid
