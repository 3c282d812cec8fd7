#include <random>

#include "base/error.h"
#include "decode/reference.h"
#include "decode/shot_decoder.h"

/// The input is a compiled model of any version, as a client may send it. One that is accepted must decode,
/// and to the reference's edges.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  try {
    const Model model(Blob(Bytes(data, data + size)));
    const KernelModel tables(model);
    const Round length = model.source_length();
    if (model.steering() != Steering::kNone || length > 100 || model.first_detector(length, length) > 2000)
      return 0;
    std::minstd_rand random(size);
    RoundLists defects;
    for (Round round = 0; round < length; round++) {
      for (uint32_t detector = 0; detector < model.kind(round, length).detectors; detector++) {
        if (random() % 8 == 0) defects.items.push_back(detector);
      }
      defects.end_round();
    }
    for (const Rule rule : {Rule::kPlain, Rule::kCorrelated, Rule::kAccurate}) {
      RoundLists edges;
      const bool is_explained = ShotDecoder(tables, rule).decode(length, defects, edges);
      const std::optional<RoundLists> wanted = reference_shot(model, rule, length, defects);
      SG_CHECK(is_explained ? wanted == edges : !wanted);
    }
  } catch (const Error&) {
    // Most changes are refused.
  }
  return 0;
}
