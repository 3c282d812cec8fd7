#include "device/tape.h"

#include <algorithm>

#include "base/error.h"
#include "base/scratch.h"
#include "rounds/samples/bits.h"

namespace seamgrid::device {

Tape::Tape(uint32_t lookback, ByteView recent, uint64_t held)
    : lookback_(lookback), bytes_((lookback + held) / 8 + 24), cursor_(64 + lookback), end_(cursor_ + held) {
  std::ranges::copy(recent.first(std::min(recent.size(), (lookback + held + 7) / 8)), &bytes_[8]);
}

void Tape::append(ByteView measurements) {
  constexpr size_t kFetchAhead = 1024;
  const size_t whole_words = measurements.size() / 64;
  packed_.resize(whole_words + 1);
  const std::span packed(reinterpret_cast<uint8_t*>(packed_.data()), 8 * packed_.size());
  // The next piece often follows this one, and a round is too short for `pack_bits` to fetch ahead.
  for (size_t at = 0; at < std::min(measurements.size(), kFetchAhead); at += 64)
    __builtin_prefetch(
        reinterpret_cast<const void*>(  // NOLINT(performance-no-int-to-ptr): it may be unmapped.
            reinterpret_cast<uintptr_t>(measurements.data()) + measurements.size() + kFetchAhead + at));
  // The last word overlaps the one before, since `pack_bits` is quickest with whole ones.
  const ByteView last = measurements.last(std::min<size_t>(measurements.size(), 64));
  packed_.back() = 0;
  if (!pack_bits(measurements.first(64 * whole_words), 0, packed.first(8 * whole_words)) ||
      !pack_bits(last, 0, packed.last(8)))
    throw Error("measurements must be 0 or 1, a byte each; are they bit-packed?");
  if (whole_words != 0) packed_.back() = packed_.back() >> 1 >> (63 - measurements.size() % 64);

  if (const size_t dead = (cursor_ - lookback_) / 8 - 8; dead >= 4096 && dead >= end_ / 16) {
    std::memmove(bytes_.data(), &bytes_[dead], end_ / 8 + 1 - dead);
    cursor_ -= 8 * dead;
    end_ -= 8 * dead;
  }
  bytes_.resize(std::max(bytes_.size(), end_ / 8 + packed.size() + 16));
  const uint32_t shift = end_ % 8;
  uint8_t* to = &bytes_[end_ / 8];
  uint64_t carried = *to & ((1U << shift) - 1);
  for (const uint64_t bits : packed_) {
    carried |= bits << shift;
    std::memcpy(to, &carried, sizeof carried);
    to += sizeof carried;
    carried = bits >> 1 >> (63 - shift);
  }
  *to = carried;
  end_ += measurements.size();
}

Bytes Tape::recent(uint64_t held) const {
  Bytes bits((lookback_ + held + 7) / 8);
  const uint64_t first = cursor_ - lookback_;
  for (size_t i = 0; i < bits.size(); i++)
    bits[i] = load_unaligned<uint16_t>(&bytes_[first / 8 + i]) >> first % 8;
  return bits;
}

}  // namespace seamgrid::device
