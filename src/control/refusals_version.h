#pragma once

#include <cstdint>

namespace seamgrid {

/// Grows whenever `refuse_certificates` changes the list. A connection that is kept between requests serves
/// only while this is what it was before its handshake.
uint64_t refusals_version();

}  // namespace seamgrid
