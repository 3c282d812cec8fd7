#include "rounds/samples/bits.h"

#include "rounds/samples/bits_lanes.h"

namespace seamgrid {

SG_DECLARE_FOR_EACH_INSTRUCTION_SET(bool pack_bits(ByteView, uint8_t, std::span<uint8_t>))
SG_DECLARE_FOR_EACH_INSTRUCTION_SET(uint32_t* list_set_bits(ByteView, uint64_t, uint32_t, uint32_t*))

bool pack_bits(ByteView bytes, uint8_t zero, std::span<uint8_t> bits, InstructionSet set) {
  return SG_FOR_INSTRUCTION_SET(set, pack_bits)(bytes, zero, bits);
}

uint32_t* list_set_bits(ByteView bits, uint64_t first, uint32_t count, uint32_t* out, InstructionSet set) {
  return SG_FOR_INSTRUCTION_SET(set, list_set_bits)(bits, first, count, out);
}

}  // namespace seamgrid
