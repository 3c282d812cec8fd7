#include "pool/unit/corrector.h"

#include <gtest/gtest.h>

#include "model/compile.h"
#include "model/fixtures.testing.h"
#include "rounds/codec.h"

namespace seamgrid::pool {
namespace {

TEST(Corrector, TellsAWindowThatIsTooLargeFromOneWithoutACorrection) {
  constexpr uint32_t kLength = 300'000;
  const KernelModel model(compile_model(surface_code_dem({.distance = 25}), "surface").with_windowing({}));
  const auto first_batch = [&](uint32_t length, std::vector<uint32_t> first_round) {
    RoundLists defects;
    defects.items = std::move(first_round);
    for (uint32_t round = 0; round < length; round++) defects.end_round();
    Bytes code;
    encode_rounds(defects, code);
    const Parcel parcel{.extent = {.rounds = length, .shot_length = length},
                        .input = {{.rounds = length, .code = Blob(std::move(code))}},
                        .input_end = length,
                        .carried_in = std::vector<EdgeIndex>()};
    return Corrector().run(model, kDefaultRule, parcel).batches.at(0);
  };
  EXPECT_TRUE(first_batch(kLength, {}).is_too_large);
  const CorrectionBatch malformed = first_batch(20, {1'000'000});
  EXPECT_TRUE(malformed.failed);
  EXPECT_FALSE(malformed.is_too_large);
}

}  // namespace
}  // namespace seamgrid::pool
