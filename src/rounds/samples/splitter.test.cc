#include "rounds/samples/splitter.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "model/compile.h"
#include "rounds/samples/bits.h"

namespace seamgrid {
namespace {

TEST(RoundSplitter, SplitsAnyMixOfShortAndLongRounds) {
  std::mt19937_64 random(1);
  std::string dem;
  for (uint32_t round = 0, detector = 0; round < 900; round++) {
    const uint32_t size = round > 500 && random() % 4 == 0 ? 60 + random() % 90 : 1 + random() % 20;
    for (uint32_t x = 0; x < size; x++, detector++) {
      dem += fmt::format("detector({}, 0, {}) D{}\nerror(0.1) D{}\n", x, round, detector, detector);
    }
  }
  const Model model = compile_model(dem, "test");
  const Round length = model.source_length();
  ASSERT_GT(length, 800);

  RoundSplitter splitter;
  for (int trial = 0; trial < 50; trial++) {
    const Round first = random() % length;
    const Round count = random() % (length - first + 1);
    Bytes bits((model.first_detector(first + count, length) - model.first_detector(first, length) + 7) / 8);
    for (uint8_t& byte : bits) byte = trial % 5 == 0 ? 0xFF : random() % (1 + trial);
    const RoundsView got = splitter.split(model, length, first, count, bits);
    ASSERT_EQ(got.rounds(), count);
    for (uint64_t round = 0, bit = 0; round < count; round++) {
      std::vector<uint32_t> expected;
      for (uint32_t d = 0; d < model.kind(first + round, length).detectors; d++) {
        if (bit_at(bits, bit++)) expected.push_back(d);
      }
      ASSERT_EQ(std::vector(got[round].begin(), got[round].end()), expected);
    }
  }
}

}  // namespace
}  // namespace seamgrid
