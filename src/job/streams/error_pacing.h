#pragma once

#include "job/streams/error_share.h"
#include "job/streams/stream_clock.h"
#include "sweep/check/checker.h"

namespace seamgrid {

/// The first round at which a stream may start no shot yet, so that it keeps within its `leeway`. It has
/// offered the rounds before `taken`, and has `seen` the corrections of some.
Round first_held_round(const StreamPlan& plan, const StreamClock& clock, const Leeway& leeway, Round taken,
                       const Deliveries& seen, Time now);

}  // namespace seamgrid
