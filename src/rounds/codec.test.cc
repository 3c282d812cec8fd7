#include "rounds/codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>

#include "base/error.h"
#include "base/hash.h"

namespace seamgrid {
namespace {

RoundLists random_lists(std::mt19937_64& random, size_t rounds, uint32_t width, double density) {
  std::geometric_distribution<uint64_t> gap(density);
  RoundLists lists;
  while (lists.rounds() < rounds) {
    for (uint64_t item = gap(random); item < width; item += 1 + gap(random)) lists.items.push_back(item);
    lists.end_round();
  }
  return lists;
}

Bytes encoded(RoundsView lists) {
  Bytes code;
  encode_rounds(lists, code);
  return code;
}

TEST(Codec, ReadsBackAnyRunOfRounds) {
  std::mt19937_64 random(1);
  for (const auto& [width, density] :
       {std::pair(0U, 0.5), {7, 0.01}, {450, 0.05}, {300, 0.999}, {4'000'000'000, 1e-9}}) {
    for (int trial = 0; trial < 200; trial++) {
      const RoundLists lists = random_lists(random, random() % 40, width, density);
      const size_t skip = random() % (lists.rounds() + 1);
      const size_t count = random() % (lists.rounds() - skip + 1);
      RoundLists expected{{5}, {0, 1}};
      RoundLists got = expected;
      for (size_t r = skip; r < skip + count; r++) expected.add_round(lists[r]);
      RoundLists from_slice = got;
      const size_t split = random() % (lists.rounds() + 1);
      Bytes code = encoded(RoundsView(lists).slice(0, split));
      encode_rounds(RoundsView(lists).slice(split, lists.rounds() - split), code);
      decode_rounds(code, skip, count, got);
      ASSERT_EQ(got, expected);
      const CodeSlice slice = slice_code(code, skip, count);
      decode_rounds(slice.blocks, slice.skip, count, from_slice);
      ASSERT_EQ(from_slice, expected);
    }
  }
}

TEST(Codec, EveryInstructionSetWritesAndReadsTheSameBytes) {
  const RoundLists known{{1, 2, 9, 40}, {0, 3, 3, 4}};
  // 3 rounds in 8 bytes, k = 3, sizes 3, 0 and 1; gaps 1, 0, 6 and 40.
  EXPECT_EQ(encoded(known), (Bytes{3, 8, 3, 3, 0, 1, 0x81, 0x01, 0x07, 0x01}));
  std::mt19937_64 random(4);
  for (int bits = 1; bits < 32; bits++) {
    const uint32_t width = std::min<uint64_t>(uint64_t{40} << bits, UINT32_MAX);
    const RoundLists lists = random_lists(random, 70, width, 1.0 / (1U << bits));
    for (const InstructionSet set : supported_instruction_sets()) {
      Bytes code;
      encode_rounds(lists, code, set);
      ASSERT_EQ(code, encoded(lists));
      RoundLists got;
      decode_rounds(code, 0, lists.rounds(), got, set);
      ASSERT_EQ(got, lists);
    }
  }
}

/// Dense clusters far apart give long unary parts, as heralds and seams do.
RoundLists clustered_lists(std::mt19937_64& random) {
  RoundLists lists;
  const uint32_t jump = 1U << (random() % 20);
  const uint32_t usual = 1U << (random() % 12);
  for (size_t rounds = random() % 50; lists.rounds() < rounds; lists.end_round()) {
    for (uint32_t left = random() % 300, item = 0; left != 0; left--) {
      const bool jumps = random() % 100 == 0;
      item += random() % (jumps ? jump : usual);
      lists.items.push_back(item++);
    }
  }
  return lists;
}

TEST(Codec, TheBytesAreThoseOfFormatVersion1) {
  for (const InstructionSet set : supported_instruction_sets()) {
    std::mt19937_64 random(5);
    Bytes code;
    for (int trial = 0; trial < 300; trial++) encode_rounds(clustered_lists(random), code, set);
    EXPECT_EQ(checksum(code), 14113663731092153746U) << instruction_set_name(set);
  }
}

TEST(Codec, EveryInstructionSetReadsWholeAndDamagedCodesAlike) {
  std::mt19937_64 random(6);
  for (int trial = 0; trial < 1500; trial++) {
    const RoundLists lists = clustered_lists(random);
    Bytes code = encoded(lists);
    const bool is_damaged = trial % 3 != 0 && !code.empty();
    if (is_damaged)
      code[random() % (trial % 2 == 0 ? std::min<size_t>(20, code.size()) : code.size())] = random();
    const size_t skip = random() % (lists.rounds() + 1);
    const auto read = [&](InstructionSet set) -> std::optional<RoundLists> {
      RoundLists got;
      try {
        decode_rounds(code, skip, lists.rounds() - skip, got, set);
      } catch (const Error&) {
        return std::nullopt;
      }
      return got;
    };
    std::optional<RoundLists> expected = RoundLists();
    expected->add_rounds(RoundsView(lists).slice(skip, lists.rounds() - skip));
    if (is_damaged) expected = read(InstructionSet::kPortable);
    for (const InstructionSet set : supported_instruction_sets()) ASSERT_TRUE(read(set) == expected) << trial;
  }
}

TEST(Codec, RefusesGapsThatSumPast32Bits) {
  Bytes code = encoded(RoundLists{{0xF0000000, 0xF0000000}, {0, 1, 2}});
  ASSERT_EQ(code[3], 1);
  code[3] = 2;  // Both items in the first round.
  code[4] = 0;
  RoundLists got;
  EXPECT_THROW(decode_rounds(code, 0, 1, got), Error);
}

TEST(Codec, TakesAboutSevenBitsADefectAtTheLowestNoise) {
  std::mt19937_64 random(2);
  for (const auto& [width, defects] : {std::pair(450U, 14.5), {5202, 121}}) {
    const RoundLists lists = random_lists(random, 200, width, defects / width);
    EXPECT_LT(8.0 * encoded(lists).size() / lists.items.size(), 7.3);
  }
}

TEST(Codec, DamageGivesAnErrorOrIncreasingRounds) {
  std::mt19937_64 random(3);
  int refused = 0;
  for (int trial = 0; trial < 5000; trial++) {
    Bytes code = encoded(random_lists(random, 5, 200, 0.1));
    code[random() % (trial % 2 == 0 ? 8 : code.size())] = random();
    code.resize(code.size() - random() % 2);
    RoundLists got;
    try {
      decode_rounds(code, 1, 4, got);
    } catch (const Error&) {
      refused++;
      continue;
    }
    ASSERT_EQ(got.rounds(), 4);
    for (size_t r = 0; r < 4; r++)
      ASSERT_EQ(std::ranges::adjacent_find(got[r], std::greater_equal()), got[r].end());
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace seamgrid
