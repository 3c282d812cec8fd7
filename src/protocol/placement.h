#pragma once

#include "control/catalog.h"
#include "log/types.h"

namespace seamgrid {

inline roundlog::Placement placement_of(const StreamRecord& stream) {
  return {stream.placement, stream.replicas, stream.moving_to};
}

}  // namespace seamgrid
