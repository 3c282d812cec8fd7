# A cancel that waited unseated every lead

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed:** While a cancelled job waited for dead replicas, the lead changed about every 15 s. Each change dropped other users' runs of splitting, so a longer run could never end. The job's other streams ran on.

**Cause:** A lead that keeps failing gives way, in case its own links are cut. It couldn't tell that from replicas that are dead.

**Fix:** While an end waits, the lead asks its generators which of the absent nodes they reach. The wait counts against it only if those would make up the majorities.
A cancelled run's streams are let go at once.

**Test:** `JobWaits.ForDeadReplicasUnderOneLead`. **Cost:** Meanwhile, every generator dials the absent nodes.
