#include "rounds/samples/bits.h"

#include <gtest/gtest.h>

#include <random>

namespace seamgrid {
namespace {

void check_random_bits(std::mt19937& random, InstructionSet set) {
  const size_t size = 1 + random() % 700;
  const uint32_t percent = random() % 101;
  Bytes text(size);
  for (uint8_t& c : text) c = random() % 100 < percent ? '1' : '0';
  Bytes bits((size + 7) / 8, 0xFF);
  ASSERT_TRUE(pack_bits(text, '0', bits, set));

  const size_t first = random() % size;
  const uint32_t count = random() % (size - first + 1);
  std::vector<uint32_t> expected;
  for (uint32_t bit = 0; bit < count; bit++) {
    if (text[first + bit] == '1') expected.push_back(bit);
  }
  std::vector<uint32_t> listed(expected.size() + kListSlack);
  listed.resize(list_set_bits(bits, first, count, listed.data(), set) - listed.data());
  ASSERT_EQ(listed, expected);

  text[first] = random() % 2 == 0 ? '2' : '/';
  ASSERT_FALSE(pack_bits(text, '0', bits, set));
}

TEST(Bits, EachInstructionSetPacksAndListsAlike) {
  std::mt19937 random(1);
  for (const InstructionSet set : supported_instruction_sets()) {
    for (int trial = 0; trial < 1000; trial++) check_random_bits(random, set);
  }
}

}  // namespace
}  // namespace seamgrid
