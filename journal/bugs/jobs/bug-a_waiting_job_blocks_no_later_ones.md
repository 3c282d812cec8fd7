# A job that waited for idle streams blocked all later ones

**Found by:** a model that wrote none of the code, reading the queue.

**How it showed:** Unread streams held so much of a node that one job didn't fit. Every user's later jobs with streams stayed queued, on an idle cluster.

**Cause:** No run passes one that waits, so that large ones aren't starved. But this one waited for something that no run's end gives.

**Fix:** It is passed for as long as it wouldn't fit even alone.

**Test:** `Queue.ARunThatWaitsForIdleStreamsHoldsUpNoOther`. **Cost:** Once those streams are read, it may wait for the runs that passed it.
