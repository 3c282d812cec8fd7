#pragma once

#include "base/bytes.h"
#include "base/lanes/instruction_set.h"
#include "rounds/round_lists.h"

namespace seamgrid {

/// Appends the sparse code of `lists` to `out`. Each round's items must be strictly increasing.
/// One code after another is a code of all their rounds.
void encode_rounds(RoundsView lists, Bytes& out, InstructionSet instructions = default_instruction_set());

/// Appends `count` rounds to `out`, after skipping the code's first `skip`. The code may come from anyone:
/// this throws `Error` if it is malformed or too short. Each round comes out strictly increasing, so
/// checking its last item against the model checks them all.
void decode_rounds(ByteView code, size_t skip, size_t count, RoundLists& out,
                   InstructionSet instructions = default_instruction_set());

struct CodeSlice {
  ByteView blocks;
  size_t skip;
};

/// The part of a code that holds `count` rounds after its first `skip`, found without decoding any. Never
/// throws: decoding the slice fails if decoding those rounds of the whole would.
CodeSlice slice_code(ByteView code, size_t skip, size_t count);

}  // namespace seamgrid
