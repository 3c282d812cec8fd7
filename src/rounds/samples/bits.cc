#include "rounds/samples/bits.h"

#include <algorithm>
#include <bit>
#include <cstring>

#ifndef HWY_WANT_AVX3_DL
#define HWY_WANT_AVX3_DL
#endif
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rounds/samples/bits.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace seamgrid::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

bool pack_bits(ByteView bytes, uint8_t zero, std::span<uint8_t> bits) {
  const hn::ScalableTag<uint8_t> d;
  const size_t lanes = hn::Lanes(d);
  auto seen = hn::Zero(d);
  size_t at = 0;
  // StoreMaskBits may write 8 bytes, however few lanes there are.
  for (; lanes >= 8 && at + std::max<size_t>(lanes, 64) <= bytes.size(); at += lanes) {
    const auto values = hn::Sub(hn::LoadU(d, &bytes[at]), hn::Set(d, zero));
    seen = hn::Or(seen, values);
    hn::StoreMaskBits(d, hn::Eq(values, hn::Set(d, 1)), &bits[at / 8]);
  }
  std::fill(bits.begin() + at / 8, bits.end(), 0);
  uint8_t seen_in_rest = 0;
  for (; at < bytes.size(); at++) {
    const uint8_t value = bytes[at] - zero;
    seen_in_rest |= value;
    bits[at / 8] |= (value & 1) << at % 8;
  }
  return seen_in_rest <= 1 && hn::AllTrue(d, hn::Eq(hn::AndNot(hn::Set(d, 1), seen), hn::Zero(d)));
}

// Both versions write a fixed number of items, whatever the word holds, and so rarely mispredict.
#if HWY_TARGET == HWY_AVX3_DL
HWY_INLINE uint32_t* list_word(uint64_t word, uint32_t base, uint32_t* out) {
  const hn::ScalableTag<uint8_t> d;
  const int count = std::popcount(word);
  __m512i places = _mm512_maskz_compress_epi8(word, hn::Iota(d, 0).raw);
  int done = 0;
  do {
    const __m512i wide = _mm512_maskz_cvtepu8_epi32(0xFFFF, _mm512_maskz_extracti32x4_epi32(0xF, places, 0));
    _mm512_storeu_si512(out + done, _mm512_add_epi32(wide, _mm512_set1_epi32(base)));
    places = _mm512_maskz_alignr_epi32(0xFFFF, places, places, 4);
    done += kListSlack;
  } while (HWY_UNLIKELY(done < count));
  return out + count;
}
#else
HWY_INLINE uint32_t* list_word(uint64_t word, uint32_t base, uint32_t* out) {
  constexpr int kStep = 6;
  uint32_t* const end = out + std::popcount(word);
  do {
#pragma GCC unroll 6
    for (int step = 0; step < kStep; step++, word &= word - 1) out[step] = base + std::countr_zero(word);
    out += kStep;
  } while (word != 0);
  return end;
}
#endif

uint32_t* list_set_bits(ByteView bits, uint64_t first, uint32_t count, uint32_t* out) {
  // Words start at a whole byte, so the first may have bits to drop, and its base may wrap below 0.
  const uint8_t* at = bits.data() + first / 8;
  uint64_t wanted = ~uint64_t{0} << first % 8;
  uint32_t base = -static_cast<uint32_t>(first % 8);
  uint64_t left = first % 8 + count;
  uint64_t word = 0;
  for (; left >= 64; left -= 64, at += 8, base += 64, wanted = ~uint64_t{0}) {
    std::memcpy(&word, at, sizeof word);
    out = list_word(word & wanted, base, out);
  }
  if (left == 0) return out;
  const size_t bytes_left = bits.data() + bits.size() - at;
  if (HWY_LIKELY(bytes_left >= sizeof word)) {
    std::memcpy(&word, at, sizeof word);
  } else {
    std::memcpy(&word, at, bytes_left);
  }
  return list_word(word & wanted & ((uint64_t{1} << left) - 1), base, out);
}

}  // namespace
}  // namespace seamgrid::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace seamgrid {

HWY_EXPORT(pack_bits);
HWY_EXPORT(list_set_bits);

bool pack_bits(ByteView bytes, uint8_t zero, std::span<uint8_t> bits) {
  return HWY_DYNAMIC_DISPATCH(pack_bits)(bytes, zero, bits);
}

uint32_t* list_set_bits(ByteView bits, uint64_t first, uint32_t count, uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(list_set_bits)(bits, first, count, out);
}

}  // namespace seamgrid
#endif
