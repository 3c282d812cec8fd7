#pragma once

#include "protocol/frames.h"

namespace seamgrid {

/// Packs and hashes an append once for all replicas. A writer nearly always sends them the same, in a row.
class AppendFrames {
 public:
  /// For `FrameQueue::push_framed`. The request must be an append. The result lasts until the next call.
  const Blob& of(const roundlog::Request& request);

 private:
  roundlog::Request last_;
  Blob framed_;  ///< Invariant: of `last_`, if that is an append.
};

}  // namespace seamgrid
