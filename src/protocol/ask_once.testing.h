#pragma once

#include "protocol/model_transfer.h"

namespace seamgrid {

/// A `ModelTransfer` that blocks.
wire::Response ask_once(const Address& address, const TlsContext& tls, const wire::Hello& hello,
                        wire::Request::Body request, Duration timeout, Duration silence);

}  // namespace seamgrid
