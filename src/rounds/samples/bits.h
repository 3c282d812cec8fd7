#pragma once

// Packed bits, lowest first in each byte, as in Stim's b8 format.

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/lanes/instruction_set.h"

namespace seamgrid {

inline bool bit_at(ByteView bits, uint64_t index) { return (bits[index / 8] >> index % 8 & 1) != 0; }
inline void flip_bit(std::span<uint8_t> bits, uint64_t index) { bits[index / 8] ^= 1 << index % 8; }

/// Words of bits, such as a set of observables, as packed bits.
inline ByteView bits_of(std::span<const uint64_t> words) {
  return {reinterpret_cast<const uint8_t*>(words.data()), words.size_bytes()};
}

/// Sets bit i of `bits` if byte i is `zero` + 1, and clears it if it is `zero`. False if any is neither.
/// `bits` has just the bytes needed.
bool pack_bits(ByteView bytes, uint8_t zero, std::span<uint8_t> bits,
               InstructionSet set = default_instruction_set());

/// `list_set_bits` may write this many items past those that it lists.
constexpr size_t kListSlack = 16;

/// Lists which of `count` bits from `first` are set, counted from `first`. Returns the end of the list.
uint32_t* list_set_bits(ByteView bits, uint64_t first, uint32_t count, uint32_t* out,
                        InstructionSet set = default_instruction_set());

}  // namespace seamgrid
