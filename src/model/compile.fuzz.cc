#include "model/compile.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "base/error.h"
#include "model/dem/dem.h"

namespace seamgrid {
namespace {

/// Random bytes are rarely a model, so this spells one from them. Its numbers are small, to keep it quick.
std::string spell_model(FuzzedDataProvider& input) {
  const auto upto = [&](int most) { return input.ConsumeIntegralInRange(0, most); };
  std::string text;
  int depth = 0;
  while (input.remaining_bytes() != 0 && text.size() < 1000) {
    const int choice = upto(7);
    if (choice == 0 && depth < 2) {
      text += fmt::format("repeat {} {{\n", upto(depth++ == 0 ? 60 : 3));
    } else if (choice == 1 && depth > 0) {
      text += "}\n";
      depth--;
    } else if (choice == 2) {
      text += fmt::format("shift_detectors(0, {}) {}\n", upto(1), upto(4));
    } else if (choice == 3) {
      text += fmt::format("detector({}, {}) D{}\n", upto(3), upto(1), upto(4));
    } else {
      text += fmt::format("error({}) D{}", input.PickValueInArray({0., 1e-300, 0.01, 0.2, 0.5, 0.9, 1.}),
                          upto(8));
      if (upto(1) != 0) text += fmt::format(" D{}", upto(8));
      if (upto(1) != 0) text += fmt::format(" ^ {}{}", input.PickValueInArray({'D', 'L'}), upto(8));
      text += '\n';
    }
  }
  return text + std::string(depth, '}');
}

}  // namespace
}  // namespace seamgrid

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  try {
    parse_dem(text_of({data, size}));
  } catch (const Error&) {
    // Any text may be refused.
  }
  // This one must not be, though the compiler checks its own output as it would a stranger's.
  FuzzedDataProvider input(data, size);
  compile_noisy_model(spell_model(input), "fuzz");
  return 0;
}
