#pragma once

#include <cstring>

#include "base/bytes.h"

namespace seamgrid::device {

/// A device's latest measurements, as packed bits: those before a cursor that may still be needed, and those
/// after it, which are *held*.
class Tape {
 public:
  /// The bits that one unaligned load gives at any offset.
  static constexpr uint32_t kWordBits = 56;

  /// It keeps `lookback` measurements before the cursor. At first those and the `held` ones are `recent`, or
  /// 0.
  explicit Tape(uint32_t lookback, ByteView recent = {}, uint64_t held = 0);

  /// Takes a byte for each measurement. Throws `Error`, and takes nothing, unless each is 0 or 1.
  void append(ByteView measurements);
  uint64_t held() const { return end_ - cursor_; }
  void advance(uint64_t count) { cursor_ += count; }
  /// kWordBits bits from the measurement that lies `back` before the cursor, and then any. `back` may pass
  /// the lookback by kWordBits.
  uint64_t word(uint32_t back) const {
    uint64_t bits = 0;
    std::memcpy(&bits, &bytes_[(cursor_ - back) / 8], sizeof bits);
    return bits >> (cursor_ - back) % 8;
  }
  /// The measurement that lies `back` before the end of those held.
  bool latest(uint32_t back) const { return (bytes_[(end_ - back) / 8] >> (end_ - back) % 8 & 1) != 0; }
  /// The lookback and so many of the held measurements, packed.
  Bytes recent(uint64_t held = 0) const;
  /// A copy without the room that earlier pieces took.
  Tape trimmed() const { return Tape(lookback_, recent(held()), held()); }

 private:
  uint32_t lookback_;
  Bytes bytes_;      ///< Invariant: it has a word after `end_`.
  uint64_t cursor_;  ///< Invariant: it is at least the lookback and a word.
  uint64_t end_;
  std::vector<uint64_t> packed_;
};

}  // namespace seamgrid::device
