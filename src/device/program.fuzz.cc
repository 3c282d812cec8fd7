#include "device/program.h"

#include "device/fuzzed_input.testing.h"

namespace seamgrid {
namespace {

/// In Stim's place: a ladder, as of a repetition code with two checks.
std::string error_model_of(const std::string& text) {
  const uint64_t detectors = parse_small_circuit(text).counts.detectors;
  std::string dem;
  for (uint64_t detector = 0; detector < detectors; detector++) {
    dem += fmt::format("error(0.01) D{}\n", detector);
    if (detector % 2 == 1) dem += fmt::format("error(0.01) D{} D{}\n", detector - 1, detector);
    if (detector >= 2) dem += fmt::format("error(0.01) D{} D{}\n", detector - 2, detector);
  }
  return dem;
}

}  // namespace
}  // namespace seamgrid

/// The input is four blocks' circuits, and then what may follow each, the order of a run, and its
/// measurements.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  FuzzedDataProvider input(data, size);
  std::array<Block, 4> blocks{{{"a"}, {"b"}, {"c"}, {"d"}}};
  for (Block& block : blocks) {
    block.circuit = input.ConsumeRandomLengthString();
    for (const Block& next : blocks) {
      if (input.ConsumeBool()) block.next.push_back(next.name);
    }
  }
  try {
    for (const Block& block : blocks) parse_small_circuit(block.circuit);
    ProgramRun run(Program(blocks, error_model_of));
    for (int use = 0; use < 30 && input.remaining_bytes() != 0; use++) {
      const Block& block = blocks[input.ConsumeIntegral<uint8_t>() % blocks.size()];
      const Bytes bits = sparse_bits(input, parse_small_circuit(block.circuit).counts.measurements);
      SG_CHECK(!run.append(block.name, {bits}));
      while (const std::optional<Update> update = run.read(Duration::zero())) update->detector_pairs();
    }
  } catch (const Error&) {
    // Any blocks, and any order, may be refused.
  }
  return 0;
}
