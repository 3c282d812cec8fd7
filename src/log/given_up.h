#pragma once

#include "log/types.h"

namespace seamgrid::roundlog {

/// The streams whose rounds a node has set aside for another history's, and that no operator has been told
/// of.
struct GivenUp {
  /// They are saved with each stamp.
  static constexpr size_t kMostListed = 256;

  struct Stream {
    StreamId id = 0;
    Token token = 0;
    Blob label;  ///< See `Host::label_of`.
    SG_FIELDS(id, token, label)
  };

  std::vector<Stream> listed;
  uint64_t more = 0;
  SG_FIELDS(listed, more)
};

}  // namespace seamgrid::roundlog
