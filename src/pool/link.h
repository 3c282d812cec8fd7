#pragma once

#include "base/bytes.h"

namespace seamgrid::pool {

/// Carries frames to one receiver, in order: over shared memory inside a machine, and TCP between machines.
/// Frames are lost only with the receiver or the connection.
class Link {
 public:
  virtual ~Link() = default;

  /// Never blocks. The caller bounds what it has in flight.
  virtual void send(ByteView frame) = 0;
};

}  // namespace seamgrid::pool
