#include "device/device.h"

#include "device/fuzzed_input.testing.h"
#include "model/compile.h"

/// The input is a circuit, its error model, and then choices and measurements.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  FuzzedDataProvider input(data, size);
  const std::string text = input.ConsumeRandomLengthString();
  const std::string dem = input.ConsumeRandomLengthString();
  const bool is_soft = input.ConsumeBool();
  const Rule rule = kRules[input.ConsumeIntegral<uint8_t>() % kRules.size()];
  try {
    const Bytes bits = sparse_bits(input, parse_small_circuit(text).counts.measurements);
    Device device(text, compile_model(dem, "fuzz"), {.rule = rule}, {},
                  is_soft ? std::optional<std::string_view>(dem) : std::nullopt);
    std::vector<float> chances(is_soft ? bits.size() : 0);
    for (float& chance : chances) chance = input.PickValueInArray({0.01F, 0.F, 1e-30F, 0.2F, 0.5F});
    SG_CHECK(!device.append_measurements({.bits = bits, .flip_probabilities = chances}));
    device.close();
    while (const std::optional<Update> update = device.read()) update->detector_pairs();
  } catch (const Error&) {
    // Any text may be refused.
  }
  return 0;
}
