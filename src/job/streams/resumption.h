#pragma once

// What a generator that has won a stream makes of its cursor and its last batch.

#include "job/streams/stream_clock.h"
#include "job/streams/stream_figures.h"

namespace seamgrid {

/// Whether `recover` has left the cursor without its state, or skipped the log to it.
bool has_lost_its_counts(const Cursor& saved, const std::optional<Extent>& last);

/// Throws `Error` if they are malformed.
StreamFigures figures_in(const Cursor& saved);

/// Throws `Error` unless the cursor with these figures is where a generator would have left it.
void check_cursor(const StreamPlan& plan, const Position& at, const StreamFigures& figures,
                  const Position& end);

/// Throws `Error` if the plan wouldn't have left the stream with that last batch.
void check_end(const StreamPlan& plan, const Extent& last, const RunClock& clock, Time now);

}  // namespace seamgrid
