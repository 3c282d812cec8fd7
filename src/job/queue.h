#pragma once

#include "control/job_messages.h"

namespace seamgrid {

/// The job whose queued run starts next on a cluster of so many cores, whose nodes may each hold so many
/// unread bytes, or null if none does now.
///
/// A run without clocks only takes free cores, so it never waits for them. The others start in turn, while
/// their clocks fit beside those that run: first that of the owner who has least running for their weight,
/// and among those the oldest. One that doesn't fit isn't passed, and starts at the latest when it is alone.
/// One that waits for its user's streams or room holds up only that user's later runs.
const JobRecord* next_to_start(const JobCatalog& catalog, double cores, uint64_t unread_room = UINT64_MAX);

}  // namespace seamgrid
