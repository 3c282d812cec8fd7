#include "device/device.h"

#include "decode/kernel.h"
#include "device/circuit_converter.h"
#include "device/circuit_interpreter.h"

namespace seamgrid {
namespace {

using device::CircuitConverter;

std::unique_ptr<CircuitConverter> make_converter(std::string_view text, const Model& model, Round length,
                                                 std::optional<std::string_view> soft_dem) {
  const circuit::Circuit circuit = circuit::parse_circuit(text, "the circuit");
  try {
    device::ShotSteps steps(circuit, model, length);
    check_fits_kernel(model, length);
    auto soft = soft_dem ? std::make_unique<device::SoftTape>(
                               device::SoftReadout(circuit, steps, *soft_dem, model, length))
                         : nullptr;
    return std::make_unique<CircuitConverter>(std::move(steps), model, length, std::move(soft));
  } catch (const Error& error) {
    throw Error("the circuit: {}", error.what());
  }
}

}  // namespace

Device::Device(std::string_view circuit, const Model& model, const DeviceOptions& options,
               std::optional<Round> rounds_per_shot, std::optional<std::string_view> soft_dem)
    : DeviceStream(std::make_unique<device::Core>(
          soft_dem ? device::model_for_soft_readout(model, options.rule.value_or(kDefaultRule)) : model,
          options, make_converter(circuit, model, rounds_per_shot.value_or(model.source_length()), soft_dem),
          device::make_circuit_interpreter(model))) {}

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
