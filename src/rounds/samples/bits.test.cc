#include "rounds/samples/bits.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

namespace seamgrid {
namespace {

void check_random_bits(std::mt19937& random) {
  const size_t size = 1 + random() % 700;
  const uint32_t percent = random() % 101;
  Bytes text(size);
  for (uint8_t& c : text) c = random() % 100 < percent ? '1' : '0';
  Bytes bits((size + 7) / 8, 0xFF);
  ASSERT_TRUE(pack_bits(text, '0', bits));

  const size_t first = random() % size;
  const uint32_t count = random() % (size - first + 1);
  std::vector<uint32_t> expected;
  for (uint32_t bit = 0; bit < count; bit++) {
    if (text[first + bit] == '1') expected.push_back(bit);
  }
  std::vector<uint32_t> listed(expected.size() + kListSlack);
  listed.resize(list_set_bits(bits, first, count, listed.data()) - listed.data());
  ASSERT_EQ(listed, expected);

  text[first] = random() % 2 == 0 ? '2' : '/';
  ASSERT_FALSE(pack_bits(text, '0', bits));
}

TEST(Bits, EachInstructionSetPacksAndListsAlike) {
  const int64_t supported = hwy::SupportedTargets();
  // Better targets have lower bits, and the worst is always compiled.
  for (int64_t targets = supported; targets != 0; targets &= targets - 1) {
    hwy::DisableTargets(supported & ~targets);
    std::mt19937 random(targets);
    for (int trial = 0; trial < 1000; trial++) check_random_bits(random);
  }
  hwy::DisableTargets(0);
}

}  // namespace
}  // namespace seamgrid
