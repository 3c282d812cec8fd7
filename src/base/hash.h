#pragma once

#include <string>

#include "base/bytes.h"

namespace seamgrid {

/// XXH3-64. For finding damage, and for running hashes: pass the last hash as the seed.
uint64_t checksum(ByteView bytes, uint64_t seed = 0);
/// That of the pieces' bytes, joined.
uint64_t checksum(std::span<const ByteView> pieces);

/// SHA-256 in hexadecimal. For naming things by their content.
std::string content_id(ByteView bytes);

}  // namespace seamgrid
