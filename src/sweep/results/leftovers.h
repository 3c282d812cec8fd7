#pragma once

#include "sweep/results/recorder.h"
#include "sweep/run/stream_service.h"

namespace seamgrid {

/// Clears up after the runs that have ended on the cluster of `run`, which is the caller's. It counts the
/// shots that were saved with their streams' cursors, saves them, and only then deletes the streams, so it
/// can be killed and repeated at any point.
///
/// Nothing of a run is touched without proof that it has ended: the caller holds the lock that it had, or
/// the user has put its tag in `ended`. Silence is no proof, since a clone of the disk sees just what the
/// original would see after a reboot. Other runs' streams get a warning that says how to delete them. They
/// stay in the tallies for a later run, as do those that this user can't see, or that can't be read now.
void collect_leftovers(const StreamService& service, const RunIdentity& run, Recorder& recorder,
                       const std::set<std::string>& ended = {});

}  // namespace seamgrid
