#pragma once

#include "sweep/results/recorder.h"
#include "sweep/run/stream_run.h"

namespace seamgrid {

/// Clears up after the runs that have ended on the cluster of `run`, which is the caller's. It counts the
/// shots that were saved with their streams' cursors, saves them, and only then deletes the streams, so it
/// can be killed and repeated at any point.
///
/// A run has ended if the caller holds the lock that it had; or else has its directory, and no node has a
/// connection from it. A copy can't tell, since the run may only be cut off. So its streams are left alone,
/// and stay in the tallies for a later run, and so do those that this user can't see, or that can't be read
/// now. Returns whether it left any for a connection, which may be that of a machine that lost power.
bool collect_leftovers(const StreamService& service, const RunIdentity& run, Recorder& recorder);

}  // namespace seamgrid
