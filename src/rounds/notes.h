#pragma once

// A note is a producer's own bytes among the blocks of a code (rounds/codec.h). It is saved with the batch's
// rounds, and every release's decoders pass over it.

#include <vector>

#include "base/bytes.h"

namespace seamgrid {

void append_note(ByteView note, Bytes& code);

/// Appends the code's notes, in order. Throws `Error` if it is malformed.
void find_notes(const Blob& code, std::vector<Blob>& notes);

}  // namespace seamgrid
