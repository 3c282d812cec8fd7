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

/// A stream whose rounds a node has set aside, before it can tell whether they were lost. See `Doubts`.
struct Doubt {
  GivenUp::Stream stream;
  std::vector<NodeId> awaited;  ///< They had the rounds too, and have yet to say whether their disks are old.
  uint64_t lacking = 0;         ///< It is given up once so many more of them are old or removed.
  uint64_t since = 0;           ///< The node's stamp.
  uint64_t more = 0;            ///< Streams that aren't listed, and share its fate.
  SG_FIELDS(stream, awaited, lacking, since, more)

  void blame(uint64_t nodes) { lacking -= std::min(lacking, nodes); }
};

}  // namespace seamgrid::roundlog
