// A code is a run of blocks. Each is a Rice code of the gaps between a round's items, with its parts kept
// apart so that each is read in a tight loop and rounds can be skipped:
//
//   varint rounds, varint bytes that follow, byte k, a varint count for each round,
//   the low k bits of each gap, padded to a byte,
//   the rest of each gap in unary (that many 0s, then a 1), padded to a byte.
//
// A gap is the number of absent indices before an item. Bits fill bytes from the lowest. A block of no
// rounds is a note.

#include "rounds/codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/error.h"
#include "rounds/notes.h"
#include "rounds/rice/rice.h"

namespace seamgrid {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kBlockItems = 2048;  // A block ends with the round that brings it this many.

[[noreturn]] void malformed(const char* why) { throw Error("malformed rounds: {}", why); }

constexpr size_t kMaxVarintBytes = 5;

// A round's count is as often above 127 as below in some models, so one byte or two are told apart by
// arithmetic.

/// It may change one byte past its end.
uint8_t* put_varint(uint32_t value, uint8_t* to) {
  for (; value >= 1 << 14; value >>= 7) *to++ = value | 0x80;
  const uint32_t is_long = value >= 0x80;
  to[0] = (value & 0x7F) | is_long << 7;
  to[1] = value >> 7;
  return to + 1 + is_long;
}

[[gnu::always_inline]] inline uint32_t take_varint(ByteView& code) {
  if (code.size() >= 2 && (code[0] & code[1] & 0x80) == 0) [[likely]] {
    const uint32_t is_long = code[0] >> 7;
    const uint32_t value = (code[0] & 0x7F) | (code[1] << 7 & -is_long);
    code = code.subspan(1 + is_long);
    return value;
  }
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

  thread_local Bytes scratch;
  std::array<uint8_t, 2 * kMaxVarintBytes + 1> header{};
  const size_t most_bits = count * (k + 1) + (gaps >> k);
  const size_t most_bytes = header.size() + 1 + lists.rounds() * kMaxVarintBytes + most_bits / 8 + kRiceSlack;
  uint8_t* const body = room_in(scratch, most_bytes) + header.size();
  uint8_t* end = put_varint(k, body);
  for (size_t r = 0; r < lists.rounds(); r++) end = put_varint(lists[r].size(), end);
  end = SG_FOR_INSTRUCTION_SET(instructions, write_rice)(lists, k, end);
  uint8_t* const header_end = put_varint(end - body, put_varint(lists.rounds(), header.data()));
  out.insert(out.end(), std::copy_backward(header.data(), header_end, body), end);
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
  if (block.rounds > code.size()) malformed("a count is cut off or too long");
  thread_local std::vector<uint32_t> start_scratch;
  uint32_t* const starts = room_in(start_scratch, block.rounds + 1);
  uint64_t total = starts[0] = 0;
  for (size_t r = 0; r < block.rounds; r++) starts[r + 1] = total += take_varint(code);
  if (total > 8 * code.size() / (k + 1)) malformed("the gaps are cut off");

  thread_local Bytes byte_scratch;
  uint8_t* const padded = room_in(byte_scratch, code.size() + kRiceSlack);
  std::fill_n(std::copy(code.begin(), code.end(), padded), kRiceSlack, 0);
  const RiceCode streams{{padded, code.size()}, k, static_cast<uint32_t>(total)};
  if (!SG_FOR_INSTRUCTION_SET(instructions, read_rice)(streams, {starts + skip, count + 1}, out))
    malformed("the gaps are cut off, or an index is too large");
}

}  // namespace

void encode_rounds(RoundsView lists, Bytes& out, InstructionSet instructions) {
  for (size_t first = 0, end = 0; first < lists.rounds(); first = end) {
    while (end < lists.rounds() && lists.starts[end] - lists.starts[first] < kBlockItems) end++;
    encode_block(lists.slice(first, end - first), out, instructions);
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

void append_note(ByteView note, Bytes& code) {
  std::array<uint8_t, 2 * kMaxVarintBytes + 1> header{};
  code.insert(code.end(), header.data(), put_varint(note.size(), put_varint(0, header.data())));
  code.insert(code.end(), note.begin(), note.end());
}

void find_notes(const Blob& code, std::vector<Blob>& notes) {
  for (ByteView rest = code.view(); !rest.empty();) {
    const auto [rounds, body] = take_block(rest);
    if (rounds == 0) notes.push_back(code.slice(body.data() - code.view().data(), body.size()));
  }
}

}  // namespace seamgrid
