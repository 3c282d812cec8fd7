#pragma once

#include <span>
#include <vector>

#include "catalog/catalog.h"

namespace seamgrid {

struct StreamLoad {
  StreamId stream = 0;
  double work = 0;  ///< In any unit.
  NodeId node = 0;  ///< That decodes it.
  std::vector<NodeId> alternatives;
};

struct Move {
  StreamId stream = 0;
  NodeId to = 0;
  bool operator==(const Move&) const = default;
};

/// A few moves that even out the nodes' work. None if it is nearly even, since each costs a window or two.
std::vector<Move> balance(std::span<const StreamLoad> streams);

}  // namespace seamgrid
