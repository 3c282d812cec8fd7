#pragma once

namespace seamgrid {

/// The share of a core past which a client wants another loop. Two loops at half the load take half as much
/// time again, and send more packets. See journal/measurements/client-cost.md.
constexpr double kFullLoop = 0.55;

}  // namespace seamgrid
