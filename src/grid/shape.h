#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/fields.h"

namespace seamgrid {

/// How many boxes a window is cut into along each axis. One unit owns each box.
struct GridShape {
  uint32_t x = 1;
  uint32_t y = 1;
  uint32_t t = 1;
  SG_FIELDS(x, y, t)
  bool operator==(const GridShape&) const = default;

  uint32_t units() const { return x * y * t; }
};

constexpr uint32_t kMaxGridUnits = 512;

/// Reads "AxBxT". Throws `Error`.
GridShape parse_grid_shape(std::string_view text);
std::string to_string(const GridShape& shape);

/// Where a grid's cuts in space go.
enum class Cuts : uint8_t {
  /// Boxes get equal work, and cuts keep off seams.
  kBalanced,
  /// Boxes get equal room. With two modules in a row and an even `x`, a cut lies on the seam. That is the
  /// worst
  /// case for a grid, so choose it only to measure the messages there. See journal/decisions/settling.md.
  kEven,
};

/// See docs/internals/grid.md.
enum class GridProtocol : uint8_t { kSettleAlone = 1, kChain };

/// The quickest for a shape. Only even cuts make 2x1xT cut space.
GridProtocol default_protocol(const GridShape& shape, Cuts cuts = Cuts::kBalanced);
/// Throws `Error` if the protocol can't run on this shape.
void check_protocol(GridProtocol protocol, const GridShape& shape);

std::string_view protocol_name(GridProtocol protocol);
/// Ignores letter case. Throws `Error` for an unknown name.
GridProtocol parse_grid_protocol(std::string_view name);

}  // namespace seamgrid
