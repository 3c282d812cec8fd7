#pragma once

#include "job/job_catalog.h"

namespace seamgrid {

/// By user: the unread bytes that streams of no job hold on a node.
using HeldBytes = std::map<std::string, uint64_t>;

/// By job: what its queued run waits for.
using Waits = std::map<std::string, std::string>;

/// The job whose queued run starts next on a cluster of so many cores, whose nodes may each hold so many
/// unread bytes, or null if none does now.
///
/// A run without clocks only takes free cores, so it never waits for them. The others start in turn, while
/// their clocks fit beside those that run: first that of the owner who has least running for their weight,
/// and among those the oldest. One that doesn't fit isn't passed, and starts at the latest when it is alone.
/// One that waits for its user's streams or room holds up only that user's later runs, and one that waits for
/// streams of no job to leave a node room holds up none.
///
/// If none starts, `waits` gets the reasons.
const JobRecord* next_to_start(const JobCatalog& catalog, double cores, uint64_t unread_room = UINT64_MAX,
                               const HeldBytes& held = {}, Waits* waits = nullptr);

/// Set if a user's limit has been lowered below what the run needs even when it is alone.
std::optional<std::string> why_it_never_fits(const JobCatalog& catalog, const JobRun& run);
/// Whether streams of no job have taken room that this run, which is opening, needs.
bool has_lost_its_room(const JobCatalog& catalog, const JobRun& run, const HeldBytes& held);
/// The same for its users' numbers of streams.
bool has_lost_its_streams(const JobCatalog& catalog, const JobRun& run);

}  // namespace seamgrid
