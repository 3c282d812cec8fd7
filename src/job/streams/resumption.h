#pragma once

// What a generator that has won a stream makes of its cursor and its last batch.

#include "job/streams/stream_clock.h"
#include "job/streams/stream_figures.h"

namespace seamgrid {

/// Whether `recover` has left the cursor without its state, or skipped the log to it.
bool has_lost_its_counts(const Cursor& saved, const std::optional<Extent>& last);

/// Throws `Error` if they are malformed, or the cursor isn't where a generator would have left it.
StreamFigures figures_in(const StreamPlan& plan, const Cursor& saved, const std::optional<Extent>& last);

/// Nothing unless the baton is from between the `saved` figures and the stream's `end`. Otherwise it is
/// empty, or a third generator has had the stream meanwhile. Throws `Error` if it is malformed.
std::optional<StreamFigures> figures_in_baton(const Blob& baton, const StreamFigures& saved,
                                              const Position& end);

/// Throws `Error` if the plan wouldn't have left the stream with that last batch.
void check_end(const StreamPlan& plan, const Extent& last, const RunClock& clock, Time now);

}  // namespace seamgrid
