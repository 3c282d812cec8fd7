// A code is a run of blocks. Each is a Rice code of the gaps between a round's items, with its parts kept
// apart so that each is read in a tight loop and rounds can be skipped:
//
//   varint rounds, varint bytes that follow, byte k, a varint count for each round,
//   the low k bits of each gap, padded to a byte,
//   the rest of each gap in unary (that many 0s, then a 1), padded to a byte.
//
// A gap is the number of absent indices before an item. Bits fill bytes from the lowest.

#include "rounds/codec.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"
#include "rounds/rice/rice.h"

namespace seamgrid {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kBlockItems = 2048;  // A block ends with the round that brings it this many.

[[noreturn]] void malformed(const char* why) { throw Error("malformed rounds: {}", why); }

void put_varint(uint32_t value, Bytes& out) {
  for (; value >= 0x80; value >>= 7) out.push_back(value | 0x80);
  out.push_back(value);
}

uint32_t take_varint(ByteView& code) {
  uint32_t value = 0;
  for (unsigned shift = 0; shift < 32 && !code.empty(); shift += 7) {
    const uint8_t byte = code.front();
    code = code.subspan(1);
    value |= uint32_t{byte & 0x7FU} << shift;
    if (byte < 0x80) return value;
  }
  malformed("a count is cut off or too long");
}

void encode_block(RoundsView lists, Bytes& out, InstructionSet instructions) {
  const size_t count = lists.all_items().size();
  uint64_t gaps = 0;
  for (size_t r = 0; r < lists.rounds(); r++) {
    if (!lists[r].empty()) gaps += uint64_t{lists[r].back()} + 1 - lists[r].size();
  }
  const unsigned k = count == 0 ? 0 : std::min<unsigned>(std::bit_width(gaps / count / 2), kMaxLowBits);
  out.push_back(k);
  for (size_t r = 0; r < lists.rounds(); r++) put_varint(lists[r].size(), out);

  SG_FOR_INSTRUCTION_SET(instructions, write_rice)(lists, k, out);
}

struct Block {
  size_t rounds;
  ByteView body;
};

Block take_block(ByteView& code) {
  const size_t rounds = take_varint(code);
  const size_t size = take_varint(code);
  if (size > code.size()) malformed("a block is cut off");
  return {rounds, std::exchange(code, code.subspan(size)).first(size)};
}

void decode_block(const Block& block, size_t skip, size_t count, RoundLists& out,
                  InstructionSet instructions) {
  ByteView code = block.body;
  const uint32_t k = take_varint(code);
  if (k > kMaxLowBits) malformed("the gaps are too wide");
  if (code.size() > kMaxRiceBytes) malformed("a block is too large");
  thread_local std::vector<uint32_t> sizes;
  sizes.clear();
  uint64_t skipped = 0;
  uint64_t total = 0;
  for (size_t r = 0; r < block.rounds; r++) {
    const uint32_t size = take_varint(code);
    total += size;
    if (r < skip) skipped += size;
    if (r >= skip && r < skip + count) sizes.push_back(size);
  }
  if (total > 8 * code.size() / (k + 1)) malformed("the gaps are cut off");
  if (!SG_FOR_INSTRUCTION_SET(instructions, read_rice)({code, k, static_cast<uint32_t>(total)}, skipped,
                                                       sizes, out)) {
    malformed("the gaps are cut off, or an index is too large");
  }
}

}  // namespace

void encode_rounds(RoundsView lists, Bytes& out, InstructionSet instructions) {
  thread_local Bytes body;
  for (size_t first = 0, end = 0; first < lists.rounds(); first = end) {
    while (end < lists.rounds() && lists.starts[end] - lists.starts[first] < kBlockItems) end++;
    body.clear();
    encode_block(lists.slice(first, end - first), body, instructions);
    put_varint(end - first, out);
    put_varint(body.size(), out);
    out.insert(out.end(), body.begin(), body.end());
  }
}

void decode_rounds(ByteView code, size_t skip, size_t count, RoundLists& out, InstructionSet instructions) {
  while (count != 0) {
    if (code.empty()) malformed("there are fewer than the batch says");
    const Block block = take_block(code);
    const size_t skipped = std::min(skip, block.rounds);
    const size_t taken = std::min(count, block.rounds - skipped);
    if (taken != 0) decode_block(block, skipped, taken, out, instructions);
    skip -= skipped;
    count -= taken;
  }
}

CodeSlice slice_code(ByteView code, size_t skip, size_t count) {
  CodeSlice slice{code, skip};
  try {
    for (size_t passed = 0; passed < skip + count;) {
      passed += take_block(code).rounds;
      if (passed <= skip) slice = {code, skip - passed};
    }
    slice.blocks = slice.blocks.first(slice.blocks.size() - code.size());
  } catch (const Error&) {  // `decode_rounds` will meet the same damage, and report it.
  }
  return slice;
}

}  // namespace seamgrid
