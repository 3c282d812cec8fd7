#include "model/model.h"

#include "base/error.h"
#include "model/compile.h"
#include "model/fixtures.testing.h"

namespace seamgrid {
namespace {

/// Follows every index that a decoder would.
void walk(const Model& model) {
  const Round length =
      std::min<Round>(model.source_length(), model.folding().slots() + model.folding().period);
  for (Round round = 0; round < length; round++) {
    const RoundKind& kind = model.kind(round, length);
    SG_CHECK(model.first_detector(round + 1, length) == model.first_detector(round, length) + kind.detectors);
    for (const Edge& edge : kind.edges) {
      SG_CHECK(edge.from < kind.detectors && edge.observables < model.observable_set_count());
      if (edge.far != Far::kNextRound) continue;
      SG_CHECK(round + 1 < length && edge.to < model.kind(round + 1, length).detectors);
    }
    for (const Backer& backer : kind.backers) {
      const Round other = round + backer.round_offset;
      SG_CHECK(other < length && backer.edge < model.kind(other, length).first_absent());
    }
  }
}

}  // namespace
}  // namespace seamgrid

/// The input lists changes to a valid model, as a 16-bit place and a new byte each.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace seamgrid;
  static const Model valid = compile_model(surface_code_dem({.distance = 2}), "fuzz");
  Bytes bytes(valid.bytes().view().begin(), valid.bytes().view().end());
  for (size_t at = 0; at + 3 <= size; at += 3)
    bytes[(data[at] | data[at + 1] << 8) % bytes.size()] = data[at + 2];
  try {
    walk(Model(Blob(std::move(bytes))));
  } catch (const Error&) {
    // Most changes are refused.
  }
  return 0;
}
