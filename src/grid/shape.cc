#include "grid/shape.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>

#include "base/error.h"

namespace seamgrid {

GridShape parse_grid_shape(std::string_view text) {
  std::array<uint32_t, 3> sizes{};
  const char* at = text.data();
  const char* const end = at + text.size();
  bool valid = true;
  for (size_t axis = 0; valid && axis < sizes.size(); axis++) {
    if (axis > 0) valid = at != end && (*at == 'x' || *at == 'X');
    if (!valid) break;
    const auto [next, error] = std::from_chars(axis > 0 ? at + 1 : at, end, sizes[axis]);
    valid = error == std::errc() && sizes[axis] >= 1 && sizes[axis] <= kMaxGridUnits;
    at = next;
  }
  const GridShape shape{sizes[0], sizes[1], sizes[2]};
  if (!valid || at != end || shape.units() > kMaxGridUnits) {
    throw Error(
        "got the grid '{}', but expected boxes along x, y and time, such as 3x2x5, and 1 to {} in all", text,
        kMaxGridUnits);
  }
  return shape;
}

std::string to_string(const GridShape& shape) { return fmt::format("{}x{}x{}", shape.x, shape.y, shape.t); }

GridProtocol default_protocol(const GridShape& shape, Cuts cuts) {
  return shape.y == 1 && shape.x <= (cuts == Cuts::kEven ? 1 : 2) ? GridProtocol::kChain
                                                                  : GridProtocol::kSettleAlone;
}

void check_protocol(GridProtocol protocol, const GridShape& shape) {
  if (protocol == GridProtocol::kChain && default_protocol(shape) != protocol) {
    throw Error("got the grid {}, but a chain needs 1x1xT or 2x1xT; use settle-alone", to_string(shape));
  }
}

std::string_view protocol_name(GridProtocol protocol) {
  return protocol == GridProtocol::kChain ? "chain" : "settle-alone";
}

GridProtocol parse_grid_protocol(std::string_view name) {
  const auto lower_case = [](unsigned char letter) { return std::tolower(letter); };
  for (const GridProtocol protocol : {GridProtocol::kChain, GridProtocol::kSettleAlone}) {
    if (std::ranges::equal(name, protocol_name(protocol), {}, lower_case)) return protocol;
  }
  throw Error("got the protocol '{}', but expected chain or settle-alone", name);
}

}  // namespace seamgrid
