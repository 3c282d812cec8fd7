// A code is a run of blocks. Each is a Rice code of the gaps between a round's items, with its parts kept
// apart so that each is read in a tight loop and rounds can be skipped:
//
//   varint rounds, varint bytes that follow, byte k, a varint count for each round,
//   the low k bits of each gap, padded to a byte,
//   the rest of each gap in unary (that many 0s, then a 1), padded to a byte.
//
// A gap is the number of absent indices before an item. Bits fill bytes from the lowest.

#include "rounds/codec.h"

#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "base/error.h"

namespace seamgrid {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr unsigned kMaxLowBits = 31;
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

/// Eight bytes from `offset`, with zeros past the end.
uint64_t word_at(ByteView bytes, size_t offset) {
  uint64_t word = 0;
  if (offset + 8 <= bytes.size()) {
    std::memcpy(&word, bytes.data() + offset, 8);
  } else if (offset < bytes.size()) {
    std::memcpy(&word, bytes.data() + offset, bytes.size() - offset);
  }
  return word;
}

/// Finds the 1s of a unary stream in turn.
class UnaryReader {
 public:
  explicit UnaryReader(ByteView bytes) : bytes_(bytes), word_(word_at(bytes, 0)) {}

  void skip(uint64_t count) {
    for (; count > 64; advance()) count -= std::popcount(word_);
    while (count-- != 0) next();
  }

  uint64_t next() {
    while (word_ == 0) advance();
    const uint64_t one = 8 * offset_ + std::countr_zero(word_);
    word_ &= word_ - 1;
    return one - std::exchange(start_, one + 1);
  }

 private:
  void advance() {
    offset_ += 8;
    if (offset_ >= bytes_.size()) malformed("the gaps are cut off");
    word_ = word_at(bytes_, offset_);
  }

  ByteView bytes_;
  uint64_t word_;  // The unread bits at `offset_`.
  size_t offset_ = 0;
  uint64_t start_ = 0;  // The bit after the last 1.
};

void encode_block(RoundsView lists, Bytes& out) {
  const size_t count = lists.all_items().size();
  uint64_t gaps = 0;
  for (size_t r = 0; r < lists.rounds(); r++) {
    if (!lists[r].empty()) gaps += uint64_t{lists[r].back()} + 1 - lists[r].size();
  }
  const unsigned k = count == 0 ? 0 : std::bit_width(gaps / count / 2);
  out.push_back(k);
  for (size_t r = 0; r < lists.rounds(); r++) put_varint(lists[r].size(), out);

  const size_t low_start = out.size();
  const size_t high_start = low_start + (count * k + 7) / 8;
  thread_local Bytes high;
  high.assign(((gaps >> k) + count) / 8 + 1, 0);
  out.resize(high_start + 8);
  uint8_t* low = out.data() + low_start;
  uint8_t* const ones = high.data();
  uint64_t pending = 0;
  unsigned pending_bits = 0;
  size_t high_bits = 0;
  for (size_t r = 0; r < lists.rounds(); r++) {
    uint32_t next = 0;
    for (const uint32_t item : lists[r]) {
      const uint32_t gap = item - std::exchange(next, item + 1);
      pending |= uint64_t{gap & ((1U << k) - 1)} << pending_bits;
      pending_bits += k;
      std::memcpy(low, &pending, 8);
      low += pending_bits / 8;
      pending >>= pending_bits & ~7U;
      pending_bits %= 8;
      high_bits += gap >> k;
      ones[high_bits / 8] |= 1 << high_bits % 8;
      high_bits++;
    }
  }
  out.resize(high_start);
  out.insert(out.end(), ones, ones + (high_bits + 7) / 8);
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

void decode_block(const Block& block, size_t skip, size_t count, RoundLists& out) {
  ByteView code = block.body;
  const unsigned k = take_varint(code);
  if (k > kMaxLowBits) malformed("the gaps are too wide");
  ByteView counts;
  uint64_t skipped = 0;
  uint64_t wanted = 0;
  uint64_t total = 0;
  for (size_t r = 0; r < block.rounds; r++) {
    if (r == skip) counts = code;
    const uint32_t size = take_varint(code);
    total += size;
    if (r < skip) skipped += size;
    if (r >= skip && r < skip + count) wanted += size;
  }
  if (total > 8 * code.size() / (k + 1)) malformed("the gaps are cut off");

  UnaryReader high(code.subspan((total * k + 7) / 8));
  high.skip(skipped);
  size_t low_bit = skipped * k;
  size_t size = out.items.size();
  out.items.resize(size + wanted);
  uint32_t* const items = out.items.data();
  for (size_t r = 0; r < count; r++) {
    uint64_t next = 0;
    for (const size_t end = size + take_varint(counts); size < end; low_bit += k) {
      next += high.next() << k | (word_at(code, low_bit / 8) >> low_bit % 8 & ((1U << k) - 1));
      items[size++] = next++;
    }
    if (next > std::numeric_limits<uint32_t>::max()) malformed("an index is too large");
    out.starts.push_back(size);
  }
}

}  // namespace

void encode_rounds(RoundsView lists, Bytes& out) {
  thread_local Bytes body;
  for (size_t first = 0, end = 0; first < lists.rounds(); first = end) {
    while (end < lists.rounds() && lists.starts[end] - lists.starts[first] < kBlockItems) end++;
    body.clear();
    encode_block(lists.slice(first, end - first), body);
    put_varint(end - first, out);
    put_varint(body.size(), out);
    out.insert(out.end(), body.begin(), body.end());
  }
}

void decode_rounds(ByteView code, size_t skip, size_t count, RoundLists& out) {
  while (count != 0) {
    if (code.empty()) malformed("there are fewer than the batch says");
    const Block block = take_block(code);
    const size_t skipped = std::min(skip, block.rounds);
    const size_t taken = std::min(count, block.rounds - skipped);
    if (taken != 0) decode_block(block, skipped, taken, out);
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
